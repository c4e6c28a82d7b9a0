//! Scheduling calls for later.

use std::marker::PhantomData;
use std::ops::Deref;

use epochwright_engine::{Invocation, Stop};

use crate::Functions;
use crate::error::unwind;
use crate::frame::Frame;
use crate::route::{Kept, Route, Unchecked};

/// A timer that has its time, and waits for its call. Its methods are the functions of `E`, the
/// entity that sets it, and each schedules that function.
///
/// Made by [`Entity::after`](crate::Entity::after) and [`Entity::at`](crate::Entity::at).
#[must_use = "nothing is scheduled until one of its functions is called"]
pub struct Timer<'a, E: Functions> {
    route: Later<'a>,
    own: E::Ref<Later<'a>>,
    entity: PhantomData<&'a E>,
}

impl<'a, E: Functions> Timer<'a, E> {
    pub(crate) fn at(time: u64, key: &'a str) -> Self {
        Self::by(Later { time, name: None, key })
    }

    fn by(route: Later<'a>) -> Self {
        Self { route, own: E::reference(route), entity: PhantomData }
    }

    /// Gives it a name, by which this entity can [cancel](crate::Entity::cancel) it. It replaces
    /// any timer that the entity has under that name.
    pub fn named(self, name: &'a str) -> Self {
        Self::by(Later { name: Some(name), ..self.route })
    }

    /// Has it call another entity. It still belongs to the one that sets it.
    pub fn entity<Other: Functions>(self, key: &'a str) -> Other::Ref<Later<'a>> {
        Other::reference(Later { key, ..self.route })
    }
}

impl<'a, E: Functions> Deref for Timer<'a, E> {
    type Target = E::Ref<Later<'a>>;

    fn deref(&self) -> &Self::Target {
        &self.own
    }
}

/// The way from a typed reference to a timer.
#[derive(Clone, Copy)]
pub struct Later<'a> {
    time: u64,
    name: Option<&'a str>,
    key: &'a str,
}

impl Route for Later<'_> {
    type Reply<T> = ();
    type Arguments = Kept;
    type Result = Unchecked;

    fn call<E: Functions, T>(&self, index: usize, arguments: &[u8]) {
        let Self { time, name, key } = *self;
        let readable = (E::DECLARATIONS[index].check)(arguments);
        abort_on_error(readable.map_err(|problem| Stop::abort("unreadable_arguments", problem)));
        abort_on_error(Frame::with(|frame| {
            let function = frame.application.function_id::<E>(index);
            let call = Invocation { function, key, arguments, result_used: false };
            frame.scope.schedule(name, time, call)
        }));
    }
}

pub(crate) fn cancel(name: &str) {
    abort_on_error(Frame::with(|frame| epochwright_engine::cancel_timer(frame.scope, name)));
}

/// A bad timer is a mistake in the code, as a panic is, so functions need not pass an error on.
fn abort_on_error(result: Result<(), Stop>) {
    result.unwrap_or_else(|stop| unwind(stop));
}
