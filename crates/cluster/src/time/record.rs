//! What the control log holds about the cluster's time. All times are in microseconds since 1970.

use std::fmt;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use super::carried::WORD_LIFETIME;
use super::{Reading, TOLERANCE, micros};

/// What a cut records besides its time, and the next epoch goes on from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct TimeRecord {
    /// How many machines the cluster has, whether or not they are in the view.
    #[serde(rename = "_0", alias = "machines")]
    pub machines: u16,
    /// How many of them ran this epoch.
    #[serde(rename = "_1")]
    pub present: u16,
    /// Since when those have been too few, with clocks that are right.
    #[serde(rename = "_2")]
    pub(crate) fewer_since: Option<u64>,
    /// The time is ahead of the clocks, and an operator has let it run on from there.
    #[serde(rename = "_3")]
    pub runs_ahead: bool,
    #[serde(rename = "_4")]
    pub standstill: Option<Standstill>,
}

/// Why the time stands still. `clocks` is what most of the present machines show.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standstill {
    ClocksDisagree,
    TooFewMachines { clocks: u64 },
    ClocksFarAhead { clocks: u64 },
    ClocksBehind { clocks: u64 },
}

impl Standstill {
    pub fn clocks(self) -> Option<u64> {
        match self {
            Self::ClocksDisagree => None,
            Self::TooFewMachines { clocks }
            | Self::ClocksFarAhead { clocks }
            | Self::ClocksBehind { clocks } => Some(clocks),
        }
    }

    /// Its name in `/v1/status`.
    pub fn code(self) -> &'static str {
        match self {
            Self::ClocksDisagree => "clocks_disagree",
            Self::TooFewMachines { .. } => "too_few_machines",
            Self::ClocksFarAhead { .. } => "clocks_far_ahead",
            Self::ClocksBehind { .. } => "clocks_behind",
        }
    }
}

/// An operator's word that the clocks were right when they showed this time. It counts only while they
/// still show about that, so a record that lands late, or is read again after a restart, does nothing.
/// Nor does it count for a clock that has been set since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeConfirmation {
    pub clocks: u64,
    /// If the cluster's time is ahead of them, it may run on from where it is.
    pub may_run_ahead: bool,
}

impl TimeConfirmation {
    /// Whether clocks that show this time are not, or no longer, the ones that were confirmed.
    pub fn has_lapsed(self, clocks: u64) -> bool {
        (clocks + TOLERANCE).checked_sub(self.clocks).is_none_or(|age| age > micros(WORD_LIFETIME))
    }

    pub(super) fn vouches_for(self, reading: &Reading) -> bool {
        let steady_since = reading.wall.saturating_sub(u64::from(reading.steady_millis) * 1000);
        !self.has_lapsed(reading.wall) && steady_since <= self.clocks + TOLERANCE
    }
}

impl TimeRecord {
    /// Why the cluster's `time` stands still and what an operator should do, if it does.
    pub fn advice(&self, time: u64) -> Option<String> {
        let Self { machines, present, .. } = self;
        let cause = match self.standstill? {
            Standstill::ClocksDisagree => format!(
                "the clocks of the {present} machines that run workers disagree. Set them, or stop the \
                 workers whose clocks are wrong"
            ),
            Standstill::TooFewMachines { clocks } => format!(
                "too few of the cluster's {machines} machines are running with clocks that agree. Those \
                 show {}. Start the other machines or set their clocks, or run `confirm-time` if that \
                 time is right",
                Date(clocks)
            ),
            Standstill::ClocksFarAhead { clocks } => format!(
                "the clocks show {}, which is over seven days later. If that is right, run \
                 `confirm-time`. Otherwise set the clocks",
                Date(clocks)
            ),
            Standstill::ClocksBehind { clocks } => format!(
                "it never goes back, and the clocks show {}. If they are wrong, set them. Otherwise wait \
                 until they have caught up, or run `confirm-time --ahead` to let it run on ahead of them",
                Date(clocks)
            ),
        };
        Some(format!(
            "The cluster's time stands still at {}, because {cause}. Until then timers wait, and calls \
             that read the time or set a timer get `retry`.",
            Date(time)
        ))
    }
}

/// Shows a time as in `2027-01-08T09:00:00Z`.
pub struct Date(pub u64);

impl fmt::Display for Date {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const END_OF_9999: Duration = Duration::from_secs(253_402_300_799);
        let time = SystemTime::UNIX_EPOCH + Duration::from_micros(self.0).min(END_OF_9999);
        humantime::format_rfc3339_seconds(time).fmt(f)
    }
}
