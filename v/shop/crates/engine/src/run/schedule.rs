//! Checks a timer that a function sets or cancels, and writes it to the running entity.

use super::{Catalog, limits, too_large};
use crate::model::encoding::append;
use crate::model::key::EntityKey;
use crate::model::timer::{LAST_TIME, TIMERS, Timer, unnamed};
use crate::{Invocation, Scope, Stop};

/// A timer that is ready to be stored.
pub(crate) struct Scheduled<'a> {
    name: Option<&'a str>,
    due: u64,
    stored: Vec<u8>,
}

impl<'a> Scheduled<'a> {
    /// `entity` is the running one.
    pub(crate) fn new(
        (catalog, entity, now): (&Catalog, &EntityKey, u64),
        name: Option<&'a str>,
        time: u64,
        Invocation { function, key, arguments, .. }: Invocation,
    ) -> Result<Self, Stop> {
        name.map_or(Ok(()), check_name)?;
        super::check_key(key)?;
        if arguments.len() > limits::TIMER_BYTES {
            return Err(too_large("timer", arguments.len()));
        }
        let due = time.max(now.saturating_add(1));
        if due - now > limits::TIMER_DELAY.as_micros() as u64 || due > LAST_TIME {
            let days = limits::TIMER_DELAY.as_secs() / 86_400;
            return Err(Stop::abort(
                "bad_time",
                format!("a timer may be {days} days ahead at most"),
            ));
        }
        let (function, tag) = catalog.stored(function).ok_or_else(super::unknown_function)?;
        let target = Some((tag, key)).filter(|it| *it != (entity.tag(), entity.name()));
        let mut stored = Vec::with_capacity(16 + function.len() + arguments.len());
        append(&mut stored, &Timer { time: name.map_or(0, |_| due), function, target, arguments });
        Ok(Self { name, due, stored })
    }

    pub(crate) fn store(self, scope: &mut dyn Scope) -> Result<(), Stop> {
        let name = match self.name {
            Some(name) => name.as_bytes().into(),
            None => unnamed(self.due, scope.random()),
        };
        scope.put_entry(TIMERS, &name, Some(&self.stored))
    }
}

/// Cancels the running entity's timer of this name, if it has one.
pub fn cancel_timer(scope: &mut dyn Scope, name: &str) -> Result<(), Stop> {
    check_name(name)?;
    scope.put_entry(TIMERS, name.as_bytes(), None)
}

fn check_name(name: &str) -> Result<(), Stop> {
    if (1..=limits::TIMER_NAME_BYTES).contains(&name.len()) {
        return Ok(());
    }
    let message = format!("a timer's name must be 1 to {} bytes", limits::TIMER_NAME_BYTES);
    Err(Stop::abort("bad_timer_name", message))
}
