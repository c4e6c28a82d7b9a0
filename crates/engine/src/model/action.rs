//! An action: an async function that may do IO, which a transaction starts. See [`crate::actions`].
//!
//! A started action is one [`Record`], in a sorted map of an entity of the type [`TYPE`]. It is JSON, and
//! names its functions as text, because it outlives versions.

use std::pin::Pin;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::FieldId;

/// The entity type that keeps actions. Its `$` makes it the [runtime's own](is_reserved).
pub const TYPE: &str = "$actions";
pub(crate) const TAG: super::key::TypeTag = FieldId::named(TYPE).0.to_le_bytes();

/// A queue's records by ID, apart from those that are stuck. No application's field has such a name.
pub(crate) const PENDING: FieldId = FieldId::named("\0pending actions");
pub(crate) const STUCK: FieldId = FieldId::named("\0stuck actions");
/// On any entity, the IDs that it awaits a continuation for. Its deletion removes them. A job's
/// has the job's name as its value.
pub(crate) const AWAITED: FieldId = FieldId::named("\0awaited");
/// It ends such a value if the entity had been deleted before. No name has this byte.
pub(crate) const ORPHAN: &[u8] = &[0xff];

/// Whether an entity type belongs to the runtime. Only an administrator may call one, and no list shows it.
pub fn is_reserved(entity: &str) -> bool {
    entity.starts_with('$')
}

/// The internal function of [`TYPE`] that stands for an action, so that its arguments have a recorded shape.
pub(crate) fn start_function(action: &str) -> String {
    format!("start_{action}")
}

/// What an application declares about one action.
#[derive(Clone, Debug)]
pub struct ActionType {
    pub name: String,
    pub policy: Policy,
    /// As [`Application::arguments_shape`](crate::Application::arguments_shape) gives for a function.
    pub arguments_shape: String,
}

/// How an action is tried.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Policy {
    pub attempts: u32,
    /// The most attempts at a time, in the whole cluster.
    pub concurrency: u32,
    /// For one attempt.
    pub timeout: Duration,
    /// The longest wait after the first attempt. It doubles after each further one.
    pub backoff: Duration,
}

impl Policy {
    pub const DEFAULT: Self = Self {
        attempts: 10,
        concurrency: 100,
        timeout: Duration::from_secs(30),
        backoff: Duration::from_secs(1),
    };

    /// Says which option is out of range.
    pub const fn check(&self) -> Result<(), &'static str> {
        const DAY: u64 = 86_400;
        if self.attempts == 0 {
            Err("an action's `attempts` must be at least 1")
        } else if self.concurrency == 0 || self.concurrency > 1_000_000 {
            Err("an action's `concurrency` must be 1 to 1,000,000")
        } else if self.timeout.is_zero() || self.timeout.as_secs() > DAY {
            Err("an action's `timeout` must be more than zero, and at most a day")
        } else if self.backoff.is_zero() || self.backoff.as_secs() > DAY {
            Err("an action's `backoff` must be more than zero, and at most a day")
        } else {
            Ok(())
        }
    }
}

/// What a continuation is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Given {
    /// The result of the action with this index.
    Result(usize),
    Failure,
    JobResult,
}

/// One try of an action.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    pub id: String,
    /// From 1.
    pub number: u32,
    /// A JSON object.
    pub arguments: String,
}

pub type Task<T> = Pin<Box<dyn Future<Output = T> + Send>>;

/// How an attempt has ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    /// With this result, as JSON. It is text, so that no gateway rewrites its numbers or its order.
    Done(String),
    /// It had no effect, and no further attempt would have one.
    Refused(Problem),
    /// It had no effect, but a later one may.
    TryLater(Problem),
    /// It may have had its effect.
    Unknown(Problem),
    /// It never began, and does not count.
    Skipped,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    pub code: String,
    pub message: String,
}

/// Why an action has no result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    pub id: String,
    /// No attempt has had any effect.
    pub refused: bool,
    pub code: String,
    pub message: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Outcome {
    /// As JSON.
    Result(String),
    Failure(Failure),
}

/// Times are in microseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum State {
    Waiting {
        due: u64,
    },
    /// A runner has it. Only a report with this lease counts as that runner's.
    Running {
        lease: u64,
        until: u64,
    },
    Stuck,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub(crate) id: String,
    pub(crate) arguments: String,
    pub(crate) started: u64,
    /// The stored name of the type that started it, and that entity's key.
    pub(crate) entity: String,
    pub(crate) key: String,
    pub(crate) then: Option<String>,
    pub(crate) failed: Option<String>,
    pub(crate) undo: Option<String>,
    pub(crate) state: State,
    /// Those that have begun.
    pub(crate) attempts: u32,
    /// Some attempt may have had its effect.
    pub(crate) is_in_doubt: bool,
    /// Why the last attempt gave no result.
    pub(crate) error: Option<Problem>,
    pub(crate) outcome: Option<Outcome>,
    /// Why the outcome's continuation did not commit.
    pub(crate) aborted: Option<Problem>,
}

impl Record {
    /// Takes [`Report::restored`](crate::actions::Report::restored). Even a stuck action may have been retried
    /// in the lost cluster.
    /// Returns whether this action is from the backup.
    pub(crate) fn allow_for_restore(&mut self, restored: u64) -> bool {
        /// How far the cluster's time may have been ahead of the clock that dated a restore.
        const CLOCK_ERROR_MILLIS: u64 = 2000;
        let is_from_backup = restored > 0
            && self.started <= restored.saturating_add(CLOCK_ERROR_MILLIS).saturating_mul(1000);
        if let Some(Outcome::Failure(failure)) = &mut self.outcome {
            failure.refused &= !is_from_backup;
        }
        is_from_backup
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("a vector takes any write")
    }

    pub(crate) fn decode(stored: &[u8]) -> Self {
        serde_json::from_slice(stored).expect("an engine stored this action")
    }
}

impl Problem {
    /// Both parts are cut to the length of an abort's.
    pub fn new(code: &str, message: &str) -> Self {
        let clip =
            |text: &str| text[..text.floor_char_boundary(crate::limits::MESSAGE_BYTES)].into();
        Self { code: clip(code), message: clip(message) }
    }
}

impl Ending {
    pub fn timed_out() -> Self {
        Self::Unknown(Problem::new("timeout", "the attempt did not end in time"))
    }

    /// A result that is too large to keep counts as none.
    pub fn done(result: String) -> Self {
        let limit = crate::limits::ACTION_BYTES;
        if result.len() <= limit {
            return Self::Done(result);
        }
        let message = format!("an action's result may have {limit} bytes, not {}", result.len());
        Self::Unknown(Problem::new("result_too_large", &message))
    }
}

/// The arguments of a continuation that takes `json` as this parameter, or takes nothing.
pub(crate) fn continuation_arguments(parameter: Option<&str>, json: &str) -> String {
    let object = |name| format!("{{{}:{json}}}", serde_json::Value::from(name));
    parameter.map_or_else(|| "{}".into(), object)
}

/// The action whose queue has this key, and the queue's number.
pub(crate) fn split_queue_key(key: &str) -> Option<(&str, u32)> {
    let (action, number) = key.rsplit_once('/')?;
    Some((action, number.parse().ok()?))
}
