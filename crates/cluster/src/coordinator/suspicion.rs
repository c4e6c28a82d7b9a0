//! Decides when a failed check has lasted long enough for an eviction.
//!
//! A member's *suspicion* is the time for which it has failed a check, divided by that check's
//! timeout. At 1 it is evicted. Members at ½ for the same fault are evicted with it, since they
//! probably share a machine.
//!
//! ```text
//! timeout = max(the check's base, 3 × noise) × its factor ^ alarms, up to its maximum
//! ```
//!
//! - *Noise* is the longest recent silence that ended by itself, as in the accrual detector of
//!   Hayashibara and others (2004). So a quiet cluster evicts a frozen worker after 70 ms, and one
//!   whose machines have recently stalled for 100 ms waits for 300 ms.
//! - An *alarm* is a suspicion that reached ½ without backoff and then ended, by an eviction or by
//!   itself. On an overloaded machine one worker after another is slow or misses a probe, and
//!   evictions do not help. Checks with a factor of 1, such as silence, neither raise alarms nor
//!   back off. Overlapping suspicions make one alarm. All alarms are forgotten once cuts have been
//!   made for a while with no suspect.
//!
//! A stall stops all commits until its timeout, and the next recovery may meet another one. So the
//! timeouts of stalls shrink with the time that earlier ones have taken since the last cut. They are
//! at their shortest for a worker that has just returned from an eviction for the same stall.
//! What may be long work still gets as long as its view had lasted, since an eviction repeats that
//! recovery. Otherwise a slow recovery would lose one healthy worker after another.

use std::collections::BTreeMap;
use std::time::Duration;

use super::heartbeats::ClusterHealth;
use super::stalls::Stalls;
use super::{Fault, checks};
use crate::tuning::{TUNING, timeout};
use crate::{Member, View};

#[derive(Debug)]
struct Alarm {
    workers: Vec<u64>,
    raised: Duration,
    was_eviction: bool,
}

/// Workers are known by their incarnations.
#[derive(Debug, Default)]
pub(super) struct Suspicions {
    /// Since when each check has failed.
    since: BTreeMap<(u64, Fault), Duration>,
    /// The failed checks whose suspicion is at least ½ without backoff.
    suspects: BTreeMap<(u64, Fault), Duration>,
    /// The newest is first.
    alarms: Vec<Alarm>,
    /// For how long cuts have been made with no suspect.
    calm: Duration,
    last_cut: Duration,
    pub(super) blame: Stalls,
    /// For how long the stalls that ended in an eviction have stopped commits, since the last cut.
    stalled_for: Duration,
    view_began: Duration,
    /// The stalls that each worker was evicted for, and when it was last seen outside the view.
    earlier_stalls: BTreeMap<(u64, Fault), Duration>,
    pub(super) store: checks::StoreTrouble,
    /// The start of each silence that may still end by itself. Entries are kept after an eviction.
    silences: BTreeMap<u64, Duration>,
    /// As of `examined`.
    pub(super) noise: Duration,
    examined: Duration,
    /// How many silences have ended by themselves.
    stalls: u32,
}

impl Suspicions {
    /// A new coordinator assumes noise until it has seen that the machines are quiet.
    pub(super) fn new() -> Self {
        Self { noise: TUNING.detection.broken_link / 2, ..Self::default() }
    }

