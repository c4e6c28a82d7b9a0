//! Finds whom the others wait for, when cuts, a checkpoint or a recovery stop advancing.
//!
//! This finds the faults that `probes` cannot show, whatever their
//! cause. Every member reports its [`Wait`]. Most members of a stalled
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
//! is making progress. No probe appends to the log, so a member whose append hangs is suspected only
//! while the coordinator can append a record and read it back.
//!
//! Time counts from the last progress. Neither a new view nor a backoff lengthens it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::symptom::{Cause, Evidence, Fault, Finding};
use crate::coordinator::heartbeats::{ClusterHealth, Entry};
use crate::tuning::TUNING;
use crate::{Activity, EngineState, Heartbeat, StoreTest, ViewNumber, Wait};

/// The members to blame, by index, each with the earliest time from which that may count.
type Blamed = Vec<(usize, Fault, Evidence, Duration)>;

/// The members that have been heard lately, by index.
type Heard<'a> = BTreeMap<usize, &'a Entry>;

#[derive(Debug, Default)]
pub(crate) struct Waits {
    /// The end of the control log, and when its last record was read, accepted or not.
    log_end: u64,
    last_record: Duration,
    pub(super) last_cut: Duration,
    /// Whether a member waits for the log, and no new record shows whether the log works.
    pub(crate) doubts_log: bool,
    /// By incarnation and view, when a worker was last at an end of a stuck link.
    link_ends: BTreeMap<(u64, ViewNumber), Duration>,
}

impl Waits {
    pub(crate) fn record(&mut self, now: Duration, offset: u64) {
        (self.log_end, self.last_record) = (offset + 1, now);
    }

    pub(super) fn examine<'a>(
        &mut self,
        now: Duration,
        health: &ClusterHealth<'a>,
    ) -> Vec<Finding<'a>> {
        let members = health.members.iter().enumerate();
        let heard = Heard::from_iter(members.filter_map(|(i, it)| Some((i, health.lately(it)?))));
        let blamed = [
            engines(&heard),
            self.links(now, health, &heard),
            self.log(now, health, &heard),
            store(health, &heard),
            too_small(&heard),
            unreachable(health, &heard),
            self.unheard(health, &heard),
        ];
        let found = blamed.into_iter().flatten().map(|(index, fault, evidence, progressed)| {
            Finding::new(&health.members[index], fault, evidence).not_before(progressed)
        });
        found.collect()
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
        let (mut links, place_of) = (BTreeSet::new(), |index| health.place_of(index));
        for (&waiter, entry) in heard.iter().filter(|(_, it)| it.has_long_waited(now)) {
            let peers = match entry.heartbeat.condition.wait {
                Wait::Frames { at, from } => {
                    Vec::from_iter(from.into_iter().filter_map(place_of).filter(|peer| {
                        // An idle peer would have begun the step, had it received a frame.
                        let peer = heard.get(peer).map(|it| it.heartbeat.condition);
                        peer.is_some_and(|it| it.sent >= Some(at) || it.wait == Wait::Nothing)
                    }))
                }
                Wait::Report { from, .. } => {
                    Vec::from_iter(place_of(from).filter(|it| !is_recording(*it)))
                }
                _ => continue,
            };
            let peers = peers.into_iter().filter(|it| heard.contains_key(it));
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
            blamed.push((worst, Fault::Blocking(Cause::Network), Evidence::Wait, Duration::ZERO));
        }
        blamed
    }

    /// The members that do not get records that the log has, or cannot append where others can.
    fn log(&mut self, now: Duration, health: &ClusterHealth<'_>, heard: &Heard<'_>) -> Blamed {
        let (quiet, timeout) = (now - self.last_record, 2 * TUNING.detection.overdue);
        let mut blamed = Blamed::new();
        self.doubts_log = false;
        for (&index, entry) in heard.iter().filter(|(_, it)| it.is_responsive_in(health.number)) {
            let (condition, reaches_log) =
                (entry.heartbeat.condition, entry.heartbeat.self_check.reaches_log);
            let waits = matches!(
                condition.wait,
                Wait::Append(_)
                    | Wait::Screening(_)
                    | Wait::Attachment(_)
                    | Wait::Input { .. }
                    | Wait::Output { .. }
            ) && reaches_log
                && entry.has_long_waited(now);
            self.doubts_log |= waits && quiet >= timeout / 2;
            let is_behind = condition.read.is_some_and(|read| read < self.log_end)
                && now - entry.read_at >= TUNING.detection.standstill;
            if reaches_log && (is_behind || (waits && quiet < timeout)) {
                blamed.push((index, Fault::LOG, Evidence::Wait, Duration::ZERO));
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
                if at.0.epoch == 0 && from.iter().any(|it| health.place_of(*it).is_none_or(|it| !heard.contains_key(&it))))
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
        unheard.map(|index| (index, Fault::Silent, Evidence::Wait, progressed)).collect()
    }
}

