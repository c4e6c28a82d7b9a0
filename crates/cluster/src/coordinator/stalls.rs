//! Finds whom the others wait for, when cuts, a checkpoint or a recovery stop advancing.
//!
//! The `checks` find the faults that a probe can show, and find them quickly. This finds all the
//! others, whatever their cause. Every member reports its [`Wait`]. Most members of a stalled
//! cluster wait for a peer that is behind, and are not to blame. The chain of such waits ends at a
//! member
//!
//! - whose engine has stopped taking events, and is not running the application's functions;
//! - that waits for frames which have been sent. Then one end of that link must go;
//! - that waits for the log, or for the store, although that works for others;
//! - that has much less memory than the others, and too little for its partitions; or
//! - that cannot be heard, and so cannot say what it waits for.
//!
//! Long work is not a stall. A member that is loading, receiving a large frame or running functions
//! is making progress. Nor is an outage: a member is blamed only while another process shows that
//! the same thing can be done. For the log, that is the coordinator, which appends a record and
//! reads it back. For the store, it is another member with its [`StoreTest`].
//!
//! An upload shows no progress. So a worker whose large writes hang looks like one that has the
//! largest part of a checkpoint while the store is slow for all, and both pass that small test. To
//! tell them apart, members that have saved their parts are asked to write an object of the same size.
//!
//! Time counts from the last progress. Neither a new view nor a backoff lengthens it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Fault;
use super::heartbeats::{ClusterHealth, Entry};
use crate::tuning::TUNING;
use crate::{Activity, CheckpointPart, EngineState, Heartbeat, StoreTest, ViewNumber, Wait};

/// The members to blame, by index, each with the earliest time from which that may count.
type Blamed = Vec<(usize, Fault, Duration)>;

/// The members that have been heard lately, by index.
type Heard<'a> = BTreeMap<usize, &'a Entry>;

#[derive(Debug, Default)]
pub(super) struct Stalls {
    /// The end of the control log, and when its last record was read, accepted or not.
    log_end: u64,
    last_record: Duration,
    pub(super) last_cut: Duration,
    /// Whether a member waits for the log, and no new record shows whether the log works.
    pub(super) doubts_log: bool,
    /// By incarnation and view, when a worker was last at an end of a stuck link.
    link_ends: BTreeMap<(u64, ViewNumber), Duration>,
    /// By incarnation, the members that are asked for a large test of the store, and its size.
    pub(super) large_tests: BTreeMap<u64, u64>,
}

impl Stalls {
    pub(super) fn record(&mut self, now: Duration, offset: u64) {
        (self.log_end, self.last_record) = (offset + 1, now);
    }

    /// Returns since when each member, by its incarnation, has held up the others.
    pub(super) fn examine(
        &mut self,
        now: Duration,
        health: &ClusterHealth<'_>,
        before: &BTreeMap<(u64, Fault), Duration>,
    ) -> BTreeMap<(u64, Fault), Duration> {
        let members = health.members.iter().enumerate();
        let heard = Heard::from_iter(members.filter_map(|(i, it)| Some((i, health.lately(it)?))));
        let blamed = [
            engines(health, &heard),
            self.links(now, health, &heard),
            self.log(now, health, &heard),
            store(health, &heard),
            too_small(&heard),
            unreachable(health, &heard),
            self.unheard(health, &heard),
        ];
        let timed = blamed.into_iter().flatten().map(|(index, fault, not_before)| {
            let key = (health.members[index].incarnation, fault);
            (key, not_before.max(*before.get(&key).unwrap_or(&now)))
        });
        let mut timed = BTreeMap::from_iter(timed);
        timed.extend(self.saves(now, health, &heard, before));
        timed
    }

