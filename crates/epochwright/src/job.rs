//! Jobs: one call on each of many entities. `docs/guide/jobs.md` describes them.

use std::marker::PhantomData;
use std::ops::Deref;

use epochwright_engine::jobs::{self, NewJob, Source};
use epochwright_engine::{FunctionId, Stop, text};

use crate::Functions;
use crate::action::{Continuation, function_id};
use crate::error::unwind;
use crate::frame::Frame;
use crate::route::{Kept, Route, Unchecked};

/// What a job's continuation gets.
#[crate::value]
pub struct JobResult {
    /// The job's ID, as an operator saw it.
    pub id: String,
    /// How many of its calls committed.
    pub committed: u64,
    /// How many aborted. The topic `failed_timers` has each, with its error.
    pub aborted: u64,
    /// It was cancelled, so some entities may not have been called.
    pub cancelled: bool,
}

/// Entities of the type `E`, for a job to call.
#[diagnostic::on_unimplemented(
    message = "`{Self}` does not list entities of the type `{E}`",
    note = "give it a range, such as `self.orders.all()`, of a map whose keys are or end in a `String`"
)]
pub trait Entities<E> {
    #[doc(hidden)]
    fn source(self) -> Source;
}

/// A job that has its entities, and waits for its call. Its methods are the functions of `E`, and each starts
/// the job with that function. `Own` is the type that starts it.
///
/// Made by [`Entity::for_each`](crate::Entity::for_each).
#[must_use = "nothing is started until one of its functions is called"]
pub struct Job<'a, Own, E: Functions> {
    route: Each<'a>,
    functions: E::Ref<Each<'a>>,
    own: PhantomData<&'a Own>,
}

impl<'a, Own: Functions, E: Functions> Job<'a, Own, E> {
    pub(crate) fn over(entities: impl Entities<E>) -> Self {
        Self::by(Each {
            source: entities.source(),
            starter: Own::NAME,
            then: None,
            name: None,
            per_second: None,
        })
    }

    fn by(route: Each<'a>) -> Self {
        Self { functions: E::reference(route.clone()), route, own: PhantomData }
    }

    /// Names the function that gets the [`JobResult`], after the last call.
    pub fn then<F: Continuation<Own, JobResult, Form>, Form>(self, _function: F) -> Self {
        Self::by(Each { then: Some(function_id::<Own, F>()), ..self.route })
    }

    /// Gives it a name, by which this entity can [cancel](crate::Entity::cancel_job) it.
    pub fn named(self, name: &'a str) -> Self {
        Self::by(Each { name: Some(name), ..self.route })
    }

    /// Makes at most this many calls a second.
    pub fn per_second(self, calls: u32) -> Self {
        Self::by(Each { per_second: Some(calls), ..self.route })
    }
}

impl<'a, Own, E: Functions> Deref for Job<'a, Own, E> {
    type Target = E::Ref<Each<'a>>;

    fn deref(&self) -> &Self::Target {
        &self.functions
    }
}

/// The way from a typed reference to a job.
#[derive(Clone)]
pub struct Each<'a> {
    source: Source,
    starter: &'static str,
    then: Option<FunctionId>,
    name: Option<&'a str>,
    per_second: Option<u32>,
}

impl Route for Each<'_> {
    type Reply<T> = ();
    type Arguments = Kept;
    type Result = Unchecked;

    fn call<E: Functions, T>(&self, index: usize, arguments: &[u8]) {
        let Self { source, starter, then, name, per_second } = self.clone();
        let readable = (E::DECLARATIONS[index].check)(arguments);
        let started = Frame::with(|frame| {
            readable.map_err(|problem| Stop::abort("unreadable_arguments", problem))?;
            let function = frame.application.function_id::<E>(index);
            let arguments = text(arguments).expect("JSON is text");
            let job = NewJob { source, function, arguments, then, name, per_second };
            jobs::start(frame.application, frame.scope, (starter, frame.key), job)
        });
        started.unwrap_or_else(|stop| unwind(stop));
    }
}

pub(crate) fn cancel(name: &str) {
    Frame::with(|frame| jobs::cancel(frame.application, frame.scope, name))
        .unwrap_or_else(|stop| unwind(stop));
}
