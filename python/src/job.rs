//! How a Python function starts and cancels a job.

use epochwright_engine::jobs::{self, NewJob, Source};
use epochwright_engine::{Stop, text};
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};

use crate::frame::Frame;
use crate::function::{Function, check_json};

/// The entities that a job will call.
#[pyclass(frozen, module = "epochwright._native")]
pub(crate) struct JobSource(pub(crate) Source);

#[pymethods]
impl JobSource {
    fn start(
        &self,
        function: &Bound<'_, Function>,
        args: &Bound<'_, PyTuple>,
        kwargs: &Bound<'_, PyDict>,
        then: Option<Bound<'_, Function>>,
        name: Option<&str>,
        per_second: Option<u32>,
    ) -> PyResult<()> {
        let encoded = function.get().encode_arguments(args, kwargs)?;
        Frame::with_engine(|frame| {
            check_json(encoded.as_bytes())
                .map_err(|problem| Stop::abort("unreadable_arguments", problem.to_string()))?;
            let job = NewJob {
                source: self.0.clone(),
                function: frame.functions.id_of(function)?,
                arguments: text(encoded.as_bytes()).expect("JSON is text"),
                then: then.map(|it| frame.functions.id_of(&it)).transpose()?,
                name,
                per_second,
            };
            frame.changes.count += 1;
            jobs::start(frame.functions, frame.scope, (frame.entity_type, frame.key), job).map(drop)
        })
    }
}

#[pyfunction]
pub(crate) fn cancel_job(name: &str) -> PyResult<()> {
    Frame::with_engine(|frame| {
        frame.changes.count += 1;
        jobs::cancel(frame.functions, frame.scope, name)
    })
}