    /// Since when each member has held up the checkpoint. That time stops growing at `slow_save` for as
    /// long as a slow store may explain it.
    fn saves(
        &mut self,
        now: Duration,
        health: &ClusterHealth<'_>,
        heard: &Heard<'_>,
        before: &BTreeMap<(u64, Fault), Duration>,
    ) -> BTreeMap<(u64, Fault), Duration> {
        let in_view = heard.values().filter(|it| it.heartbeat.condition.view == health.number);
        let parts = in_view.filter_map(|it| Some((it.heartbeat.condition.checkpoint?, *it)));
        let parts = Vec::from_iter(parts);
        let expected = expected_save_time(&parts).min(TUNING.detection.slow_store);
        let (mut timed, mut in_doubt) = (BTreeMap::new(), None);
        for (index, allowance) in unsaved(health, heard) {
            let key = (health.members[index].incarnation, Fault::StuckSaving);
            let mut since = (now + allowance).min(*before.get(&key).unwrap_or(&Duration::MAX));
            if now >= since + TUNING.detection.slow_save
                && let Some(entry) = heard.get(&index)
                && entry.has_passed_store_test()
                && entry.save_time() < expected
            {
                since = now - TUNING.detection.slow_save;
                in_doubt = in_doubt.max(entry.heartbeat.condition.checkpoint.map(|it| it.bytes));
            }
            timed.insert(key, since);
        }
        self.large_tests =
            testers(&parts).into_iter().filter_map(|it| Some((it, in_doubt?))).collect();
        timed
    }

    /// The members to evict so that no link is stuck. The one with the most such links goes first.
    /// Of equals, it is the one that had such links in more of the earlier views.
    fn links(&mut self, now: Duration, health: &ClusterHealth<'_>, heard: &Heard<'_>) -> Blamed {
        self.link_ends.retain(|_, at| now - *at < TUNING.detection.memory);
        // A busy engine neither sends nor forwards, and a large frame delays all that follows it.
        let is_still = |it: &Entry| {
            it.is_responsive_in(health.number) && now - it.advanced >= TUNING.detection.standstill
        };
        if heard.len() < health.members.len() || !heard.values().all(|it| is_still(it)) {
            return Blamed::new();
        }
        let is_recording = |index: usize| {
            heard
                .get(&index)
                .is_some_and(|it| matches!(it.heartbeat.condition.wait, Wait::Output { .. }))
        };
        let mut links = BTreeSet::new();
        for (&waiter, entry) in heard.iter().filter(|(_, it)| it.has_long_waited(now)) {
            let peers = match entry.heartbeat.condition.wait {
                Wait::Frames { at, from } => Vec::from_iter(from.into_iter().filter(|peer| {
                    // An idle peer would have begun the step, had it received a frame.
                    let peer = heard.get(&usize::from(*peer)).map(|it| it.heartbeat.condition);
                    peer.is_some_and(|it| it.sent >= Some(at) || it.wait == Wait::Nothing)
                })),
                Wait::Report { from, .. } if !is_recording(from.into()) => vec![from],
                _ => continue,
            };
            let peers = peers.into_iter().map(usize::from).filter(|it| heard.contains_key(it));
            links.extend(peers.map(|peer| [waiter.min(peer), waiter.max(peer)]));
        }
        let incarnation = |index: usize| health.members[index].incarnation;
        let ends = links.iter().flatten();
        self.link_ends.extend(ends.map(|end| ((incarnation(*end), health.number), now)));

        let mut blamed = Blamed::new();
        while let Some(worst) = links.iter().flatten().copied().max_by_key(|end| {
            let earlier = (incarnation(*end), 0)..(incarnation(*end), health.number);
            let own = links.iter().filter(|link| link.contains(end));
            (own.count(), self.link_ends.range(earlier).count(), *end)
        }) {
            links.retain(|link| !link.contains(&worst));
            blamed.push((worst, Fault::StuckLink, Duration::ZERO));
        }
        blamed
    }

    /// The members that do not get records that the log has, or cannot append where others can.
    fn log(&mut self, now: Duration, health: &ClusterHealth<'_>, heard: &Heard<'_>) -> Blamed {
        let (quiet, timeout) = (now - self.last_record, TUNING.detection.log_test_timeout);
        let mut blamed = Blamed::new();
        self.doubts_log = false;
        for (&index, entry) in heard.iter().filter(|(_, it)| it.is_responsive_in(health.number)) {
            let (condition, reaches_log) =
                (entry.heartbeat.condition, entry.heartbeat.self_check.reaches_log);
            let waits = matches!(
                condition.wait,
                Wait::Append(_) | Wait::Input { .. } | Wait::Output { .. }
            ) && reaches_log
                && entry.has_long_waited(now);
            self.doubts_log |= waits && quiet >= timeout / 2;
            let is_behind = condition.read.is_some_and(|read| read < self.log_end)
                && now - entry.read_at >= TUNING.detection.standstill;
            if reaches_log && (is_behind || (waits && quiet < timeout)) {
                blamed.push((index, Fault::StuckOnLog, Duration::ZERO));
            }
        }
        blamed
    }

