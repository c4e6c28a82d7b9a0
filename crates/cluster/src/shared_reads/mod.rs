//! A gateway's reads and watches: which of them share a run, and when a watch runs again.
//!
//! Equal reads form a *group*. It has one run in flight, and gathers the readers that come meanwhile for
//! the next. A run answers only those who came before it was first sent, so each answer is as fresh as that
//! of a read of its own.
//!
//! A watcher is a reader that stays. Its runs return their [`Sources`], and the gateway finds in the cuts
//! [which entities change](changes). So workers keep nothing for a watch, and no change of their views,
//! owners or processes concerns it.
//!
//! ```text
//! epoch 7   section.map runs, and has read seats 1 and 2        the watchers get that value
//! epoch 9   its cut has a write to seat 2                       9 is after 7, so the value is stale
//! epoch 11  it runs again, on the state that epoch 10 left      they get the value, if it differs
//! ```
//!
//! A run is made in the name of one of its group's callers. If the function looks at that caller, the answer
//! is only for them, and the group is divided into one *private* group for each caller.
//!
//! Invariants:
//!
//! - A watcher gets only answers to reads, at positions that never fall.
//! - A watch is stale if one of its sources has changed after its position, or if that is not known. A stale
//!   watch has a run in flight or a time for its next.
//!
//! Left out: [holding](crate::HeldReplies) replies for their cuts, choosing workers, and readers' deadlines.

mod changes;
mod group;
mod runs;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use epochwright_engine::{
    Action, Answer, Call, Caller, Client, Epoch, Reply, Request, SourceId, Sources, append,
};
use hashbrown::HashTable;
use slab::Slab;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::changes::Outputs;
use self::changes::{Changes, Dependents};
use self::group::{Asker, Group, GroupId, Readers, Watcher};
use self::runs::{Run, Runs};

/// The most runs in flight for watchers alone. When every watch is stale at once, the rest wait their turn,
/// instead of filling the workers' queues of reads.
const MAX_RUNS_FOR_WATCHERS: usize = 4096;

/// The gateway's own number for one client's read.
pub type ReaderId = u64;
/// The same for one client's watch. It must never be used again.
pub type WatcherId = u64;

/// An answer, and who is to get it.
pub struct Delivery<'a> {
    pub answer: Answer<'a>,
    readers: Readers,
    /// If the answer has no position, it is a rejection, and their watches have ended.
    pub watchers: Vec<WatcherId>,
}

impl Delivery<'_> {
    pub fn readers(&self) -> impl ExactSizeIterator<Item = ReaderId> {
        self.readers.iter().map(|(id, _)| *id)
    }
}

/// Call [`advance`](Self::advance) after any other change, and every few milliseconds unless it is idle.
pub struct SharedReads {
    groups: Slab<Group>,
    /// Those that are not private, by the hash of their call.
    by_call: HashTable<(u64, GroupId)>,
    seed: u64,
    watchers: BTreeMap<WatcherId, GroupId>,
    runs: Runs,
    /// The groups whose readers can have a run now.
    ready: Vec<GroupId>,
    /// The others that want one, with its time.
    due: BTreeSet<(Duration, GroupId)>,
    changes: Changes,
    dependents: Dependents,
    buffer: Vec<u8>,
}

