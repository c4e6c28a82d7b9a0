//! Fetches the contents of replicas from the newest checkpoint, without their large values.
//!
//! The cluster waits for the partitions that a worker owns, so those are loaded all at once. Others are
//! loaded only if no [peer](super::copies) gives them, and in the background: a few at a time, at a limited rate, and only while the view runs. After any
//! error those wait for the next checkpoint.

use epochwright_engine::{Epoch, Partition, PartitionId, Standby};

use super::replica::{Contents, Role};
use super::{Replicas, discard};
use crate::ProgressCounter;
use crate::tuning::TUNING;
use crate::worker::{Context, Effect, LoadTicket};

/// A background load takes this fraction of [`Settings::load_bytes`](crate::worker::Settings::load_bytes), and
/// at least one partition. The writes that arrive meanwhile have to be kept.
const BATCH_DIVISOR: usize = 8;

#[derive(Default)]
pub(super) struct Loads {
    /// That of every replica which is loading.
    current: Option<LoadTicket>,
    count: u64,
    /// A checkpoint that could not be read in the background, and is not tried again there.
    unreadable: Option<Epoch>,
}

impl Replicas {
    /// Whether owned partitions are missing, and memory does not allow loading them.
    pub(crate) fn is_out_of_memory(&self) -> bool {
        !self.allowance.loads && self.lacking() > 0
    }

    pub(crate) fn is_loading(&self) -> bool {
        self.loads.current.is_some()
    }

    /// The checkpoint that it is loading from.
    pub(crate) fn loads_from(&self) -> Option<Epoch> {
        self.loads.current.map(|ticket| ticket.checkpoint)
    }

    pub(crate) fn load_owned(&mut self, cx: &mut Context) {
        let absent = self.all.iter().filter(|(_, it)| it.role == Role::Owner && it.is_absent());
        self.load(cx, absent.map(|(id, _)| *id).collect(), None);
    }

    pub(super) fn load_in_background(&mut self, cx: &mut Context) {
        let base = cx.history.base();
        if !cx.history.is_running() || self.is_loading() || self.loads.unreadable == Some(base) {
            return;
        }
        let mut due = self.left_to_the_store(cx);
        due.retain(|id| {
            let it = &self.all[id];
            let is_needed = match it.role {
                Role::Owner => false,
                Role::Heir | Role::NextStandby => true,
                Role::Standby => cx.history.home().index_of(&cx.identity.member).is_some(),
            };
            is_needed
                && it.at == base
                && (it.reach >= it.wanted_reach || it.is_unfed_heir(cx.now.elapsed))
        });
        let Some(role) = due.iter().map(|id| self.all[id].role).min() else { return };
        due.retain(|id| self.all[id].role == role);
        due.truncate(self.batch_size(cx));
        self.load(cx, due, Some(TUNING.copies.rate(role.is_planned())));
    }

    fn batch_size(&self, cx: &Context) -> usize {
        let room = cx.settings.load_bytes / BATCH_DIVISOR;
        self.usual_bytes(cx, |it| it.fixed_bytes() + it.spilled_bytes())
            .map_or(1, |bytes| (room / bytes.max(1)).max(1))
    }

    fn load(&mut self, cx: &mut Context, partitions: Vec<PartitionId>, rate: Option<f64>) {
        if partitions.is_empty() || !self.allowance.loads {
            return;
        }
        let checkpoint = cx.history.checkpoint().expect("nothing is absent without one").clone();
        for id in &partitions {
            let replica = self.all.get_mut(id).expect("it is wanted");
            assert_eq!(replica.at, checkpoint.epoch, "partition {id} would miss some writes");
            replica.contents = Contents::Loading;
        }
        self.loads.count += 1;
        let (number, is_urgent) = (self.loads.count, rate.is_none());
        let new = LoadTicket { number, checkpoint: checkpoint.epoch, is_urgent };
        let ticket = *self.loads.current.get_or_insert(new);
        assert_eq!(LoadTicket { number, ..ticket }, new, "two kinds of load at once");
        let schema = self.checks.schema.clone();
        cx.effects.push_back(Effect::Load { ticket, checkpoint, partitions, schema, rate });
    }

    pub(crate) fn loaded(
        &mut self,
        cx: &mut Context,
        progress: &ProgressCounter,
        ticket: LoadTicket,
        loaded: Vec<Partition>,
    ) {
        let partitions = cx.history.view().map_or(0, |view| view.placement.owners.len());
        let mut unwanted = Vec::new();
        for partition in loaded {
            match self.all.get_mut(&partition.id()) {
                Some(replica) if replica.is_loading() && self.loads.current == Some(ticket) => {
                    let standby = Standby::new(partition, ticket.checkpoint, partitions);
                    replica.contents = Contents::Held(Box::new(standby));
                    replica.is_loaded_as_owner = replica.role == Role::Owner;
                    if ticket.is_urgent {
                        progress.advance();
                    }
                }
                _ => unwanted.push(partition),
            }
        }
        discard(cx, unwanted);
        self.cancel_unwanted_load(cx);
        self.sweep.wake_by(cx.now.elapsed);
    }

    /// Whether this version needs that load to take over from another.
    pub(crate) fn is_checking(&self, ticket: LoadTicket) -> bool {
        self.loads.current == Some(ticket) && self.checks.schema.is_some()
    }

    /// Returns whether the view needs that load.
    pub(crate) fn load_failed(
        &mut self,
        cx: &mut Context,
        ticket: LoadTicket,
        detail: &str,
    ) -> bool {
        let is_current = self.loads.current == Some(ticket);
        if is_current && !ticket.is_urgent {
            tracing::warn!("standbys wait for the next checkpoint: {detail}");
            self.loads.unreadable = Some(ticket.checkpoint);
            self.cancel_load(cx);
        }
        is_current && ticket.is_urgent
    }

    /// A load outlives its view, if the next one needs the same.
    pub(super) fn cancel_unwanted_load(&mut self, cx: &mut Context) {
        let Some(LoadTicket { checkpoint, is_urgent, .. }) = self.loads.current else { return };
        if is_urgent != (self.lacking() > 0)
            || (is_urgent && checkpoint != cx.history.base())
            || !self.allowance.loads
            || !self.all.values().any(|replica| replica.is_loading())
        {
            self.cancel_load(cx);
        }
    }

    fn cancel_load(&mut self, cx: &mut Context) {
        self.loads.current = None;
        for replica in self.all.values_mut().filter(|replica| replica.is_loading()) {
            replica.start_over(&cx.history);
        }
        cx.effects.push_back(Effect::CancelLoads);
    }
}
