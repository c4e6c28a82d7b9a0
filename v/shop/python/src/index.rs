//! How a Python function reads an index. `_index.py` has the declarations and the queries.

use epochwright_engine::{Application, Stop, indexes};
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;

use crate::application::bad_json;
use crate::frame::Frame;
use crate::job::JobSource;

fn number(application: &dyn Application, entity: &str, name: &str) -> Result<usize, Stop> {
    let found = application.indexes().iter().position(|it| it.entity == entity && it.name == name);
    let message = || format!("give the Kit `{entity}` too, or import it at the top of the app");
    found.ok_or_else(|| Stop::abort("unlisted_entity", message()))
}

/// Raises unless the engine can keep the index that this JSON declares.
#[pyfunction]
pub(crate) fn check_index(declared: &[u8]) -> PyResult<()> {
    indexes::check(&serde_json::from_slice(declared).map_err(bad_json)?)
        .map_err(PyTypeError::new_err)
}

/// Takes a query and returns a page, as JSON.
#[pyfunction]
pub(crate) fn read_index(entity: &str, name: &str, query: &[u8]) -> PyResult<Vec<u8>> {
    Frame::with(|frame| {
        let index = number(frame.functions, entity, name)?;
        let function = indexes::query_function(frame.functions, index);
        Ok(frame.call(frame.py, function, indexes::CATALOG, query, true)?.into_vec())
    })
}

#[pyfunction]
pub(crate) fn index_source(entity: &str, name: &str, query: &[u8]) -> PyResult<JobSource> {
    Frame::with_engine(|Frame { functions, .. }| {
        indexes::job_source(*functions, number(*functions, entity, name)?, query).map(JobSource)
    })
}
