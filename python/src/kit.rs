//! The Rust test kit's cluster, for `epochwright.testing`.

use epochwright::glue::{Finished, Identity, MemoryCluster as Cluster};
use epochwright::testing::Refusal;
use epochwright_engine::{Call, Epoch, Function};
use parking_lot::Mutex;
use pyo3::exceptions::PyAssertionError;
use pyo3::prelude::*;

use crate::action::{EndingParts, ending};
use crate::application::{Application, bad_json};
use crate::events::with_ids;

/// It is locked only while detached, since the thread that holds it may need the interpreter.
#[pyclass(frozen, module = "epochwright._native")]
pub(crate) struct MemoryCluster(Mutex<Cluster>);

type Position = (Epoch, i64);

#[derive(IntoPyObject)]
enum Either<T> {
    Done(T),
    /// A code and a message.
    Refused(String, String),
}

impl<T> From<Result<T, Refusal>> for Either<T> {
    fn from(outcome: Result<T, Refusal>) -> Self {
        outcome.map_or_else(|Refusal { code, message }| Self::Refused(code, message), Self::Done)
    }
}

#[pymethods]
impl MemoryCluster {
    #[new]
    fn new(application: &Application, workers: std::num::NonZeroU16) -> Self {
        Self(Mutex::new(Cluster::new(application.0.clone(), workers.get())))
    }

    fn allow_predictions(&self, py: Python<'_>) {
        py.detach(|| self.0.lock().allow_predictions());
    }

    /// Returns the call's ticket, or why it is rejected. A visitor has a subject, unless it is anonymous, and claims.
    #[pyo3(signature = (entity, key, function, arguments, visitor=None, as_read=false))]
    #[allow(clippy::too_many_arguments)]
    fn submit(
        &self,
        py: Python<'_>,
        entity: &str,
        key: &str,
        function: &str,
        arguments: &[u8],
        visitor: Option<(Option<String>, Vec<u8>)>,
        as_read: bool,
    ) -> PyResult<Either<usize>> {
        let identity = match visitor {
            None => Identity::Token,
            Some((None, _)) => Identity::Anonymous,
            Some((Some(subject), claims)) => {
                Identity::User(subject, serde_json::from_slice(&claims).map_err(bad_json)?)
            }
        };
        let call = Call { entity, key, function, arguments };
        let submit = if as_read { Cluster::read_as } else { Cluster::submit_as };
        Ok(py.detach(|| submit(&mut self.0.lock(), &identity, call)).into())
    }

    /// Returns the call's position, and its result or its abort.
    fn finish(&self, py: Python<'_>, ticket: usize) -> PyResult<(Position, Either<Vec<u8>>)> {
        let finished = py.detach(|| self.0.lock().finish(ticket));
        let Finished { position, outcome } = finished.map_err(not_deterministic)?;
        Ok(((position.epoch, position.rank), outcome.into()))
    }

    /// A topic's events so far, as a JSON array.
    fn events(&self, py: Python<'_>, topic: &str) -> String {
        let events = with_ids(py.detach(|| self.0.lock().events(topic)));
        serde_json::to_string(&events).expect("they were JSON")
    }

    /// The attempts that were due, as a JSON array.
    fn claim_attempts(&self, py: Python<'_>) -> PyResult<String> {
        let claimed = py.detach(|| self.0.lock().claim_attempts()).map_err(not_deterministic)?;
        serde_json::to_string(&claimed).map_err(bad_json)
    }

    /// Takes one item of that array.
    fn end_attempt(&self, py: Python<'_>, claimed: &[u8], parts: EndingParts) -> PyResult<()> {
        let claimed = serde_json::from_slice(claimed).map_err(bad_json)?;
        py.detach(|| self.0.lock().end_attempt(claimed, ending(parts))).map_err(not_deterministic)
    }

    /// As a JSON array.
    fn list_actions(&self, py: Python<'_>) -> PyResult<String> {
        let listed = py.detach(|| self.0.lock().list_actions()).map_err(not_deterministic)?;
        serde_json::to_string(&listed).map_err(bad_json)
    }

    /// Returns the code and the message, if it aborts.
    fn change_action(
        &self,
        py: Python<'_>,
        function: &str,
        id: &str,
    ) -> PyResult<Option<(String, String)>> {
        let outcome = py.detach(|| self.0.lock().change_action(function, id));
        Ok(outcome.map_err(not_deterministic)?.err().map(|it| (it.code, it.message)))
    }

    /// As a JSON array.
    fn list_jobs(&self, py: Python<'_>) -> PyResult<String> {
        let listed = py.detach(|| self.0.lock().list_jobs()).map_err(not_deterministic)?;
        serde_json::to_string(&listed).map_err(bad_json)
    }

    fn run_jobs(&self, py: Python<'_>) -> PyResult<()> {
        py.detach(|| self.0.lock().run_jobs()).map_err(not_deterministic)
    }

    /// Returns the code and the message, if it aborts.
    fn change_job(
        &self,
        py: Python<'_>,
        function: &str,
        id: &str,
    ) -> PyResult<Option<(String, String)>> {
        let outcome = py.detach(|| self.0.lock().change_job(function, id));
        Ok(outcome.map_err(not_deterministic)?.err().map(|it| (it.code, it.message)))
    }

    fn digest(&self, py: Python<'_>) -> u64 {
        py.detach(|| self.0.lock().digest)
    }

    /// Moves the clock on, and returns the time. Both are in microseconds.
    fn advance(&self, py: Python<'_>, by: u64) -> PyResult<u64> {
        py.detach(|| self.0.lock().advance(by)).map_err(not_deterministic)
    }
}

fn not_deterministic(Function { entity, name, .. }: Function) -> PyErr {
    PyAssertionError::new_err(format!(
        "{entity}.{name} is not deterministic: two runs on the same state differed. Look in it, \
         and in what it calls, for a global variable, a cache, IO or id(). Keep what changes in \
         fields."
    ))
}
