//! Checks a timer that a function sets or cancels, and writes it to the running entity.

use smallvec::SmallVec;

use super::{Catalog, limits, too_large};
use crate::model::encoding::append;
use crate::model::key::EntityKey;
use crate::model::timer::{TIMERS, Timer, TimerId};
use crate::{Invocation, Scope, Stop};

/// No name begins with this byte, since names are UTF-8.
const UNNAMED: u8 = 0xff;
/// With a million unnamed timers on one entity, a new one takes another's place once in 10^20 times.
const RANDOM_BYTES: usize = 11;

/// A timer that is ready to be stored.
pub(crate) struct Scheduled<'a> {
    name: Option<&'a str>,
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
        if due - now > limits::TIMER_DELAY.as_micros() as u64 || due > TimerId::LAST_TIME {
            let days = limits::TIMER_DELAY.as_secs() / 86_400;
            return Err(Stop::abort(
                "bad_time",
                format!("a timer may be {days} days ahead at most"),
            ));
        }
        let (function, tag) = catalog.stored(function).ok_or_else(super::unknown_function)?;
        let target = Some((tag, key)).filter(|it| *it != (entity.tag(), entity.name()));
        let mut stored = Vec::with_capacity(16 + function.len() + arguments.len());
        append(&mut stored, &Timer { due, function, target, arguments });
        Ok(Self { name, stored })
    }

    pub(crate) fn store(self, scope: &mut dyn Scope) -> Result<(), Stop> {
        let name: SmallVec<[u8; 32]> = match self.name {
            Some(name) => name.as_bytes().into(),
            None => {
                let random = [scope.random(), scope.random()].map(u64::to_le_bytes);
                [UNNAMED].iter().chain(&random.as_flattened()[..RANDOM_BYTES]).copied().collect()
            }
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
