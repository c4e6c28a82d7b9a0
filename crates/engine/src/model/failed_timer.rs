//! The event that reports a timer, or a job's call, that has aborted.

use serde::Serialize;
use serde_json::value::RawValue;

pub(crate) const TOPIC: &str = "failed_timers";

/// The timer is gone, so this has all that it takes to make its call again.
#[derive(Serialize)]
pub(crate) struct Report<'a> {
    pub(crate) function: &'a str,
    /// Left out if the timer called its own entity.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) target: Option<Target<'a>>,
    /// Left out if there are none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) args: Option<&'a RawValue>,
    pub(crate) error: Error<'a>,
}

#[derive(Serialize)]
pub(crate) struct Target<'a> {
    /// `None` if the type has been dropped.
    pub(crate) entity: Option<&'a str>,
    pub(crate) key: &'a str,
}

#[derive(Serialize)]
pub(crate) struct Error<'a> {
    pub(crate) code: &'a str,
    pub(crate) message: &'a str,
}
