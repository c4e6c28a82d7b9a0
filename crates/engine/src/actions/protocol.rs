//! What runners and operators send to the entities that keep actions, and what they get back.
//!
//! | key | function | arguments | result |
//! |---|---|---|---|
//! | a [queue's](queue_key) | `is_ready`, a read | none | whether a claim would do anything |
//! | | `claim` | [`Claim`] | a list of [`Lease`]s |
//! | | `report` | [`Report`] | [`Reported`] |
//! | [`OPERATOR`] | `list`, a read | [`Listing`] | [`Page`] |
//! | | `retry`, `give_up` | `id` | [`Listed`], as it was before |

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::{Attempt, Ending, Failure, Policy, Problem};

/// The key of the entity whose functions cover all queues.
pub const OPERATOR: &str = "all";
/// Each action has this many queues, which spreads its work over the workers.
pub const QUEUES: u32 = 16;
/// Each queue has its own part of the concurrency. With a smaller part, one would often be full while
/// another was idle.
const LEAST_SLOTS: u32 = 64;
/// A lease outlasts the attempt's timeout by this much, for the claim's reply and for the report.
pub const LEASE_MARGIN: Duration = Duration::from_secs(10);
/// The ID of a runner's or an operator's call expires after this long. Its reply may have an action's
/// arguments, and an ordinary ID's reply can never be erased.
pub const REPLY_LIFETIME: Duration = Duration::from_secs(120);

/// The ID of such a call. `time` must be the cluster's, since no other clock decides when it expires.
pub fn expiring_id(id: &str, time: Duration) -> String {
    format!("until:{}:{id}", (time + REPLY_LIFETIME).as_secs())
}

pub fn queue_key(action: &str, number: u32) -> String {
    format!("{action}/{number}")
}

/// The later queues have only what an earlier version left there, and a claim passes that on.
pub fn queues_in_use(policy: &Policy) -> u32 {
    (policy.concurrency / LEAST_SLOTS).clamp(1, QUEUES)
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Claim {
    /// The runner's. Another version's runner gets nothing, since it may read the arguments differently.
    pub version: String,
    pub limit: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lease {
    pub id: String,
    pub lease: u64,
    /// `None` if the action has its outcome, and only needs a report for its continuation to run.
    pub attempt: Option<Attempt>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Report {
    pub id: String,
    pub lease: u64,
    pub ending: Ending,
    /// Why this same report has aborted before.
    pub aborted: Option<Problem>,
    /// The time of the backup that the cluster was restored from, in milliseconds since 1970, or else 0. The lost
    /// cluster may have tried the actions that are no newer. The runner learns it after its claim, unless it has a result.
    pub restored: u64,
    /// This same report was refused for now, as it is if the continuation emits to a blocked topic. So the outcome
    /// is only stored, which frees its slot, and a later claim calls the continuation.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub continues_later: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reported {
    Finished,
    Waiting,
    Stuck,
    /// The lease had been given to another runner.
    Late,
    /// The action had finished before.
    Gone,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Listing {
    /// Lists the stuck actions, in place of all the others.
    pub stuck: bool,
    /// An earlier page's `next`.
    pub after: Option<String>,
    /// At most 100, which is the default. With 0 the page has only counts.
    pub limit: Option<u32>,
    /// See [`Report::restored`].
    pub restored: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Page {
    /// By action.
    pub counts: BTreeMap<String, Counts>,
    pub actions: Vec<Listed>,
    pub next: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    pub waiting: usize,
    pub running: usize,
    pub stuck: usize,
    /// How long the first waiting one has been due.
    pub overdue_millis: u64,
    /// For how long a lease has been over, without any runner taking its action back.
    pub lapsed_millis: u64,
}

/// An action as an operator sees it. Times are in microseconds since 1970.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listed {
    pub id: String,
    pub action: String,
    /// `waiting`, `running` or `stuck`.
    pub state: String,
    /// The entity that started it.
    pub entity: String,
    pub key: String,
    pub args: Box<RawValue>,
    pub started: u64,
    pub attempts: u32,
    /// When a waiting action is next tried.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub due: Option<u64>,
    /// Why the last attempt gave no result.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<Problem>,
    #[serde(default, deserialize_with = "even_null", skip_serializing_if = "Option::is_none")]
    pub result: Option<Box<RawValue>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub failure: Option<Failure>,
    /// Why its continuation did not commit.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub aborted: Option<Problem>,
}

fn even_null<'a, D: serde::Deserializer<'a>>(field: D) -> Result<Option<Box<RawValue>>, D::Error> {
    Box::deserialize(field).map(Some)
}