    /// A member that no coordinator hears cannot report that it needs a new view, or has lost the
    /// log. So it is blamed if there are no cuts, unless the others' recovery explains that. Cuts
    /// can also go on without the calls in its shards, if its hub relays them. It tells its peers then.
    fn unheard(&self, health: &ClusterHealth<'_>, heard: &Heard<'_>) -> Blamed {
        let beats = || heard.values().map(|entry| &entry.heartbeat);
        // The steps of a redo belong to epoch 0, and wait for no load.
        let holds_up_redo = beats().any(|it| {
            matches!(it.condition.wait, Wait::Frames { at, from }
                if at.0.epoch == 0 && from.iter().any(|it| !heard.contains_key(&usize::from(*it))))
        });
        if health.heard.is_empty()
            || (health.any_is(Activity::Loading) && !holds_up_redo)
            || !beats().all(|it| it.self_check.reaches_log)
        {
            return Blamed::new();
        }
        let is_cut_off = beats().any(|it| it.condition.is_anyone_cut_off);
        let last_cut = if is_cut_off { Duration::ZERO } else { self.last_cut };
        let progressed = heard.values().map(|it| it.replayed).fold(last_cut, Duration::max);
        let unheard = (0..health.members.len()).filter(|index| !heard.contains_key(index));
        unheard.map(|index| (index, Fault::Unheard, progressed)).collect()
    }
}

/// The members whose engines have stopped, while another's has not. A spare would only repeat a
/// long computation, so it counts only against an engine that is blocked.
fn engines(health: &ClusterHealth<'_>, heard: &Heard<'_>) -> Blamed {
    let state = |entry: &Entry| entry.heartbeat.self_check.engine;
    let is_awaited = heard.values().any(|it| state(it) == EngineState::Responsive);
    let is_replaceable = heard.values().any(|it| state(it) < EngineState::Blocked)
        || health.spares_of(health.version).next().is_some();
    let mut blamed = Blamed::new();
    for (&index, entry) in heard {
        if state(entry) == EngineState::Blocked && is_replaceable {
            blamed.push((index, Fault::BlockedEngine, Duration::ZERO));
        }
        if state(entry) >= EngineState::Computing && is_awaited {
            blamed.push((index, Fault::EndlessStep, entry.advanced));
        }
    }
    blamed
}

/// The members whose recovery waits for a store that works for another member.
fn store(health: &ClusterHealth<'_>, heard: &Heard<'_>) -> Blamed {
    let waits = |entry: &Entry| entry.heartbeat.condition.wait == Wait::Store;
    let reaches = |entry: &Entry| entry.heartbeat.self_check.reaches_store;
    // The others without the store go too, or they would be given partitions that they cannot load.
    let holds_up_recovery = heard.values().any(|it| waits(it) && !reaches(it))
        && (heard.values().any(|it| it.has_passed_store_test()) || !health.spares.is_empty());
    let works = heard.values().any(|it| !waits(it) && it.has_passed_store_test());
    let mut blamed = Blamed::new();
    for (&index, entry) in heard {
        if holds_up_recovery && !reaches(entry) {
            blamed.push((index, Fault::RecoveryWithoutStore, entry.advanced));
        }
        if works && waits(entry) && entry.is_responsive_in(health.number) {
            blamed.push((index, Fault::StuckOnStore, entry.advanced));
            // Long work does not explain that a small write does not get through either.
            if matches!(entry.heartbeat.self_check.store_test, StoreTest::Open | StoreTest::Failed)
            {
                blamed.push((index, Fault::RecoveryWithoutStore, entry.advanced));
            }
        }
    }
    blamed
}

/// All members, if nobody can connect to any of them. Their cuts go on, but no reply leaves, and no
/// spare can join in the usual way.
fn unreachable(health: &ClusterHealth<'_>, heard: &Heard<'_>) -> Blamed {
    let reaches_none = |spare: &Heartbeat| {
        let mut reports = health.members.iter().filter_map(|it| spare.report_on(it)).peekable();
        reports.peek().is_some()
            && reports.all(|it| it.refused || it.silence >= TUNING.detection.broken_link)
    };
    let is_cut_off = heard.len() == health.members.len()
        && heard.values().all(|it| it.heartbeat.self_check.lacks_gateway)
        && health.spares.iter().any(|it| it.member.version == health.version && reaches_none(it));
    let members = heard.keys().filter(|_| is_cut_off);
    members.map(|index| (*index, Fault::Unreachable, Duration::ZERO)).collect()
}

