//! An event, on its way out.
//!
//! JSON has `null` for both `None` and `Some(None)`, so an event with the latter is refused. But a type may leave
//! out a member that is `None`, as a patch does, and then its `null` means just one thing. Only reading the
//! event back can show that, so `#[functions]` does so if the event is a `#[value]`. That also
//! refuses a variant of an untagged enum that would be read as another.

use epochwright_api::tokens::{has_some_null, is_finite};
use serde::Serialize;

use crate::Value;
use crate::arguments::{NOT_FINITE, has_null};
use crate::frame::Frame;
use crate::results::is_json_of_another;
use crate::scratch::Scratch;
pub use crate::stored::proof::Proof;

const AMBIGUOUS: &str = "the event cannot be written: its JSON is that of another value, as with \
                         `Some(None)`. If its readers expect that JSON, emit `json!(event)`";

pub(crate) fn emit(topic: &str, value: &impl Serialize) {
    let mut json = Scratch::default();
    if let Err(error) = serde_json::to_writer(&mut *json, value) {
        panic!("the event cannot be written as JSON: {error}");
    }
    let has_clear_nulls = Frame::with(|frame| std::mem::take(&mut frame.has_clear_nulls));
    if has_null(&json) {
        assert!(is_finite(value), "the event cannot be written: {NOT_FINITE}");
        assert!(
            has_clear_nulls || !has_some_null(value) || Frame::replays_earlier_release(),
            "{AMBIGUOUS}"
        );
    }
    Frame::with(|frame| frame.scope.emit(topic, &json));
}

/// One that is about to be emitted. `(&&&Event(..)).read_back()` finds the first of three traits that fits.
pub struct Event<'a, T>(pub &'a T);

/// A `#[value]` without parameters. Method lookup ignores lifetimes, so with any [`Value`] it would demand
/// that a borrowed `Cow` is static.
pub trait Defined: Value {
    /// That of the `#[value]` itself.
    fn proof() -> Proof;
}

impl<T: Defined> Defined for Vec<T> {
    fn proof() -> Proof {
        T::proof()
    }
}

fn read_back<T: Defined>(event: &T) {
    let proof = T::proof();
    if proof.passes || !is_finite(event) {
        return;
    }
    let Ok(json) = serde_json::to_vec(event) else { return };
    let Ok(read) = serde_json::from_slice(&json) else { return };
    assert!(
        event.is_same_value(&read)
            || !is_json_of_another(event, &read, event.is_like::<false>(&read), &json)
            || Frame::replays_earlier_release(),
        "{AMBIGUOUS}"
    );
    Frame::with(|frame| frame.has_clear_nulls = true);
}

pub trait Borrowed {
    fn read_back(&self);
}

impl<T: Defined> Borrowed for &&Event<'_, &T> {
    fn read_back(&self) {
        read_back(*self.0);
    }
}

pub trait Readable {
    fn read_back(&self);
}

impl<T: Defined> Readable for &Event<'_, T> {
    fn read_back(&self) {
        read_back(self.0);
    }
}

pub trait Unreadable {
    fn read_back(&self) {}
}

impl<T> Unreadable for Event<'_, T> {}