    /// Returns the members to evict.
    pub(super) fn examine<'a>(
        &mut self,
        now: Duration,
        health: &ClusterHealth<'a>,
    ) -> Vec<(&'a Member, Fault)> {
        let stalled = self.blame.examine(now, health, &self.since);
        self.since = checks::run(now, health, &self.since, &mut self.store);
        self.since.extend(stalled);
        self.earlier_stalls.retain(|(worker, _), seen| {
            if health.member(*worker).is_none() && health.was_heard_after(*worker, *seen) {
                *seen = now;
            }
            now - *seen < TUNING.detection.calm
        });
        self.measure_noise(now, health);
        self.raise_alarms(now, health);

        let at = |level| {
            let keys = self.since.keys().copied();
            keys.filter(|key| self.level(now, *key, self.alarms_for(*key)) >= level).collect()
        };
        let (due, mut evicted): (Vec<_>, Vec<_>) = (at(1.0), at(0.5));
        evicted.retain(|(_, fault)| due.iter().any(|(_, other)| other == fault));
        evicted.dedup_by_key(|(worker, _)| *worker);
        evicted.iter().filter_map(|(it, fault)| Some((health.member(*it)?, *fault))).collect()
    }

    /// Takes note of the stalls whose workers this view evicts.
    pub(super) fn view_changed(&mut self, now: Duration, view: &View) {
        let ended = self.suspects.extract_if(.., |(worker, fault), _| {
            fault.stops_commits() && view.members.iter().all(|it| it.incarnation != *worker)
        });
        let mut longest = Duration::ZERO;
        for (key @ (_, fault), since) in ended {
            longest = longest.max(now.saturating_sub(since) + TUNING.detection.standstill);
            if !fault.may_be_long_work() {
                self.earlier_stalls.insert(key, now);
            }
        }
        self.stalled_for += longest;
        self.view_began = now;
    }

    pub(super) fn cut(&mut self, now: Duration) {
        (self.blame.last_cut, self.stalled_for) = (now, Duration::ZERO);
        self.calm += TUNING.detection.fresh.min(now - std::mem::replace(&mut self.last_cut, now));
        if self.calm >= TUNING.detection.calm {
            self.alarms.clear();
        }
    }

    /// Records that a worker, or this coordinator, paused for `stall` and then continued.
    pub(super) fn note_stall(&mut self, stall: Duration) {
        // No timeout would have waited for a longer one, so that was a real fault.
        if stall < TUNING.detection.broken_link {
            self.noise = self.noise.max(stall);
        }
    }

    pub(super) fn is_anyone_silent(&self) -> bool {
        !self.silences.is_empty()
    }

    /// Whether a member may be about to be evicted as unreachable.
    pub(super) fn suspects_a_link(&self) -> bool {
        self.suspects.keys().any(|(_, fault)| *fault <= Fault::LostPeer)
    }

    /// Whether this worker may be about to be evicted for a stall that its own reports show.
    pub(super) fn has_stalled(&self, worker: u64) -> bool {
        self.suspects.keys().any(|(suspect, fault)| *suspect == worker && *fault > Fault::Unheard)
    }

    fn level(&self, now: Duration, key: (u64, Fault), alarms: usize) -> f32 {
        let Some(mut timeout) = timeout(key.1) else { return 1.0 };
        if key.1.stops_commits() {
            let shrunk = timeout.base.mul_f32(self.share_of_timeout(key));
            let recovery = self.since[&key].saturating_sub(self.view_began);
            let least = if key.1.may_be_long_work() { recovery } else { Duration::ZERO };
            timeout.base = least.clamp(shrunk.min(timeout.base), timeout.base);
        }
        timeout.base = timeout.base.max(TUNING.detection.noise_factor * self.noise);
        now.saturating_sub(self.since[&key]).div_duration_f32(timeout.after(alarms))
    }

    fn share_of_timeout(&self, stall: (u64, Fault)) -> f32 {
        let used = self.stalled_for.div_duration_f32(TUNING.detection.stall_budget);
        let left = if self.earlier_stalls.contains_key(&stall) { 0.0 } else { 1.0 - used };
        left.max(TUNING.detection.min_stall_share)
    }

    /// A worker's own alarms are ignored, or a worker with an intermittent fault would never be
    /// evicted.
    fn alarms_for(&self, (worker, fault): (u64, Fault)) -> usize {
        let alarms = self.alarms.iter().filter(|alarm| !alarm.workers.contains(&worker));
        if fault != Fault::LostLog {
            return alarms.count();
        }
        // Commits wait for this check, so it backs off only after two alarms. An eviction that was
        // followed by cuts does not qualify.
        alarms.filter(|it| !it.was_eviction || it.raised > self.last_cut).skip(1).count()
    }

    fn raise_alarms(&mut self, now: Duration, health: &ClusterHealth<'_>) {
        let mut suspects = self.since.clone();
        suspects.retain(|key, _| self.level(now, *key, 0) >= 0.5);
        for ((worker, fault), since) in std::mem::replace(&mut self.suspects, suspects) {
            if timeout(fault).is_none_or(|timeout| timeout.factor == 1) {
                continue;
            }
            self.calm = Duration::ZERO;
            let was_eviction = health.member(worker).is_none();
            match self.alarms.first_mut() {
                _ if self.suspects.contains_key(&(worker, fault)) => {}
                Some(last) if since < last.raised => last.workers.push(worker),
                _ => self
                    .alarms
                    .insert(0, Alarm { workers: vec![worker], raised: now, was_eviction }),
            }
        }
        self.alarms.truncate(TUNING.detection.max_alarms);
    }

    fn measure_noise(&mut self, now: Duration, health: &ClusterHealth<'_>) {
        // Processes that are starting stall each other, so a new coordinator forgets noise sooner,
        // unless stalls continue.
        let memory = (now / 2 + TUNING.detection.min_noise_memory * self.stalls)
            .clamp(TUNING.detection.min_noise_memory, TUNING.detection.memory);
        let elapsed = now - std::mem::replace(&mut self.examined, now);
        self.noise = self.noise.mul_f64(memory.div_duration_f64(memory + elapsed));

        for (worker, since) in std::mem::take(&mut self.silences) {
            let is_cleared = health.member(worker).is_some()
                && !self.since.contains_key(&(worker, Fault::Silent));
            if health.was_heard_after(worker, since) {
                self.note_stall(now - since);
                self.stalls += u32::from(now - since >= TUNING.detection.stall);
            } else if !is_cleared && now - since < TUNING.detection.broken_link {
                self.silences.insert(worker, since);
            }
        }
        let silent = self.since.iter().filter(|((_, fault), _)| *fault == Fault::Silent);
        self.silences.extend(silent.map(|((worker, _), since)| (*worker, *since)));
    }
}
