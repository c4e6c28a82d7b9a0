//! Actions: async functions that may do IO, and that a transaction starts. `docs/guide/actions.md`
//! describes them, and [`#[action]`](macro@crate::action) declares one.

use std::any::{TypeId, type_name};
use std::marker::PhantomData;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::task::Poll;

use epochwright_engine::actions::{self, Continuations, Ending, Policy, Problem, Task};
use epochwright_engine::{Stop, text};

use crate::arguments::{Arguments, check_read_back};
use crate::error::unwind;
use crate::frame::Frame;
use crate::stored::proof::CallProof;
use crate::stored::value::Type;
use crate::{Functions, Value};

/// What an action returns.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// One try of an action.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Attempt {
    /// A UUID that is the same in every attempt of this action. Give it to the provider as the
    /// idempotency key.
    pub id: String,
    /// From 1.
    pub number: u32,
}

/// Why an action has no result.
#[crate::value]
pub struct Failure {
    /// The action's ID.
    pub id: String,
    /// If true, no attempt has had any effect. Otherwise that is unknown.
    pub refused: bool,
    /// From the last attempt: its refusal's code, or `try_later`, `error`, `timeout`, `lost` or the like.
    pub code: String,
    /// An explanation for people.
    pub message: String,
}

/// Why an attempt has no result.
///
/// `?` makes one of any other error. Such an attempt may have had its effect, and is tried again.
#[derive(Debug)]
pub struct Error(pub(crate) Ending);

impl Error {
    /// The attempt had no effect, and no other would have one. It is not tried again.
    pub fn refused(code: impl AsRef<str>, message: impl AsRef<str>) -> Self {
        Self(Ending::Refused(Problem::new(code.as_ref(), message.as_ref())))
    }

    /// The attempt surely had no effect, and is tried again.
    pub fn try_later(message: impl AsRef<str>) -> Self {
        Self(Ending::TryLater(Problem::new("try_later", message.as_ref())))
    }

    /// The attempt may have had its effect, and is tried again.
    pub fn unknown(message: impl AsRef<str>) -> Self {
        Self(Ending::Unknown(Problem::new("error", message.as_ref())))
    }
}

impl<E: Into<Box<dyn std::error::Error + Send + Sync>>> From<E> for Error {
    fn from(error: E) -> Self {
        let error = error.into();
        let causes =
            std::iter::successors(Some(&*error as &dyn std::error::Error), |it| it.source());
        Self::unknown(Vec::from_iter(causes.map(ToString::to_string)).join(": "))
    }
}

/// A function that is marked [`#[action]`](macro@crate::action).
#[diagnostic::on_unimplemented(message = "`{Self}` is not marked `#[action]`")]
pub trait Action: 'static {
    #[doc(hidden)]
    const DECLARATION: &'static ActionDeclaration;
}

/// One action, as `#[action]` describes it.
#[doc(hidden)]
pub struct ActionDeclaration {
    pub name: &'static str,
    pub policy: Policy,
    pub parameters: &'static [&'static str],
    pub parameter_types: fn() -> Vec<Type>,
    pub result_type: fn() -> Type,
    pub check: fn(&[u8]) -> Result<(), String>,
    pub run: fn(Attempt, &[u8]) -> Result<Task<Ending>, String>,
}

/// An action with its arguments, whose result is a `T`, for an entity of the type `E` to
/// [start](crate::Entity::start).
#[must_use = "nothing happens until this is passed to `self.start`"]
pub struct Start<E, T> {
    action: (TypeId, &'static str),
    arguments: String,
    continuations: Continuations,
    types: PhantomData<fn(E, T)>,
}

/// One of `E`'s functions that takes a `T`, or nothing, written as `Self::name`.
#[diagnostic::on_unimplemented(
    message = "this is not a function of `{E}` that takes one `{T}`, or nothing",
    note = "name it as `Self::function`, and have it take the value itself, not a reference"
)]
pub trait Continuation<E, T, Form>: 'static {}

impl<E, T, R, F: Fn(&mut E, T) -> R + 'static> Continuation<E, T, [R; 0]> for F {}
impl<E, T, R, F: Fn(&E, T) -> R + 'static> Continuation<E, T, [R; 1]> for F {}
impl<E, T, R, F: Fn(&mut E) -> R + 'static> Continuation<E, T, [R; 2]> for F {}
impl<E, T, R, F: Fn(&E) -> R + 'static> Continuation<E, T, [R; 3]> for F {}