/// The members that cannot hold their partitions, while the others can and have twice the memory.
fn too_small(heard: &Heard<'_>) -> Blamed {
    let conditions = heard.iter().map(|(index, entry)| (*index, entry.heartbeat.condition));
    let (full, others): (Vec<_>, Vec<_>) =
        conditions.partition(|(_, it)| it.activity == Activity::OutOfMemory);
    let least = others.iter().map(|(_, it)| it.state_bytes).min().unwrap_or(0);
    let small = full.iter().filter(|(_, it)| it.state_bytes < least.div_ceil(2));
    small.map(|(index, _)| (*index, Fault::TooSmall, Duration::ZERO)).collect()
}

/// The members that a checkpoint waits for, while another can write to the store. One that can write
/// too is blamed only once such a member has saved its part. Each comes with the extra time that the
/// size of its part allows.
fn unsaved(health: &ClusterHealth<'_>, heard: &Heard<'_>) -> Vec<(usize, Duration)> {
    let part = |entry: &Entry| {
        let condition = entry.heartbeat.condition;
        condition.checkpoint.filter(|_| condition.view == health.number)
    };
    let writers = heard.values().filter(|it| it.has_passed_store_test()).filter_map(|it| part(it));
    let Some(best) = writers.max_by_key(|it| (it.epoch, it.is_saved, it.bytes)) else {
        return Vec::new();
    };
    let late = (0..health.members.len()).filter_map(|index| {
        let Some(entry) = heard.get(&index) else { return Some((index, best.bytes)) };
        // An engine in a long step has not heard that its part was saved.
        let own = part(entry).filter(|_| entry.is_responsive_in(health.number))?;
        let bytes = match entry.heartbeat.self_check.store_test {
            _ if own.is_saved || own.epoch != best.epoch => return None,
            StoreTest::Failed => 0,
            StoreTest::Passed if !best.is_saved => return None,
            _ => own.bytes,
        };
        Some((index, bytes))
    });
    late.map(|(index, bytes)| (index, TUNING.detection.save_allowance(bytes))).collect()
}

/// How long a checkpoint would take if its unsaved parts followed the saved ones, one after another. The
/// largest saved part shows the store's rate, and is taken to have been as slow as any. A large test that
/// has passed shows that there is nothing to wait for.
fn expected_save_time(parts: &[(CheckpointPart, &Entry)]) -> Duration {
    if parts.iter().any(|(_, it)| it.heartbeat.self_check.large_test == StoreTest::Passed) {
        return Duration::ZERO;
    }
    let saved = || parts.iter().filter(|(part, _)| part.is_saved);
    let Some(largest) = saved().map(|(part, _)| part.bytes).max() else { return Duration::MAX };
    let slowest = saved().map(|(_, it)| it.save_time()).max().unwrap_or_default();
    let unsaved =
        parts.iter().filter(|(part, _)| !part.is_saved).map(|(part, _)| part.bytes as f64);
    let seconds = slowest.as_secs_f64() * (1.0 + unsaved.sum::<f64>() / largest.max(1) as f64);
    Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)
}

/// The incarnations of the members to ask for a large test. One tries first, since tests make a slow store
/// slower. If it fails, it may have the same fault, and so may any other. So they all try at once.
fn testers(parts: &[(CheckpointPart, &Entry)]) -> Vec<u64> {
    let with = |test| parts.iter().filter(move |it| it.1.heartbeat.self_check.large_test == test);
    let ready = with(StoreTest::NotNeeded)
        .filter(|(part, it)| part.is_saved && it.has_passed_store_test())
        .map(|(part, it)| (part.bytes, it.heartbeat.member.incarnation));
    if with(StoreTest::Failed).next().is_some() {
        return ready.map(|(_, tester)| tester).collect();
    }
    let first = ready.max().filter(|_| with(StoreTest::Open).next().is_none());
    Vec::from_iter(first.map(|(_, tester)| tester))
}
