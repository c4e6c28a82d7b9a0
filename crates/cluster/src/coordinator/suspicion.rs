//! When a failed check has lasted long enough for an eviction.
//!
//! A member's *suspicion* is the time for which it has failed a check, divided by that check's timeout.
//! At 1 it is evicted. Those at ½ for the same fault go with it, since they probably share a machine.
//!
//! ```text
//! timeout = max(the check's base, 3 × noise) × its factor ^ alarms, up to its maximum
//! ```
//!
//! - *Noise* is the longest recent silence that ended by itself, as in the accrual detector of
//!   Hayashibara and others (2004). So a quiet cluster evicts a frozen worker after 70 ms, and one whose
//!   machines have lately stalled for 100 ms waits for 300.
//! - An *alarm* is a suspicion that reached ½ without backoff and then ended, by an eviction or by itself.
//!   On a starved machine one worker after another fails some check, and no eviction helps. A member's own
//!   alarms do not count for it, or one whose fault flickers would never go. All are forgotten once cuts
//!   have flowed for a while with no suspect.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::Fault;
use super::checks::{self, FailedCheck, Since};
use super::roll::Standing;
use crate::Member;
use crate::tuning::{Backoff, TUNING};

/// Twice as many as take every timeout to its maximum, since some may be a member's own.
const MAX_ALARMS: usize = 8;

/// Workers are known by their incarnations.
#[derive(Debug, Default)]
pub(super) struct Suspicions {
    since: BTreeMap<(u64, Fault), Duration>,
    /// Those at ½ or more, without backoff.
    suspects: BTreeSet<(u64, Fault)>,
    /// For each alarm, the workers that stopped being suspects together. The newest is first.
    alarms: VecDeque<BTreeSet<u64>>,
    /// For how long cuts have flowed with no suspect.
    calm: Duration,
    last_cut: Duration,
    /// When each silence began that may yet end by itself. It outlives an eviction.
    silences: BTreeMap<u64, Duration>,
    /// As of `examined`.
    pub(super) noise: Duration,
    examined: Duration,
    /// How many silences have ended by themselves.
    stalls: u32,
}

impl Suspicions {
    /// A new coordinator has yet to see that the machines are quiet.
    pub(super) fn new() -> Self {
        Self { noise: TUNING.silent.max / 2, ..Self::default() }
    }

    /// Returns the members to evict.
    pub(super) fn examine<'a>(
        &mut self,
        now: Duration,
        standing: &Standing<'a>,
    ) -> Vec<(&'a Member, Fault)> {
        let failed = checks::run(now, self.last_cut, standing);
        let before = std::mem::take(&mut self.since);
        for FailedCheck { member, fault, since } in &failed {
            let key = (member.incarnation, *fault);
            let since = match *since {
                Since::Measured(since) => since,
                Since::NotBefore(limit) => limit.max(*before.get(&key).unwrap_or(&now)),
            };
            self.since.insert(key, since);
        }
        self.measure_noise(now, standing);
        self.count_alarms(now);

        let level = |check: &FailedCheck| {
            let worker = check.member.incarnation;
            let of_others = self.alarms.iter().filter(|alarm| !alarm.contains(&worker));
            self.level(now, (worker, check.fault), of_others.count())
        };
        let due =
            BTreeSet::from_iter(failed.iter().filter(|it| level(it) >= 1.0).map(|it| it.fault));
        let evicted = failed.iter().filter(|it| due.contains(&it.fault) && level(it) >= 0.5);
        let mut evicted = Vec::from_iter(evicted.map(|it| (it.member, it.fault)));
        evicted.sort_unstable();
        evicted.dedup_by_key(|(member, _)| *member);
        evicted
    }

    pub(super) fn cut(&mut self, now: Duration) {
        self.calm += TUNING.fresh.min(now - std::mem::replace(&mut self.last_cut, now));
        if self.calm >= TUNING.calm {
            self.alarms.clear();
        }
    }

    /// A worker, or this coordinator, stood still for so long and then went on.
    pub(super) fn note_stall(&mut self, stall: Duration) {
        // No timeout would have waited for a longer one, so that was a real fault.
        if stall < TUNING.silent.max {
            self.noise = self.noise.max(stall);
        }
    }

    pub(super) fn is_anyone_silent(&self) -> bool {
        !self.silences.is_empty()
    }

    /// Whether a member may be about to be evicted as unreachable.
    pub(super) fn doubts_a_link(&self) -> bool {
        self.suspects.iter().any(|(_, fault)| *fault <= Fault::CutFromPeers)
    }

    fn level(&self, now: Duration, key: (u64, Fault), alarms: usize) -> f32 {
        let fixed = |timeout| Backoff { base: timeout, factor: 1, max: timeout };
        let backoff = match key.1 {
            Fault::Dead => return 1.0,
            Fault::Silent => TUNING.silent,
            Fault::CutFromPeers => fixed(TUNING.broken_link),
            Fault::Slow => TUNING.slow,
            Fault::Starved => TUNING.starved,
            Fault::CutFromLog | Fault::CutFromStore => TUNING.service,
            Fault::CutFromInput => TUNING.input,
            Fault::ManyCutFromStore | Fault::StuckLoading => fixed(TUNING.stuck),
        };
        let timeout =
            Backoff { base: backoff.base.max(TUNING.noise_factor * self.noise), ..backoff }
                .after(alarms);
        now.saturating_sub(self.since[&key]).div_duration_f32(timeout)
    }

    fn measure_noise(&mut self, now: Duration, standing: &Standing<'_>) {
        // Processes that are starting stall each other, so a young coordinator forgets sooner, unless
        // stalls keep coming.
        let memory = (now / 2 + TUNING.window * self.stalls).clamp(TUNING.window, TUNING.memory);
        let elapsed = now - std::mem::replace(&mut self.examined, now);
        self.noise = self.noise.mul_f64(memory.div_duration_f64(memory + elapsed));

        for (worker, since) in std::mem::take(&mut self.silences) {
            let is_member = standing.members.iter().any(|member| member.incarnation == worker);
            let is_cleared = is_member && !self.since.contains_key(&(worker, Fault::Silent));
            if standing.was_heard_after(worker, since) {
                self.note_stall(now - since);
                self.stalls += u32::from(now - since >= TUNING.stall);
            } else if !is_cleared && now - since < TUNING.silent.max {
                self.silences.insert(worker, since);
            }
        }
        let silent = self.since.iter().filter(|((_, fault), _)| *fault == Fault::Silent);
        self.silences.extend(silent.map(|((worker, _), since)| (*worker, *since)));
    }

    fn count_alarms(&mut self, now: Duration) {
        let suspects = self.since.keys().copied().filter(|key| self.level(now, *key, 0) >= 0.5);
        let suspects = BTreeSet::from_iter(suspects);
        // A death is certain, so it is no sign of a starved machine.
        let workers = |suspects: &BTreeSet<(u64, Fault)>| {
            BTreeSet::from_iter(suspects.iter().filter(|it| it.1 != Fault::Dead).map(|it| it.0))
        };
        let ended = &workers(&self.suspects) - &workers(&suspects);
        if !ended.is_empty() {
            self.alarms.push_front(ended);
            self.alarms.truncate(MAX_ALARMS);
        }
        if !workers(&suspects).is_empty() {
            self.calm = Duration::ZERO;
        }
        self.suspects = suspects;
    }
}