impl SharedReads {
    /// `seed` keeps clients from choosing calls with one hash. A run that has had no answer for `patience`
    /// is given up, with its readers.
    pub fn new(seed: u64, patience: Duration) -> Self {
        Self {
            groups: Slab::new(),
            by_call: HashTable::new(),
            seed,
            watchers: BTreeMap::new(),
            runs: Runs::new(patience),
            ready: Vec::new(),
            due: BTreeSet::new(),
            changes: Changes::default(),
            dependents: Dependents::default(),
            buffer: Vec::new(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.groups.is_empty()
    }

    pub fn watchers(&self) -> usize {
        self.watchers.len()
    }

    /// Whether the watcher's value is known to hold after every change that has been noted.
    pub fn is_current(&self, watcher: WatcherId) -> bool {
        let group = self.watchers.get(&watcher).map(|id| &self.groups[*id]);
        group.is_some_and(|it| it.is_current(watcher))
    }

    pub fn read(&mut self, reader: ReaderId, call: Call<'_>, client: Client) {
        let (id, asker) = self.find(call, client);
        self.groups[id].gathered.push((reader, asker));
        self.settle(id);
    }

    pub fn watch(&mut self, watcher: WatcherId, call: Call<'_>, client: Client) {
        let (id, asker) = self.find(call, client);
        assert!(!self.watchers.contains_key(&watcher), "a watcher's number was used again");
        self.add_watcher(id, watcher, Watcher { asker, first_run: self.runs.next_number() });
    }

    pub fn unwatch(&mut self, watcher: WatcherId) {
        if let Some(id) = self.watchers.remove(&watcher) {
            self.groups[id].watch.as_mut().expect("it has a watcher").remove(watcher);
            self.settle(id);
        }
    }

    /// Takes what a cut has changed, or `None` if anything up to its epoch may have changed. While there are
    /// watchers, give it every cut of the log in order. Those that the log did not accept do no harm.
    pub fn note_changes(&mut self, epoch: Epoch, changed: Option<Vec<SourceId>>, now: Duration) {
        match &changed {
            Some(changed) => self.mark_stale(epoch, self.dependents.of(changed)),
            None => self.mark_stale(epoch, self.watched_groups()),
        }
        self.changes.add(epoch, changed, now);
    }

    /// Says that the log has accepted this epoch's cut, so its changes should soon be noted.
    pub fn expect_changes(&mut self, epoch: Epoch, now: Duration) {
        if !self.watchers.is_empty() {
            self.changes.expect(epoch, now);
        }
    }

    /// Begins the runs that are due.
    pub fn advance(&mut self, now: Duration) {
        self.follow_changes(now);
        while let Some((number, Run { group, .. })) = self.runs.take_overdue(now) {
            self.groups[group].back_off(now);
            self.end_run(group, number);
        }
        while let Some((number, group)) = self.runs.take_slow(now) {
            self.groups[group].awaited.take_if(|it| *it == number);
            self.settle(group);
        }
        for id in std::mem::take(&mut self.ready) {
            self.begin_run(id, now);
        }
        while let Some(&(at, id)) = self.due.first()
            && at <= now
            && self.runs.for_watchers() < MAX_RUNS_FOR_WATCHERS
        {
            self.begin_run(id, now);
        }
        self.changes.forget_through(self.runs.oldest_epoch());
    }

    /// Gives each run that has yet to be sent to a worker.
    pub fn send(&mut self, mut send: impl FnMut(&Request<'_>)) {
        for (ticket, run) in self.runs.take_unsent() {
            let mut call: Call =
                postcard::from_bytes(&self.groups[run.group].call).expect("it encoded the call");
            if !run.asker.caller.is_empty() {
                self.buffer.clear();
                self.buffer.extend([&run.asker.caller, call.arguments].into_iter().flatten());
                call.arguments = &self.buffer;
            }
            send(&Request { ticket, id: "", action: Action::Run(call) });
        }
    }

    /// Workers forget their reads when a view ends, and replies are lost with their connection.
    pub fn send_all_again(&mut self) {
        self.runs.send_all_again();
    }

    /// Takes a reply whose cut is accepted.
    pub fn answer<'a>(&mut self, reply: Reply<'a>, now: Duration) -> Option<Delivery<'a>> {
        let (answer, sources) = reply.answer.without_sources().ok()?;
        if answer == Answer::SendAgain {
            self.runs.send_again(reply.ticket);
            return None;
        }
        let (number, mut run) = self.runs.take(reply.ticket)?;
        let (shared, mut readers) = (run.group, std::mem::take(&mut run.readers));
        let is_private = sources.is_some_and(|it| it.caller) || answer.is_set_aside();
        let is_retry = position(answer).is_none() && answer != Answer::NotReadOnly;
        if is_retry {
            self.groups[shared].back_off(now);
        }
        // One client's overload is no reason to refuse another's read.
        readers.retain(|(reader, asker)| {
            let is_answered = (!is_private || asker.caller == run.asker.caller)
                && (!is_retry || asker.client == run.asker.client);
            if !is_answered {
                let id =
                    if is_private { self.private_group(shared, &asker.caller) } else { shared };
                self.groups[id].gathered.push((*reader, asker.clone()));
                self.settle(id);
            }
            is_answered
        });
        if is_private {
            run.group = self.divide_watchers(shared, &run.asker.caller).unwrap_or(shared);
        }
        let mut watchers = Vec::new();
        // The function's marks have changed, and only a gateway of the workers' version can tell who may watch it.
        let is_closed = answer == Answer::OtherVersion && !run.asker.caller.is_empty();
        if run.is_watched && (!is_retry || is_closed) {
            watchers = self.show(number, &run, answer, sources, now);
        }
        if run.group != shared {
            self.settle(run.group);
        }
        self.end_run(shared, number);
        Some(Delivery { answer, readers, watchers })
    }

    /// Gives a run's answer to its group's watch. Returns the watchers to whom it is news.
    fn show(
        &mut self,
        number: u64,
        run: &Run,
        answer: Answer<'_>,
        sources: Option<Sources<'_>>,
        now: Duration,
    ) -> Vec<WatcherId> {
        let Some(watch) = &mut self.groups[run.group].watch else { return Vec::new() };
        let Some(epoch) = position(answer) else {
            let ended = watch.end(number);
            ended.iter().for_each(|watcher| _ = self.watchers.remove(watcher));
            return ended;
        };
        // A later run has overtaken it.
        if epoch < watch.epoch {
            return Vec::new();
        }
        let watchers = watch.update(number, epoch, answer, run.began..now);
        watch.is_polled = sources.is_none_or(|it| it.time);
        let ids = sources.iter().flat_map(Sources::ids);
        match self.dependents.replace(run.group, &mut watch.sources, ids) {
            Ok(true) => watch.mark_stale(self.changes.check_again_after(epoch)),
            Ok(false) => {}
            Err(changes::TooManySources) => watch.is_polled = true,
        }
        self.changes.expect(epoch, now);
        watchers
    }

    fn follow_changes(&mut self, now: Duration) {
        let Some((_, &any)) = self.watchers.last_key_value() else { return };
        let missed = self.changes.take_unchecked().map(|(at, ids)| (at, self.dependents.of(ids)));
        for (epoch, groups) in Vec::from_iter(missed) {
            self.mark_stale(epoch, groups);
        }
        if let Some(epoch) = self.changes.overdue(now) {
            self.note_changes(epoch, None, now);
        }
        // One run shows whether the cluster has stopped, or only its cuts no longer come here.
        if self.changes.take_silence(now) {
            let epoch = self.groups[any].watch.as_ref().expect("it has a watcher").epoch;
            self.mark_stale(epoch + 1, vec![any]);
        }
    }

    fn watched_groups(&self) -> Vec<GroupId> {
        self.groups.iter().filter(|(_, it)| it.watch.is_some()).map(|(id, _)| id).collect()
    }

    fn mark_stale(&mut self, epoch: Epoch, groups: Vec<GroupId>) {
        for id in groups {
            self.groups[id].watch.as_mut().expect("only watches have sources").mark_stale(epoch);
            self.settle(id);
        }
    }

    /// The group that a new read joins, which may be new too.
    fn find(&mut self, call: Call<'_>, client: Client) -> (GroupId, Asker) {
        let (_, arguments) = Caller::split(call.arguments);
        let caller = &call.arguments[..call.arguments.len() - arguments.len()];
        self.buffer.clear();
        append(&mut self.buffer, &Call { arguments, ..call });
        let (hash, groups) = (xxh3_64_with_seed(&self.buffer, self.seed), &mut self.groups);
        let entry = self.by_call.entry(hash, |(_, id)| groups[*id].call == self.buffer, |it| it.0);
        let new = || (hash, groups.insert(Group::new(Bytes::copy_from_slice(&self.buffer))));
        let (shared, caller) = (entry.or_insert_with(new).get().1, Bytes::copy_from_slice(caller));
        let is_divided = !self.groups[shared].private.is_empty();
        let id = if is_divided { self.private_group(shared, &caller) } else { shared };
        (id, Asker { caller, client })
    }

    fn private_group(&mut self, id: GroupId, caller: &Bytes) -> GroupId {
        let group = &self.groups[id];
        if let Some((_, own)) = &group.part_of {
            assert_eq!(own, caller, "a private group has another caller's read");
            return id;
        }
        group.private.get(caller).copied().unwrap_or_else(|| {
            let mut private = Group::new(self.groups[id].call.clone());
            private.part_of = Some((id, caller.clone()));
            let private = self.groups.insert(private);
            self.groups[id].private.insert(caller.clone(), private);
            private
        })
    }

    /// Moves a shared group's watchers to their private groups. Returns that of `caller`, if it has one.
    fn divide_watchers(&mut self, shared: GroupId, caller: &Bytes) -> Option<GroupId> {
        let group = &mut self.groups[shared];
        if let Some(watch) = group.watch.as_mut().filter(|_| group.part_of.is_none()) {
            for (id, watcher) in watch.take_watchers(self.runs.next_number()) {
                let private = self.private_group(shared, &watcher.asker.caller);
                self.add_watcher(private, id, watcher);
            }
        }
        self.groups[shared].private.get(caller).copied()
    }

    fn add_watcher(&mut self, group: GroupId, id: WatcherId, watcher: Watcher) {
        self.watchers.insert(id, group);
        self.groups[group].watch.get_or_insert_default().add(id, watcher);
        self.settle(group);
    }

    fn begin_run(&mut self, id: GroupId, now: Duration) {
        let group = &mut self.groups[id];
        group.due.take().inspect(|at| _ = self.due.remove(&(*at, id)));
        let (asker, readers) = group.begin_run(self.runs.next_number());
        let (is_watched, epoch) = (group.watch.is_some(), self.changes.newest());
        self.runs.begin(Run { group: id, asker, readers, is_watched, began: now, epoch });
    }

    fn end_run(&mut self, id: GroupId, number: u64) {
        self.groups[id].end_run(number);
        self.settle(id);
    }

    /// Follows any change to a group: gives it the time of its next run, or removes it.
    fn settle(&mut self, id: GroupId) {
        let group = &mut self.groups[id];
        if let Some(mut watch) = group.watch.take_if(|it| it.is_empty()) {
            let _ = self.dependents.replace(id, &mut watch.sources, std::iter::empty());
        }
        self.ready.extend(group.become_ready().then_some(id));
        let due = group.next_run_for_watchers();
        if due != group.due {
            std::mem::replace(&mut group.due, due).inspect(|at| _ = self.due.remove(&(*at, id)));
            self.due.extend(due.map(|at| (at, id)));
        }
        if !group.is_unused() {
            return;
        }
        let Group { call, part_of, .. } = self.groups.remove(id);
        if let Some((shared, caller)) = part_of {
            self.groups[shared].private.remove(&caller);
            return self.settle(shared);
        }
        let hash = xxh3_64_with_seed(&call, self.seed);
        self.by_call.find_entry(hash, |it| it.1 == id).expect("it was listed").remove();
    }
}

/// The epoch of a final answer's position.
fn position(answer: Answer<'_>) -> Option<Epoch> {
    match answer {
        Answer::Committed { position, .. } | Answer::Aborted { position, .. } => {
            Some(position.epoch)
        }
        _ => None,
    }
}
