//! One partition that this worker holds outside its engine, or is about to.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use epochwright_engine::{Changes, Epoch, PartitionId, Standby};

use super::copies::Search;
use crate::messages::copy::{Lent, LentStandby};
use crate::worker::Context;
use crate::worker::checkpoint::history::History;
use crate::{Cut, Loan, ViewNumber};

/// A planned move no longer waits for a feed that has brought nothing for this long. By then its
/// connection has been replaced twice.
const FEED_PATIENCE: Duration = Duration::from_secs(8);

/// Why a worker holds a partition, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Role {
    /// The newest view makes it the owner, and the recovery has yet to promote it.
    Owner,
    /// The planned view would.
    Heir,
    /// The planned view would make it the standby.
    NextStandby,
    Standby,
}

impl Role {
    /// Whether a planned view waits for such a replica.
    pub(super) fn is_planned(self) -> bool {
        matches!(self, Self::Heir | Self::NextStandby)
    }
}

pub(super) enum Contents {
    Absent,
    Loading,
    Held(Box<Standby>),
    /// Another thread reads them for a peer.
    Lent(Arc<LentStandby>),
}

pub(super) struct Replica {
    id: PartitionId,
    pub(super) role: Role,
    pub(super) contents: Contents,
    /// A recovery has loaded it, and it has had no other role since.
    pub(super) is_loaded_as_owner: bool,
    /// The epoch of its contents. Without any, it collects the writes of later epochs.
    pub(super) at: Epoch,
    /// It has all that it needs to get to this accepted epoch.
    pub(super) reach: Epoch,
    /// It is worth loading once it reaches this epoch, which shows that the owner's writes arrive.
    pub(super) wanted_reach: Epoch,
    /// The writes after `at`. Some are of epochs that were not accepted, or are not yet. They are in
    /// order, and nearly always arrive so.
    parts: VecDeque<((Epoch, ViewNumber), Bytes)>,
    /// Since when its reach has stood still behind the newest checkpoint.
    pub(super) stuck_since: Option<Duration>,
    /// When it first lacked some writes, if it has been fed nothing since.
    pub(super) unfed_since: Option<Duration>,
    pub(super) search: Search,
}

impl Replica {
    pub(super) fn new(id: PartitionId, role: Role, at: Epoch, history: &History) -> Self {
        Self {
            id,
            role,
            contents: Contents::Absent,
            is_loaded_as_owner: false,
            at,
            reach: at,
            wanted_reach: history.last_epoch(),
            parts: VecDeque::new(),
            stuck_since: None,
            unfed_since: None,
            search: Search::default(),
        }
    }

    pub(super) fn standby(&self) -> Option<&Standby> {
        match &self.contents {
            Contents::Held(standby) => Some(standby),
            Contents::Lent(lent) => Some(&lent.standby),
            Contents::Absent | Contents::Loading => None,
        }
    }

    pub(super) fn is_held(&self) -> bool {
        self.standby().is_some()
    }

    pub(super) fn is_absent(&self) -> bool {
        matches!(self.contents, Contents::Absent)
    }

    pub(super) fn is_loading(&self) -> bool {
        matches!(self.contents, Contents::Loading)
    }

    pub(super) fn is_lent(&self) -> bool {
        matches!(self.contents, Contents::Lent(_))
    }

    /// There is no loan while it has no contents, or another loan lasts.
    pub(super) fn lend(&mut self) -> Option<Loan> {
        let standby = matches!(self.contents, Contents::Held(_)).then(|| self.take_standby())??;
        let lent = Arc::new(LentStandby { standby, is_recalled: false.into() });
        self.contents = Contents::Lent(Arc::clone(&lent));
        Some(Loan(Lent::Standby(lent, self.at)))
    }

    pub(super) fn recall(&self) {
        if let Contents::Lent(lent) = &self.contents {
            lent.is_recalled.store(true, Relaxed);
        }
    }

    /// Ends its loan, if no other thread has that any more.
    pub(super) fn take_back(&mut self) {
        self.contents = match std::mem::replace(&mut self.contents, Contents::Absent) {
            Contents::Lent(lent) => Arc::try_unwrap(lent)
                .map_or_else(Contents::Lent, |it| Contents::Held(Box::new(it.standby))),
            other => other,
        };
    }

    /// Takes a peer's copy as of an accepted epoch, and returns what it held.
    pub(super) fn replace(
        &mut self,
        copy: Box<Standby>,
        epoch: Epoch,
        cx: &Context,
    ) -> Option<Standby> {
        assert!((self.at..=cx.history.last_epoch()).contains(&epoch), "a copy is outside the log");
        self.at = epoch;
        let old = self.forget_through_its_epoch(&cx.history);
        self.contents = Contents::Held(copy);
        self.extend_reach(cx);
        old
    }

    /// Whether a planned view waits for it, and its feed does not work. It is loaded all the same, and kept however far it
    /// falls behind, to show that the planned view fits. That view then takes as long as a failover
    /// without standbys.
    pub(super) fn is_unfed_heir(&self, now: Duration) -> bool {
        self.role.is_planned() && self.unfed_since.is_some_and(|since| now - since >= FEED_PATIENCE)
    }

    pub(super) fn take_standby(&mut self) -> Option<Standby> {
        match std::mem::replace(&mut self.contents, Contents::Absent) {
            Contents::Held(standby) => Some(*standby),
            _ => None,
        }
    }

    /// Gives up its contents, and waits for new ones as of the newest checkpoint or later.
    pub(super) fn start_over(&mut self, history: &History) -> Option<Standby> {
        self.at = self.at.max(history.base());
        self.forget_through_its_epoch(history)
    }

