//! The readers and the watchers of one call.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use epochwright_engine::{Answer, Client, Epoch, SourceId};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_128;

use super::{ReaderId, WatcherId};

/// A watch runs at most this often, however often its sources change.
const MIN_GAP: Duration = Duration::from_millis(100);
/// It also rests for as long as its last run took, up to this. One that read the time runs this often. So
/// a change still arrives within a second.
const MAX_REST: Duration = Duration::from_millis(400);

pub(super) type GroupId = usize;
pub(super) type Readers = SmallVec<[(ReaderId, Asker); 1]>;

/// In whose name a run is made.
#[derive(Clone)]
pub(super) struct Asker {
    /// What goes before the call's arguments.
    pub(super) caller: Bytes,
    pub(super) client: Client,
}

pub(super) struct Group {
    /// Encoded, and without its caller.
    pub(super) call: Bytes,
    /// The private groups into which it is divided, by caller.
    pub(super) private: BTreeMap<Bytes, GroupId>,
    /// If it is a private group: the shared one, and its own caller.
    pub(super) part_of: Option<(GroupId, Bytes)>,
    /// The readers for its next run.
    pub(super) gathered: Readers,
    pub(super) watch: Option<Box<Watch>>,
    /// The run that its next one waits for.
    pub(super) awaited: Option<u64>,
    runs: usize,
    is_ready: bool,
    pub(super) due: Option<Duration>,
}

impl Group {
    pub(super) fn new(call: Bytes) -> Self {
        let (private, part_of, gathered, watch, awaited, runs, is_ready, due) = Default::default();
        Self { call, private, part_of, gathered, watch, awaited, runs, is_ready, due }
    }

    pub(super) fn is_unused(&self) -> bool {
        self.runs == 0
            && self.gathered.is_empty()
            && self.watch.is_none()
            && self.private.is_empty()
    }

    pub(super) fn is_current(&self, watcher: WatcherId) -> bool {
        let is_served = self.watch.as_ref().is_some_and(|it| it.served.contains_key(&watcher));
        is_served && self.runs == 0 && !self.is_ready && self.due.is_none()
    }

    /// Returns whether its readers can now have a run, and could not before.
    pub(super) fn become_ready(&mut self) -> bool {
        self.awaited.is_none()
            && !self.gathered.is_empty()
            && !std::mem::replace(&mut self.is_ready, true)
    }

    pub(super) fn next_run_for_watchers(&self) -> Option<Duration> {
        let watch = self.watch.as_ref().filter(|_| self.awaited.is_none() && !self.is_ready)?;
        let wanted = match () {
            // A second run would only slow the first, unless somebody came too late for that.
            () if self.runs > 0 && !watch.has_latecomer => return None,
            () if !watch.waiting.is_empty() => Duration::ZERO,
            () if watch.changed > watch.epoch => watch.rests_until,
            () if watch.is_polled => watch.answered + MAX_REST,
            () => return None,
        };
        Some(wanted.max(watch.retry_at))
    }

    pub(super) fn begin_run(&mut self, number: u64) -> (Asker, Readers) {
        (self.awaited, self.runs, self.is_ready) = (Some(number), self.runs + 1, false);
        self.watch.iter_mut().for_each(|watch| watch.has_latecomer = false);
        let readers = std::mem::take(&mut self.gathered);
        let asker = readers.first().map(|(_, asker)| asker);
        let asker = asker.or_else(|| self.watch.as_ref()?.take_turn(number));
        (asker.expect("nobody wants this run").clone(), readers)
    }

    pub(super) fn end_run(&mut self, number: u64) {
        self.runs -= 1;
        self.awaited.take_if(|it| *it == number);
    }

    /// Follows a run that got `retry`, or no answer. Watchers are not told of that.
    pub(super) fn back_off(&mut self, now: Duration) {
        self.watch.iter_mut().for_each(|watch| watch.retry_at = now + MAX_REST / 2);
    }
}

pub(super) struct Watcher {
    pub(super) asker: Asker,
    /// Earlier runs were sent before it came.
    pub(super) first_run: u64,
}

#[derive(Default)]
pub(super) struct Watch {
    /// Those that have yet to get their first value.
    waiting: BTreeMap<WatcherId, Watcher>,
    /// One of them came after the group's last run began.
    has_latecomer: bool,
    /// Those that have the present value.
    served: BTreeMap<WatcherId, Asker>,
    /// That value's hash, the epoch of its position, and when it came.
    value: u128,
    pub(super) epoch: Epoch,
    answered: Duration,
    /// In order.
    pub(super) sources: Vec<SourceId>,
    /// The last epoch that may have changed one of them.
    changed: Epoch,
    /// Its value may change although none of them does.
    pub(super) is_polled: bool,
    rests_until: Duration,
    retry_at: Duration,
}

impl Watch {
    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.served.is_empty()
    }

    pub(super) fn add(&mut self, id: WatcherId, watcher: Watcher) {
        self.has_latecomer = true;
        self.waiting.insert(id, watcher);
    }

    pub(super) fn remove(&mut self, id: WatcherId) {
        self.waiting.remove(&id);
        self.served.remove(&id);
    }

    pub(super) fn mark_stale(&mut self, changed: Epoch) {
        self.changed = self.changed.max(changed);
    }

    /// The oldest and the newest watcher lend their names in turn, so that one overloaded client holds up nobody else.
    fn take_turn(&self, run: u64) -> Option<&Asker> {
        let mut all = self.served.values().chain(self.waiting.values().map(|it| &it.asker));
        if run.is_multiple_of(2) { all.next() } else { all.next_back() }
    }

    /// Takes the answer of the run with this number. Returns the watchers to whom it is news.
    pub(super) fn update(
        &mut self,
        number: u64,
        epoch: Epoch,
        answer: Answer<'_>,
        took: Range<Duration>,
    ) -> Vec<WatcherId> {
        assert!(epoch >= self.epoch, "a watch would go back");
        let value = match answer {
            Answer::Committed { result, .. } => xxh3_128(result),
            Answer::Aborted { code, message, .. } => {
                !xxh3_128(code.as_bytes()).rotate_left(1) ^ xxh3_128(message.as_bytes())
            }
            _ => unreachable!("it has a position"),
        };
        let mut told = Vec::new();
        if std::mem::replace(&mut self.value, value) != value {
            told.extend(self.served.keys());
        }
        for (id, watcher) in self.waiting.extract_if(.., |_, it| it.first_run <= number) {
            told.push(id);
            self.served.insert(id, watcher.asker);
        }
        (self.epoch, self.answered) = (epoch, took.end);
        let rest = (took.end - took.start).min(MAX_REST);
        self.rests_until = (took.start + MIN_GAP).max(took.end + rest);
        told
    }

    /// Removes and returns the watchers whom the run with this number rejects.
    pub(super) fn end(&mut self, number: u64) -> Vec<WatcherId> {
        let waiting = self.waiting.extract_if(.., |_, it| it.first_run <= number).map(|(id, _)| id);
        waiting.chain(std::mem::take(&mut self.served).into_keys()).collect()
    }

    /// Removes all watchers. Those that have a value must not get that of an older run than `next_run`.
    pub(super) fn take_watchers(&mut self, next_run: u64) -> Vec<(WatcherId, Watcher)> {
        let served = std::mem::take(&mut self.served).into_iter();
        let served = served.map(|(id, asker)| (id, Watcher { asker, first_run: next_run }));
        served.chain(std::mem::take(&mut self.waiting)).collect()
    }
}
