//! Python's actions: how a function starts one, and how a runner makes an attempt.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochwright_engine::actions::{
    self, ActionType, Attempt, Continuations, Ending, Policy, Problem, Task,
};
use epochwright_engine::{Stop, text};
use parking_lot::Mutex;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use tokio::sync::oneshot;

use crate::frame::{Frame, isolated};
use crate::function::Function;
use crate::interpreter::attach;

/// By function ID, the parameter that takes some value. The functions that cannot take it are left out.
pub(crate) type Takers = BTreeMap<u16, Option<String>>;

#[pyclass(frozen, module = "epochwright._native")]
pub(crate) struct Action {
    pub(crate) declared: ActionType,
    /// Raises unless the JSON fits its parameters.
    decode_arguments: Py<PyAny>,
    /// Takes an attempt's parts and a [`Reporter`], and returns a function that cancels it.
    begin: Py<PyAny>,
}

#[pymethods]
impl Action {
    #[new]
    fn new(
        name: String,
        policy: (u32, u32, Duration, Duration),
        arguments_shape: String,
        decode_arguments: Py<PyAny>,
        begin: Py<PyAny>,
    ) -> PyResult<Self> {
        let (attempts, concurrency, timeout, backoff) = policy;
        let policy = Policy { attempts, concurrency, timeout, backoff };
        policy.check().map_err(|problem| PyValueError::new_err(format!("{name}: {problem}")))?;
        Ok(Self { declared: ActionType { name, policy, arguments_shape }, decode_arguments, begin })
    }

    /// Has the running function start it, and returns its ID.
    fn start(
        this: &Bound<'_, Self>,
        arguments: &[u8],
        continuations: [Option<Bound<'_, Function>>; 3],
    ) -> PyResult<String> {
        Frame::with(|frame| {
            let (functions, name) = (frame.functions, &this.get().declared.name);
            let index =
                functions.actions.iter().position(|(it, _)| it.is(this)).ok_or_else(|| {
                    let message =
                        format!("give the Kit `{name}` too, or import it at the top of the app");
                    Stop::abort("unlisted_action", message)
                })?;
            let [then, failed, undo] =
                continuations.map(|it| it.map(|it| functions.id_of(&it)).transpose());
            let continuations = Continuations { then: then?, failed: failed?, undo: undo? };
            crate::function::check_json(arguments)
                .map_err(|problem| Stop::abort("unreadable_arguments", problem.to_string()))?;
            frame.changes.count += 1;
            let call = (index, text(arguments).expect("JSON is text"));
            actions::start(
                functions,
                frame.scope,
                (frame.entity_type, frame.key),
                call,
                continuations,
            )
        })
    }
}

impl Action {
    pub(crate) fn check(&self, arguments: &[u8]) -> Result<(), String> {
        attach(|py| {
            let decoded = isolated(py, || self.decode_arguments.call1(py, (arguments,)));
            decoded.map(drop).map_err(|error| error.value(py).to_string())
        })
    }
}

pub(crate) fn perform(
    action: Arc<Py<Action>>,
    attempt: Attempt,
    expired: Task<()>,
) -> Task<Ending> {
    Box::pin(async move {
        let (Attempt { id, number, arguments }, (sender, mut ended)) =
            (attempt, oneshot::channel());
        let reporter = Reporter(Mutex::new(Some(sender)));
        let begun = attach(|py| action.get().begin.call1(py, (id, number, arguments, reporter)));
        let cancel = match begun {
            Ok(cancel) => cancel,
            Err(error) => return Ending::Unknown(Problem::new("error", &error.to_string())),
        };
        let ending = tokio::select! {
            ending = &mut ended => ending,
            () = expired => {
                attach(|py| drop(cancel.call0(py)));
                ended.await
            }
        };
        attach(|py| cancel.drop_ref(py));
        ending.unwrap_or_else(|_| Ending::timed_out())
    })
}

/// Waits for a turn of the event loop.
pub(crate) async fn catch_up() {
    let (sender, turned) = oneshot::channel();
    let reporter = Reporter(Mutex::new(Some(sender)));
    attach(|py| {
        py.import("epochwright._action")?.call_method1("after_a_turn", (reporter,)).map(drop)
    })
    .expect("the event loop never closes");
    drop(turned.await);
}

/// Takes an attempt's ending.
#[pyclass(frozen, module = "epochwright._native")]
struct Reporter(Mutex<Option<oneshot::Sender<Ending>>>);

#[pymethods]
impl Reporter {
    fn __call__(&self, parts: EndingParts) {
        // The runner may have stopped waiting.
        let _ = self.0.lock().take().map(|sender| sender.send(ending(parts)));
    }
}

/// The kind of ending, a code, and either a message or the result.
pub(crate) type EndingParts = (String, String, String);

pub(crate) fn ending((kind, code, text): EndingParts) -> Ending {
    match &*kind {
        "done" => match crate::function::check_json(text.as_bytes()) {
            Ok(()) => Ending::done(text),
            Err(error) => Ending::Unknown(Problem::new("unreadable_result", &error.to_string())),
        },
        "refused" => Ending::Refused(Problem::new(&code, &text)),
        "try_later" => Ending::TryLater(Problem::new("try_later", &text)),
        "timeout" => Ending::timed_out(),
        _ => Ending::Unknown(Problem::new(&code, &text)),
    }
}