    fn forget_through_its_epoch(&mut self, history: &History) -> Option<Standby> {
        self.parts.retain(|((epoch, _), _)| *epoch > self.at);
        (self.reach, self.wanted_reach) = (self.reach.max(self.at), history.last_epoch());
        self.stuck_since = None;
        self.take_standby()
    }

    /// Returns to the checkpoint at `base`, if it has passed that.
    pub(super) fn roll_back(&mut self, base: Epoch) {
        match &mut self.contents {
            Contents::Held(standby) if self.at > base => standby.roll_back(base),
            Contents::Lent(_) if self.at > base => self.contents = Contents::Absent,
            _ => {}
        }
        (self.at, self.reach) = (self.at.min(base), self.reach.min(base));
    }

    /// Takes what the partition's owner in `view` wrote in `epoch`.
    pub(super) fn add(&mut self, epoch: Epoch, view: ViewNumber, part: Bytes) {
        if epoch > self.reach {
            self.standby().inspect(|standby| standby.prefetch(&part));
            match self.find((epoch, view)) {
                Ok(at) => self.parts[at].1 = part,
                Err(at) => self.parts.insert(at, ((epoch, view), part)),
            }
        }
    }

    fn find(&self, name: (Epoch, ViewNumber)) -> Result<usize, usize> {
        match self.parts.back() {
            Some((last, _)) if *last >= name => self.parts.binary_search_by_key(&name, |it| it.0),
            _ => Err(self.parts.len()),
        }
    }

    pub(super) fn bytes_through(&self, epoch: Epoch) -> usize {
        self.parts.iter().take_while(|(name, _)| name.0 <= epoch).map(|(_, part)| part.len()).sum()
    }

    /// Moves its reach over the cuts whose writes it has.
    pub(super) fn extend_reach(&mut self, cx: &Context) {
        let history = &cx.history;
        for cut in history.cuts(self.reach + 1..=Epoch::MAX) {
            // The members of a later view may have replayed such an epoch, and with other results.
            let may_be_replayed =
                !cx.can_redo(cut) && cut.view < history.view_number() && cut.epoch > history.base();
            if cut.outputs.is_none() || may_be_replayed || self.lacks_writes(history, cut) {
                return;
            }
            (self.reach, self.stuck_since) = (cut.epoch, None);
        }
    }

    pub(super) fn lacks_writes(&self, history: &History, cut: &Cut) -> bool {
        self.find((cut.epoch, cut.view)).is_err()
            && cut.logged_outputs().any(|(_, seal)| history.may_have_written(cut, seal, self.id))
    }

    /// The last accepted epoch whose writes it lacks.
    pub(super) fn last_lacked(&self, history: &History) -> Option<Epoch> {
        let cuts = history.cuts(self.reach + 1..=Epoch::MAX);
        cuts.filter(|cut| self.lacks_writes(history, cut)).last().map(|cut| cut.epoch)
    }

    pub(super) fn can_apply(&self) -> bool {
        matches!(self.contents, Contents::Held(_)) && self.at < self.reach
    }

    /// Fetches the rows that about `bytes` of its next writes need, without waiting for the disk. Returns the last
    /// epoch for which it has them, unless it has them for none.
    pub(super) fn fetch_rows(&self, mut bytes: usize) -> Option<Epoch> {
        let standby = self.standby()?;
        for ((epoch, _), part) in self.parts.iter().take_while(|it| it.0.0 <= self.reach) {
            if !standby.has_rows_for(part) {
                return Some(epoch - 1).filter(|through| *through > self.at);
            }
            bytes = bytes.saturating_sub(part.len());
            if bytes == 0 {
                return Some(*epoch);
            }
        }
        Some(self.reach)
    }

    /// Applies at least one epoch, and stops at `through`, at a checkpoint or when `room` is used up. Returns the
    /// changes of that checkpoint. If it `doubts_blank_cuts`, only a cut with outputs drops published events.
    pub(super) fn apply(
        &mut self,
        cx: &mut Context,
        room: &mut usize,
        through: Epoch,
        doubts_blank_cuts: bool,
    ) -> Option<Changes> {
        let history = &cx.history;
        let Contents::Held(standby) = &mut self.contents else { panic!("it has no contents") };
        assert!(self.at < self.reach, "a replica goes beyond its writes");
        let (first, mut parts) = (self.at + 1, Vec::new());
        let mut cuts = history.cuts(first..=Epoch::MAX);
        let last = loop {
            let cut = cuts.next().expect("cuts are kept for every replica");
            // Any epochs in between are blank, and then so is this one.
            (self.at, self.reach) = (cut.epoch, self.reach.max(cut.epoch));
            while let Some((name, part)) = self.parts.pop_front_if(|(name, _)| name.0 <= cut.epoch)
            {
                *room = room.saturating_sub(part.len());
                parts.extend((name == (cut.epoch, cut.view) && !part.is_empty()).then_some(part));
            }
            if cut.takes_checkpoint || *room == 0 || self.at >= self.reach.min(through) {
                break cut;
            }
        };
        if !parts.is_empty() {
            standby.redo(&Vec::from_iter(parts.iter().map(|part| &part[..])));
        }
        for cut in history.cuts(first..=last.epoch) {
            if !cut.differs_from_log && (!doubts_blank_cuts || cut.binds_version()) {
                standby.close_epoch(cut.epoch, &cut.events.unpublished);
            }
            match &cut.checkpoint {
                Some(it) if cx.standbys_keep_values => cx.engine.release_standby(standby, it.epoch),
                Some(it) => standby.release(it.epoch),
                None => {}
            }
        }
        let changes =
            last.takes_checkpoint.then(|| standby.checkpoint(last.epoch, last.stamp.time))?;
        cx.keeper.add(last.epoch, standby.partition(), &changes, &mut cx.effects);
        Some(changes)
    }
}
