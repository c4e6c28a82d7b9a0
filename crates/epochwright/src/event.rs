//! An event, on its way out.
//!
//! JSON has `null` for both `None` and `Some(None)`, so an event with the latter is refused. But a type may leave
//! out a member that is `None`, as a patch does, and then its `null` means just one thing. Only reading the
//! event back can show that, so `#[functions]` does so if the event is a `#[value]`.

use serde::Serialize;

use crate::Value;
use crate::arguments::{NOT_FINITE, has_null};
use crate::frame::Frame;
use crate::results::is_json_of_another;
use crate::scratch::Scratch;
use crate::stored::{has_some_none, is_finite};

pub(crate) fn emit(topic: &str, value: &impl Serialize) {
    let mut json = Scratch::default();
    if let Err(error) = serde_json::to_writer(&mut *json, value) {
        panic!("the event cannot be written as JSON: {error}");
    }
    let has_clear_nulls = Frame::with(|frame| std::mem::take(&mut frame.has_clear_nulls));
    if has_null(&json) {
        assert!(is_finite(value), "the event cannot be written: {NOT_FINITE}");
        assert!(
            has_clear_nulls || !has_some_none(value) || Frame::replays_earlier_release(),
            "the event cannot be written: `Some(None)` would be read as `None`. If its readers \
             expect that `null`, emit `json!(event)`"
        );
    }
    Frame::with(|frame| frame.scope.emit(topic, &json));
}

/// One that is about to be emitted. `(&&&Event(..)).note_nulls()` finds the first of three traits that fits.
pub struct Event<'a, T>(pub &'a T);

/// A `#[value]` without parameters. Method lookup ignores lifetimes, so with any [`Value`] it would demand
/// that a borrowed `Cow` is static.
pub trait Defined: Value {}

impl<T: Defined> Defined for Vec<T> {}

fn note_nulls<T: Defined>(event: &T) {
    let is_clear = |json: Vec<u8>| {
        serde_json::from_slice(&json).is_ok_and(|read| !is_json_of_another(event, &read, &json))
    };
    if has_some_none(event) && serde_json::to_vec(event).is_ok_and(is_clear) {
        Frame::with(|frame| frame.has_clear_nulls = true);
    }
}

pub trait Borrowed {
    fn note_nulls(&self);
}

impl<T: Defined> Borrowed for &&Event<'_, &T> {
    fn note_nulls(&self) {
        note_nulls(*self.0);
    }
}

pub trait Readable {
    fn note_nulls(&self);
}

impl<T: Defined> Readable for &Event<'_, T> {
    fn note_nulls(&self) {
        note_nulls(self.0);
    }
}

pub trait Unreadable {
    fn note_nulls(&self) {}
}

impl<T> Unreadable for Event<'_, T> {}