/// The members whose engines have stopped. One that computes counts only while another waits.
fn engines(heard: &Heard<'_>) -> Blamed {
    let state = |entry: &Entry| entry.heartbeat.self_check.engine;
    let is_awaited = heard.values().any(|it| state(it) == EngineState::Responsive);
    let mut blamed = Blamed::new();
    for (&index, entry) in heard {
        if state(entry) == EngineState::Blocked {
            blamed.push((index, Fault::ENGINE, Evidence::Wait, Duration::ZERO));
        }
        if state(entry) >= EngineState::Computing && is_awaited {
            blamed.push((index, Fault::ENGINE, Evidence::LongWork, entry.advanced));
        }
    }
    blamed
}

/// The members whose recovery waits for the store.
fn store(health: &ClusterHealth<'_>, heard: &Heard<'_>) -> Blamed {
    let waits = |entry: &Entry| entry.heartbeat.condition.wait == Wait::Store;
    let reaches = |entry: &Entry| entry.heartbeat.self_check.reaches_store;
    // The others without the store go too, or they would be given partitions that they cannot load.
    let holds_up_recovery = heard.values().any(|it| waits(it) && !reaches(it));
    let works = heard.values().any(|it| !waits(it) && it.has_passed_store_test());
    let is_loading = |it: &Heartbeat| it.condition.activity == Activity::Loading;
    let is_awaited = health.any_worker(|it| !is_loading(it));
    let mut blamed = Blamed::new();
    for (&index, entry) in heard {
        if is_awaited && is_loading(&entry.heartbeat) {
            let progressed = health.progressed(&entry.heartbeat.member);
            blamed.push((index, Fault::STORE_READS, Evidence::Load, progressed));
        }
        if holds_up_recovery && !reaches(entry) {
            blamed.push((index, Fault::STORE_READS, Evidence::Wait, entry.advanced));
        }
        if works && waits(entry) && entry.is_responsive_in(health.number) {
            blamed.push((index, Fault::STORE_READS, Evidence::LongWork, entry.advanced));
            // Long work does not explain that a small write does not get through either.
            if matches!(entry.heartbeat.self_check.store_test, StoreTest::Open | StoreTest::Failed)
            {
                blamed.push((index, Fault::STORE_WRITES, Evidence::Wait, entry.advanced));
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
    members.map(|index| (*index, Fault::Silent, Evidence::Wait, Duration::ZERO)).collect()
}

/// The members that cannot hold their partitions, while the others can and have twice the memory.
fn too_small(heard: &Heard<'_>) -> Blamed {
    let conditions = heard.iter().map(|(index, entry)| (*index, entry.heartbeat.condition));
    let (full, others): (Vec<_>, Vec<_>) =
        conditions.partition(|(_, it)| it.activity == Activity::OutOfMemory);
    let least = others.iter().map(|(_, it)| it.state_bytes).min().unwrap_or(0);
    let small = full.iter().filter(|(_, it)| it.state_bytes < least.div_ceil(2));
    small.map(|(index, _)| (*index, Fault::TooSmall, Evidence::Probe, Duration::ZERO)).collect()
}
