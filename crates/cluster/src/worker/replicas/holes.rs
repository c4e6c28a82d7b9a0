//! Fetches from the log the few outputs that a former owner never fed to this worker's standbys.
//!
//! An owner that falls silent may have appended its last outputs without feeding them. Its heir gets them in the
//! recovery, but any other standby has a *hole*: it is fed all later epochs, and can apply none. It would be a poor
//! heir, and as a keeper it would hold up the next checkpoint.
//!
//! Nothing waits for these reads. One that fails, or that a view ends, is simply made again.

use std::collections::BTreeMap;
use std::time::Duration;

use epochwright_engine::{Epoch, PartitionId};

use super::Replicas;
use super::replica::{Replica, Role};
use crate::tuning::TUNING;
use crate::worker::Context;
use crate::worker::recovery::output_reader::OutputReader;
use crate::{Cut, ViewNumber};

/// What these reads name as their view. No view has this number.
pub(crate) const FOR_STANDBYS: ViewNumber = 0;
/// An owner has only a few epochs in flight. A standby that lacks more has lost its feed, and should not load the log.
const LONGEST_HOLE: Epoch = 16;

#[derive(Default)]
pub(super) struct Holes {
    /// The first epoch that is lacked, and when to read it. A former owner that is only late may still feed it, and the
    /// log is busiest just after a view.
    next: Option<(Epoch, Duration)>,
    reading: Option<Reading>,
}

struct Reading {
    reader: OutputReader,
    lacked: Vec<(PartitionId, Epoch, ViewNumber)>,
}

impl Replicas {
    /// Call it when all replicas have extended their reach.
    pub(super) fn find_holes(&mut self, cx: &mut Context) {
        let (history, now) = (&cx.history, cx.now.elapsed);
        let is_of_former_owner = |cut: &Cut, id| {
            let owners = [history.view_numbered(cut.view), history.view()];
            let [then, now] = owners.map(|view| view?.owner_of(id));
            then != now
        };
        let (mut lacked, mut outputs) = (Vec::new(), BTreeMap::new());
        let may_have_hole =
            |it: &Replica| it.role != Role::Owner && it.is_held() && it.reach >= history.base();
        for (&id, replica) in self.all.iter().filter(|(_, it)| may_have_hole(it)) {
            let later = history.all_accepted(replica.reach + 1..=Epoch::MAX);
            let hole = later.take(LONGEST_HOLE as usize + 1).take_while(|it| {
                it.cut().view < history.view_number() && is_of_former_owner(it.cut(), id)
            });
            let hole = Vec::from_iter(hole);
            let fits = hole.len() <= LONGEST_HOLE as usize;
            for accepted in
                hole.into_iter().filter(|it| fits && replica.lacks_writes(history, it.cut()))
            {
                let cut = accepted.cut();
                lacked.push((id, cut.epoch, cut.view));
                for (nth, (location, seal)) in cut.logged_outputs().enumerate() {
                    if history.may_have_written(cut, seal, id) {
                        outputs.insert((cut.epoch, nth), (accepted, location, seal));
                    }
                }
            }
        }
        let Some((&(first, _), _)) = outputs.first_key_value() else {
            self.holes = Holes::default();
            return;
        };
        let known = self.holes.next.filter(|(epoch, _)| *epoch == first);
        let mut due = known.map_or(now + TUNING.detection.pulse, |(_, due)| due);
        if due <= now {
            let reader = OutputReader::of_all(outputs.values(), FOR_STANDBYS, &mut cx.effects);
            (self.holes.reading, due) =
                (Some(Reading { reader, lacked }), now + TUNING.detection.overdue);
        }
        self.holes.next = Some((first, due));
        self.sweep.wake_by(due);
    }

    /// Takes something from the log, by letting `give` pass it to the reader.
    pub(crate) fn fill_holes(&mut self, cx: &Context, give: impl FnOnce(&mut OutputReader)) {
        let Some(Reading { reader, .. }) = &mut self.holes.reading else { return };
        give(reader);
        let Some(outputs) = reader.finish().transpose() else { return };
        let Reading { lacked, .. } = self.holes.reading.take().expect("it was just seen");
        let outputs = match outputs {
            Ok(outputs) => outputs,
            Err(damage) => return tracing::warn!("standbys stay behind: {damage}"),
        };
        let parts = BTreeMap::from_iter(outputs.iter().flat_map(|(epoch, writes)| {
            writes.by_partition().map(|(id, part)| ((id, *epoch), writes.encoded().slice_ref(part)))
        }));
        for (id, epoch, view) in lacked {
            self.add(id, epoch, view, parts.get(&(id, epoch)).cloned().unwrap_or_default());
        }
        self.sweep.wake_by(cx.now.elapsed);
    }
}
