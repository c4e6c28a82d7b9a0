//! The runs that are in flight, and their tickets.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochwright_engine::{Client, Epoch, Request};

use super::group::{Asker, GroupId, Readers};

/// Readers wait for their group's last run for this long at most. Two runs of a slow function, one after
/// the other, could outlast their deadline.
const MAX_WAIT: Duration = Duration::from_millis(500);

pub(super) struct Run {
    pub(super) group: GroupId,
    pub(super) asker: Asker,
    pub(super) readers: Readers,
    pub(super) is_watched: bool,
    pub(super) began: Duration,
    /// The last epoch whose changes were known then.
    pub(super) epoch: Epoch,
}

impl Run {
    fn ticket(&self, number: u64) -> u64 {
        self.asker.client.ticket(number) | if self.is_watched { Request::WATCHED } else { 0 }
    }
}

pub(super) struct Runs {
    /// They are numbered as they begin.
    all: BTreeMap<u64, Run>,
    next_number: u64,
    /// Those from this number on have yet to be sent, and so have the `repeats`.
    first_unsent: u64,
    repeats: BTreeSet<u64>,
    /// Those before this number have been found slow.
    first_quick: u64,
    for_watchers: usize,
    patience: Duration,
}

impl Runs {
    pub(super) fn new(patience: Duration) -> Self {
        let (all, next_number, first_unsent, repeats, first_quick, for_watchers) =
            Default::default();
        Self { all, next_number, first_unsent, repeats, first_quick, for_watchers, patience }
    }

    pub(super) fn next_number(&self) -> u64 {
        self.next_number
    }

    /// How many have no readers.
    pub(super) fn for_watchers(&self) -> usize {
        self.for_watchers
    }

    /// No run in flight should have a position before this epoch.
    pub(super) fn oldest_epoch(&self) -> Epoch {
        self.all.first_key_value().map_or(Epoch::MAX, |(_, run)| run.epoch)
    }

    pub(super) fn begin(&mut self, run: Run) {
        self.for_watchers += usize::from(run.readers.is_empty());
        self.all.insert(self.next_number, run);
        self.next_number += 1;
    }

    /// Each with its ticket.
    pub(super) fn take_unsent(&mut self) -> impl Iterator<Item = (u64, &Run)> {
        let first = std::mem::replace(&mut self.first_unsent, self.next_number);
        let repeats = std::mem::take(&mut self.repeats).into_iter().filter(move |it| *it < first);
        let repeats = repeats.filter_map(|number| self.all.get_key_value(&number));
        repeats.chain(self.all.range(first..)).map(|(number, run)| (run.ticket(*number), run))
    }

    pub(super) fn send_again(&mut self, ticket: u64) {
        self.repeats.insert(self.number(ticket));
    }

    pub(super) fn send_all_again(&mut self) {
        self.first_unsent = 0;
    }

    /// The run with this ticket and its number, unless it has ended.
    pub(super) fn take(&mut self, ticket: u64) -> Option<(u64, Run)> {
        self.remove(self.number(ticket))
    }

    pub(super) fn take_overdue(&mut self, now: Duration) -> Option<(u64, Run)> {
        let oldest = self.all.first_key_value().filter(|(_, run)| run.began + self.patience <= now);
        self.remove(*oldest?.0)
    }

    /// A run for which its group should no longer wait. Each is returned once.
    pub(super) fn take_slow(&mut self, now: Duration) -> Option<(u64, GroupId)> {
        let (&number, run) = self.all.range(self.first_quick..).next()?;
        (run.began + MAX_WAIT <= now).then(|| {
            self.first_quick = number + 1;
            (number, run.group)
        })
    }

    fn remove(&mut self, number: u64) -> Option<(u64, Run)> {
        let run = self.all.remove(&number)?;
        self.for_watchers -= usize::from(run.readers.is_empty());
        Some((number, run))
    }

    /// A ticket has only a number's lower bits, so this is the last such number.
    fn number(&self, ticket: u64) -> u64 {
        let age = self.next_number.wrapping_sub(ticket) % (1 << Client::TICKET_SHIFT);
        self.next_number.wrapping_sub(age)
    }
}