impl<E: Functions, T> Start<E, T> {
    #[doc(hidden)]
    pub fn new<A: Action>(push: impl FnOnce(&mut Arguments)) -> Self {
        let ActionDeclaration { name, parameter_types, result_type, .. } = A::DECLARATION;
        let mut arguments =
            Arguments::new(CallProof::of(parameter_types(), result_type()).arguments);
        push(&mut arguments);
        let json = arguments.finish().unwrap_or_else(|problem| panic!("{problem}"));
        let arguments = text(json).expect("JSON is text").into();
        let (action, continuations) = ((TypeId::of::<A>(), *name), Continuations::default());
        Self { action, arguments, continuations, types: PhantomData }
    }

    /// Names the function that gets the result.
    pub fn then<F: Continuation<E, T, Form>, Form>(mut self, _function: F) -> Self {
        self.continuations.then = Some(function_id::<E, F>());
        self
    }

    /// Names the function that gets the [`Failure`]. Without one, an action that fails is stuck.
    pub fn failed<F: Continuation<E, Failure, Form>, Form>(mut self, _function: F) -> Self {
        self.continuations.failed = Some(function_id::<E, F>());
        self
    }

    /// Names the function that gets the result if [`then`](Self::then) aborts, or if the entity has been
    /// deleted. Without one, the action is then stuck.
    pub fn undo<F: Continuation<E, T, Form>, Form>(mut self, _function: F) -> Self {
        self.continuations.undo = Some(function_id::<E, F>());
        self
    }

    pub(crate) fn start(self) -> String {
        let Self { action: (id, name), arguments, continuations, .. } = self;
        let started = Frame::with(|frame| {
            let action = frame.application.action_index(id).ok_or_else(|| {
                let message = format!("add `actions = [{name}]` to `main!` or `application!`");
                Stop::abort("unlisted_action", message)
            })?;
            let (entity, call) = ((E::NAME, frame.key), (action, &*arguments));
            actions::start(frame.application, frame.scope, entity, call, continuations)
        });
        started.unwrap_or_else(|stop| unwind(stop))
    }
}

/// Each function has a type of its own, which tells it from the others.
pub(crate) fn function_id<E: Functions, F: 'static>() -> epochwright_engine::FunctionId {
    match E::DECLARATIONS.iter().position(|it| (it.method)() == TypeId::of::<F>()) {
        Some(index) => Frame::with(|frame| frame.application.function_id::<E>(index)),
        None => {
            let message = format!("mark `{}` as `#[internal]`", type_name::<F>());
            unwind(Stop::abort("bad_continuation", message))
        }
    }
}

/// The type of one function.
#[doc(hidden)]
pub fn type_of<F: 'static>(_function: F) -> TypeId {
    TypeId::of::<F>()
}

/// A result counts only if JSON carries it unchanged.
#[doc(hidden)]
pub fn ending<T: Value>(returned: Result<T>) -> Ending {
    let json = |result: T| {
        let json = serde_json::to_string(&result).map_err(|error| error.to_string())?;
        let proof = CallProof::of(Vec::new(), Type::of::<T>()).result;
        if !proof.always_passes() {
            check_read_back::<T, T>(&result, proof, T::is_same_value, json.as_bytes())?;
        }
        Ok(json)
    };
    match returned.map(json) {
        Ok(Ok(json)) => Ending::done(json),
        Ok(Err::<_, String>(problem)) => {
            Ending::Unknown(Problem::new("unreadable_result", &problem))
        }
        Err(Error(ending)) => ending,
    }
}

/// Runs the action until it ends, panics or has expired.
pub(crate) fn perform(
    declaration: &ActionDeclaration,
    actions::Attempt { id, number, arguments }: actions::Attempt,
    mut expired: Task<()>,
) -> Task<Ending> {
    let mut running = (declaration.run)(Attempt { id, number }, arguments.as_bytes());
    Box::pin(std::future::poll_fn(move |context| {
        let running = match &mut running {
            Ok(running) => running,
            Err(problem) => {
                return Ending::Refused(Problem::new("unreadable_arguments", problem)).into();
            }
        };
        match catch_unwind(AssertUnwindSafe(|| running.as_mut().poll(context))) {
            Ok(Poll::Pending) => expired.as_mut().poll(context).map(|()| Ending::timed_out()),
            Ok(ready) => ready,
            Err(panic) => {
                let text = panic.downcast_ref::<String>().map(String::as_str);
                let text = text.or(panic.downcast_ref::<&str>().copied());
                Ending::Unknown(Problem::new("panic", text.unwrap_or_default())).into()
            }
        }
    }))
}
