//! What must hold of every cut and view, beyond the rules that accept them.
//!
//! A writer checks a record before it appends it, so a bug costs one process and never reaches the log.
//! Workers check again as they read. [`ControlLog`](super::ControlLog) does not, since it takes any record.

use epochwright_engine::Epoch;

use crate::readers::MAX_READERS_PER_SHARD;
use crate::{Cut, View};

impl Cut {
    /// The arguments describe the cut before this one.
    pub(crate) fn assert_follows(&self, epoch: Epoch, time: u64, ends: &[u64]) {
        assert_eq!(self.epoch, epoch + 1, "a gap in the cuts");
        assert!(self.stamp.time >= time, "the cluster's time went back after epoch {epoch}");
        assert!(
            self.ends.iter().zip(ends).all(|(new, old)| new >= old),
            "a shard's end went back after epoch {epoch}"
        );
        let readers = MAX_READERS_PER_SHARD * self.ends.len();
        assert!(
            self.inputs.iter().all(|(reader, _)| usize::from(*reader) < readers),
            "a cut has input from a reader that no view can have"
        );
        if let Some(checkpoint) = &self.checkpoint {
            assert!(checkpoint.epoch <= epoch, "a checkpoint is announced before its cut");
            let handed_over = self.metadata.handover.as_ref().map(|it| it.number);
            let view = handed_over.unwrap_or(checkpoint.view.number);
            assert_eq!(view, self.view, "a checkpoint outlived its home view");
        }
    }
}

impl View {
    pub(crate) fn assert_places_every_partition(&self) {
        let (workers, owners) = (self.placement.workers, &self.placement.owners);
        assert_eq!(usize::from(workers), self.members.len(), "a placement for other members");
        assert!(
            self.partitions().flat_map(|id| self.holders(id)).all(|worker| worker < workers),
            "a partition is placed outside its view"
        );
        assert!(
            [&self.standbys, &self.second_standbys]
                .iter()
                .all(|it| [0, owners.len()].contains(&it.len())),
            "standbys are listed for other partitions"
        );
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use epochwright_engine::Stamp;

    use super::*;

    #[test]
    fn a_cut_must_continue_the_epochs_the_time_and_the_shards() {
        let stamp = Stamp { time: 50, seed: 0 };
        let cut = Cut { epoch: 8, stamp, ends: vec![3, 4], ..Cut::default() };
        let follows = |epoch, time, ends: [u64; 2]| {
            catch_unwind(AssertUnwindSafe(|| cut.assert_follows(epoch, time, &ends))).is_ok()
        };
        assert!(follows(7, 50, [3, 2]));
        assert!(!follows(6, 50, [3, 2]));
        assert!(!follows(7, 51, [3, 2]));
        assert!(!follows(7, 50, [3, 5]));
    }
}
