//! The `scale` command.

use std::path::PathBuf;

use clap::value_parser;

use crate::autoscaler::MAX_WORKERS;
use crate::requests::Request;

#[derive(clap::Args)]
pub struct ScaleArgs {
    /// The folder that `up` is running in
    #[arg(long, default_value = "data")]
    dir: PathBuf,
    /// How many workers there should be
    #[arg(long, value_parser = value_parser!(u16).range(1..=i64::from(MAX_WORKERS)))]
    workers: u16,
}

/// Returns when the partitions have moved, and `cluster.json` is up to date.
pub fn run(ScaleArgs { dir, workers }: &ScaleArgs) -> anyhow::Result<()> {
    Request::Scale(*workers).make(dir)
}
