//! Which entities the epochs change, and which watches have read them.
//!
//! A cut's outputs have every write, since a recovery needs them. A gateway reads them only while it has
//! watchers. Wherever it cannot, it takes everything for changed: for an output that is too large to be
//! attached to its cut, for a new version of the application, and for cuts that do not come. That costs
//! runs, and never an answer.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use epochwright_engine::{Epoch, SourceId, Writes};
use hashbrown::HashTable;

use super::group::GroupId;
use crate::Cut;
use crate::control::output::{self, Location, Output};

/// The changes of an epoch that is known to have ended are waited for this long.
const MAX_LAG: Duration = Duration::from_millis(500);
/// Even an idle cluster has cuts more often than this.
const MAX_SILENCE: Duration = Duration::from_secs(1);
/// Bounds the memory for recent changes, at 8 bytes each, and for the sources of all watches, at about 100.
const MAX_SOURCES: usize = 4 << 20;

/// Finds what each cut of a log has changed.
#[derive(Default)]
pub struct Outputs {
    /// That of the last cut.
    application: Option<u64>,
}

impl Outputs {
    /// `None` if anything may have changed.
    pub fn changed_by(&mut self, cut: &Cut, attachment: &[u8]) -> Option<Vec<SourceId>> {
        if self.application.replace(cut.application).is_some_and(|it| it != cut.application)
            || cut.outputs.as_ref()?.iter().any(|it| matches!(it, Output::Inline(_)))
        {
            return None;
        }
        let mut changed = Vec::new();
        for (location, seal) in cut.logged_outputs() {
            let Location::Attached(bytes) = location else { return None };
            let encoded = output::decompress(attachment.get(bytes)?, seal)?;
            Writes::decode(encoded.into()).ok()?.list_changed(&mut changed).ok()?;
        }
        Some(changed)
    }
}

/// The latest epochs' changes. A run's sources are known only from its answer, which comes some epochs late.
#[derive(Default)]
pub(super) struct Changes {
    recent: VecDeque<(Epoch, Vec<SourceId>)>,
    sources: usize,
    /// Changes up to this epoch may be missing from them.
    forgotten: Epoch,
    /// Some watch has sources that have not been compared with the changes after this epoch.
    unchecked_after: Option<Epoch>,
    newest: Epoch,
    heard: Duration,
    /// The last epoch that is known to have ended.
    expected: Epoch,
    /// An epoch whose changes have not come, and since when they have been expected.
    awaited: Option<(Epoch, Duration)>,
}

impl Changes {
    pub(super) fn newest(&self) -> Epoch {
        self.newest
    }

    pub(super) fn add(&mut self, epoch: Epoch, changed: Option<Vec<SourceId>>, now: Duration) {
        (self.newest, self.heard) = (self.newest.max(epoch), now);
        self.awaited.take_if(|(awaited, _)| *awaited <= epoch);
        match changed {
            Some(changed) if changed.is_empty() => {}
            Some(changed) => {
                self.sources += changed.len();
                self.recent.push_back((epoch, changed));
            }
            None => self.forgotten = self.forgotten.max(epoch),
        }
    }

    pub(super) fn expect(&mut self, epoch: Epoch, now: Duration) {
        self.expected = self.expected.max(epoch);
        if self.expected > self.newest {
            self.awaited.get_or_insert((self.expected, now));
        }
    }

    /// The epoch up to which changes are no longer waited for.
    pub(super) fn overdue(&self, now: Duration) -> Option<Epoch> {
        self.awaited.filter(|(_, since)| *since + MAX_LAG <= now).map(|_| self.expected)
    }

    /// Returns true once for each long time without a cut.
    pub(super) fn take_silence(&mut self, now: Duration) -> bool {
        let is_silent = self.heard + MAX_SILENCE <= now;
        self.heard = if is_silent { now } else { self.heard };
        is_silent
    }

    /// Follows an answer at `epoch` with new sources. Returns the last epoch that cannot be checked.
    pub(super) fn check_again_after(&mut self, epoch: Epoch) -> Epoch {
        self.unchecked_after = Some(self.unchecked_after.map_or(epoch, |it| it.min(epoch)));
        self.forgotten
    }

    /// One pass over these serves all the answers since the last.
    pub(super) fn take_unchecked(&mut self) -> impl Iterator<Item = (Epoch, &[SourceId])> {
        let after = self.unchecked_after.take();
        let recent = self.recent.iter().take_while(move |_| after.is_some());
        recent.filter(move |(epoch, _)| Some(*epoch) > after).map(|(epoch, ids)| (*epoch, &ids[..]))
    }

    pub(super) fn forget_through(&mut self, epoch: Epoch) {
        while let Some((epoch, changed)) =
            self.recent.pop_front_if(|(oldest, _)| *oldest <= epoch || self.sources > MAX_SOURCES)
        {
            (self.forgotten, self.sources) =
                (self.forgotten.max(epoch), self.sources - changed.len());
        }
    }
}

/// The watches that have read each entity.
#[derive(Default)]
pub(super) struct Dependents {
    by_source: HashTable<(SourceId, BTreeSet<GroupId>)>,
    pairs: usize,
}

pub(super) struct TooManySources;

impl Dependents {
    pub(super) fn of(&self, changed: &[SourceId]) -> Vec<GroupId> {
        let found = changed.iter().filter_map(|id| self.by_source.find(id.0, |it| it.0 == *id));
        found.flat_map(|(_, groups)| groups).copied().collect()
    }

    /// Replaces a watch's sources, and returns whether any is new. Without room for them, it keeps none.
    pub(super) fn replace(
        &mut self,
        group: GroupId,
        sources: &mut Vec<SourceId>,
        new: impl Iterator<Item = SourceId>,
    ) -> Result<bool, TooManySources> {
        let mut new = Vec::from_iter(new);
        let fits = self.pairs - sources.len() + new.len() <= MAX_SOURCES;
        new.truncate(if fits { new.len() } else { 0 });
        new.sort_unstable();
        new.dedup();
        let (old, mut has_new) = (std::mem::replace(sources, new), false);
        if old != *sources {
            self.pairs = self.pairs - old.len() + sources.len();
            for id in old.iter().filter(|id| sources.binary_search(id).is_err()) {
                let mut entry =
                    self.by_source.find_entry(id.0, |it| it.0 == *id).expect("a source");
                entry.get_mut().1.remove(&group);
                if entry.get().1.is_empty() {
                    entry.remove();
                }
            }
            for id in sources.iter().filter(|id| old.binary_search(id).is_err()) {
                let entry = self.by_source.entry(id.0, |it| it.0 == *id, |it| it.0.0);
                entry.or_insert_with(|| (*id, BTreeSet::new())).get_mut().1.insert(group);
                has_new = true;
            }
        }
        if fits { Ok(has_new) } else { Err(TooManySources) }
    }
}
