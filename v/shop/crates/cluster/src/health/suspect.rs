//! What the [quarantine](super::quarantine) knows of one request.

use std::time::Duration;

use epochwright_engine::{Epoch, FunctionId};
use serde::{Deserialize, Serialize};

use crate::control::encoding::is_default;
use crate::tuning::TUNING;
use crate::{SuspectState, ViewNumber};

/// A request that was running when a worker failed, by a crash report or by a screened batch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Suspect {
    /// The worker and view of the last crash report. Each view gives one, so repeats have no effect.
    #[serde(rename = "_0", skip_serializing_if = "is_default")]
    pub(super) reporter: String,
    #[serde(rename = "_1", skip_serializing_if = "is_default")]
    pub(super) view: ViewNumber,
    #[serde(rename = "_2", skip_serializing_if = "is_default")]
    pub(super) function: Option<FunctionId>,
    #[serde(rename = "_3", skip_serializing_if = "is_default")]
    pub(super) ending: Ending,
    /// The kills since its first crash report.
    #[serde(rename = "_4", skip_serializing_if = "is_default")]
    pub(super) further_kills: u8,
    #[serde(rename = "_5", skip_serializing_if = "is_default")]
    pub(super) is_confirmed: bool,
    /// The last epoch in which its crash reports count, or 0 if it has none.
    #[serde(rename = "_6", skip_serializing_if = "is_default")]
    pub(super) expires: Epoch,
    /// How many screened batches have failed with it, and how many of those with it alone.
    #[serde(rename = "_7", skip_serializing_if = "is_default")]
    pub(crate) failed_batches: u8,
    #[serde(rename = "_8", skip_serializing_if = "is_default")]
    pub(crate) failed_alone: u8,
    /// How many such requests one screened batch may hold.
    #[serde(rename = "_9", skip_serializing_if = "is_default")]
    pub(crate) group: usize,
    /// The view in which the last of those failed, or 0 if that has been explained since.
    #[serde(rename = "_10", skip_serializing_if = "is_default")]
    pub(crate) batch_view: ViewNumber,
    /// The cluster's time at the first cut after its last failure, so that its hold excludes the recovery.
    #[serde(rename = "_11", skip_serializing_if = "is_default")]
    pub(super) since: Option<u64>,
}

/// How a suspect last ended a worker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Ending {
    #[default]
    Stopped,
    Killed,
    /// See [`CoolDown::safe_reach`](epochwright_engine::CoolDown).
    StoppedAt(u32),
}

impl Suspect {
    pub(super) fn is_reported(&self) -> bool {
        self.expires > 0
    }

    pub(super) fn safe_reach(&self) -> Option<u32> {
        if let Ending::StoppedAt(reach) = self.ending { Some(reach) } else { None }
    }

    /// One kill is most likely from outside, and an isolated retry can be much slower than a usual run.
    pub(super) fn needs_decision(&self) -> bool {
        self.is_reported() && (self.ending != Ending::Killed || self.further_kills > 0)
    }

    pub(super) fn state(&self) -> Option<SuspectState> {
        match self.needs_decision() {
            _ if self.is_confirmed => Some(SuspectState::SetAside),
            true if self.hold().is_zero() => Some(SuspectState::Isolated),
            is_named => (is_named || self.failed_alone > 0).then_some(SuspectState::Quarantined),
        }
    }

    /// For how long it gets `retry` after its last failure.
    pub(crate) fn hold(&self) -> Duration {
        let kills = self.further_kills.checked_sub(TUNING.quarantine.kills_to_hold);
        // A request that fails alone has come through several groups, so its hold skips a step.
        let alone = self.failed_alone.saturating_add(self.failed_alone.min(1));
        let batches = (self.failed_batches > 0).then_some(alone);
        kills.filter(|_| !self.is_confirmed).max(batches).map_or(Duration::ZERO, |doublings| {
            (TUNING.quarantine.min_hold * (1 << doublings.min(16))).min(TUNING.quarantine.max_hold)
        })
    }

    pub(super) fn age(&self, now: u64) -> Duration {
        Duration::from_micros(self.since.map_or(0, |since| now.saturating_sub(since)))
    }

    /// It was in a screened batch of `size` requests that `view` left open.
    pub(super) fn fail_in_batch(&mut self, view: ViewNumber, size: usize) {
        self.failed_alone = self.failed_alone.saturating_add((self.group == 1).into());
        let size = if self.failed_batches == 0 { size } else { size.min(self.group) };
        let least = TUNING.quarantine.min_groups.get(usize::from(self.failed_batches));
        self.group = size.div_ceil(TUNING.quarantine.group_split).max(*least.unwrap_or(&1));
        self.failed_batches = self.failed_batches.saturating_add(1);
        (self.batch_view, self.since) = (view, None);
    }

    /// Undoes one split, since its screened batch was closed. Each further failure lowers the limit
    /// on that, so a batch that kills only as a whole soon stays split up.
    pub(super) fn pass(&mut self) {
        let (max_group, split) = (TUNING.quarantine.max_group, TUNING.quarantine.group_split);
        let limit = max_group / split.saturating_pow(self.failed_batches.saturating_sub(1).into());
        self.group = (self.group * split).min(limit).max(self.group);
    }

    /// Takes back its last failed batch. Only earlier failures alone still count against it.
    pub(super) fn take_back(&mut self) {
        self.failed_alone = self.failed_alone.saturating_sub(1);
        (self.failed_batches, self.batch_view) = (self.failed_batches.saturating_sub(1), 0);
        if self.failed_alone == 0 {
            self.forget_batches();
        }
    }

    pub(super) fn forget_batches(&mut self) {
        (self.failed_batches, self.failed_alone, self.group, self.batch_view) = (0, 0, 0, 0);
    }
}

#[test]
fn a_group_grows_when_it_passes_but_stays_split_if_the_whole_kills_again() {
    let mut suspect = Suspect::default();
    let groups = [true, false, true, false, false, false].map(|fails| {
        if fails {
            suspect.fail_in_batch(1, 1000)
        } else {
            suspect.pass()
        }
        suspect.group
    });
    assert_eq!(groups, [125, 1000, 125, 512, 512, 512]);
}
