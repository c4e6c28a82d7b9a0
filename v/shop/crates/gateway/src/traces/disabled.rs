//! Stands in for the exporter in a build without the feature `otlp`.

use std::ops::Range;
use std::time::Instant;

use epochwright_cluster::FunctionSpan;
use epochwright_engine::Answer;

use crate::validate::Unchecked;

pub(super) fn start() -> anyhow::Result<()> {
    anyhow::bail!("build the application with the feature `otlp` of the crate `epochwright`")
}

#[derive(Default)]
pub(crate) struct Parent(());

impl Parent {
    pub(crate) fn parse(_traceparent: Option<&str>) -> Self {
        Self(())
    }
}

pub(crate) enum Trace {}

impl Trace {
    pub(crate) fn begin(_: &Parent, _: &Unchecked<'_>) -> Option<Self> {
        None
    }

    pub(crate) fn set_functions(&mut self, _: &[FunctionSpan]) {}

    pub(crate) fn finish(self, _: &Answer, _: &[(&'static str, Range<Instant>)]) {}
}
