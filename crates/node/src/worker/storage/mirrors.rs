//! The [`Mirror`]s that this worker keeps of other workers' snapshots, so that it can answer their
//! successors' [shared reads](super::shared_reads) without the store.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use epochwright_cluster::{Checkpoint, View};
use epochwright_engine::{Epoch, WorkerIndex};
use epochwright_snapshot::{Mirror, SharedRead, Snapshots};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;

use super::shared_reads::reader_for;
use crate::tuning::TUNING;

#[derive(Clone)]
pub(super) struct Mirrors {
    /// By the owner's incarnation. `None` while the worker has no memory to spare.
    by_owner: Arc<Mutex<Option<BTreeMap<u64, Mirror>>>>,
    max_bytes: usize,
}

impl Mirrors {
    pub(super) fn new(max_bytes: usize) -> Self {
        Self { by_owner: Arc::new(Mutex::new(Some(BTreeMap::new()))), max_bytes }
    }

    pub(super) fn answer(&self, read: &SharedRead) -> Option<Bytes> {
        self.by_owner.lock().as_ref()?.values().find_map(|mirror| mirror.answer(read))
    }

    pub(super) fn allow(&self, is_allowed: bool) {
        let mut by_owner = self.by_owner.lock();
        *by_owner = is_allowed.then(|| by_owner.take().unwrap_or_default());
    }

    /// Follows the checkpoints that `view` announces. Until the first of them, a recovery still loads
    /// what the previous view stored, so that view's mirrors stay.
    pub(super) async fn follow(
        &self,
        snapshots: &Snapshots,
        view: &View,
        me: WorkerIndex,
        mut announced: watch::Receiver<Epoch>,
    ) {
        if announced.changed().await.is_err() {
            return;
        }
        let me = &view.members[usize::from(me)];
        let owners = (0..).zip(&view.members);
        let owners = owners.filter(|(_, owner)| reader_for(owner, &view.members) == Some(me));
        let owners = BTreeMap::from_iter(owners.map(|(index, owner)| (owner.incarnation, index)));
        if let Some(by_owner) = &mut *self.by_owner.lock() {
            by_owner.retain(|owner, _| owners.contains_key(owner));
        }
        let max_bytes = (self.max_bytes / owners.len().max(1)) as u64;
        let turn = TUNING.shared_reads.mirror_spread.mul_f64(rand::random());
        announced.mark_changed();
        while announced.changed().await.is_ok() {
            sleep(turn).await;
            let checkpoint =
                &Checkpoint { epoch: *announced.borrow_and_update(), view: view.clone() };
            join_all(owners.iter().map(|(&owner, &index)| async move {
                let previous =
                    self.by_owner.lock().as_ref()?.get(&owner).cloned().unwrap_or_default();
                let mirror = snapshots.mirror(checkpoint, index, &previous, max_bytes).await;
                let mirror = mirror
                    .inspect_err(|error| tracing::debug!(%error, "a mirror is behind"))
                    .ok()?;
                self.by_owner.lock().as_mut()?.insert(owner, mirror)
            }))
            .await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use epochwright_cluster::{Member, next_view};
    use epochwright_engine::Secret;
    use epochwright_snapshot::{InlineSpawner, MemoryStore, ObjectStore, Part};

    use super::*;

    fn members(count: u64) -> Vec<Member> {
        let member = |n: u64| Member {
            name: n.to_string(),
            incarnation: n,
            address: format!("machine-{}:{n}", n / 8),
            ..Member::default()
        };
        (0..count).map(member).collect()
    }

    #[test]
    fn a_mirror_is_on_another_machine_and_stays_while_that_machine_does() {
        let all = members(96);
        let survivors = &all[8..];
        for owner in &all {
            let reader = reader_for(owner, &all).unwrap();
            assert_ne!(reader.machine(), owner.machine());
            assert!(!survivors.contains(reader) || reader_for(owner, survivors) == Some(reader));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn mirrors_follow_checkpoints_and_give_way_to_a_shortage_of_memory() {
        let store = Arc::new(MemoryStore::default());
        let snapshots = Snapshots::new(store.clone(), Arc::new(InlineSpawner), Default::default());
        let view = next_view(None, members(2), 2, Secret::PUBLIC);
        let writer = snapshots.resume(&view, 0, None).await.unwrap();
        let (mirrors, (announce, announced)) = (Mirrors::new(1 << 20), watch::channel(0));
        let is_mirrored = async |epoch| {
            writer.stage(epoch, Vec::new()).await.store().await.unwrap();
            announce.send_replace(epoch);
            sleep(Duration::from_secs(1)).await;
            let object = store.list().await.unwrap().into_iter().max().unwrap().name;
            mirrors
                .answer(&SharedRead { object, span: Part::Last(9), wanted: Part::Last(9) })
                .is_some()
        };
        let checking = async {
            assert!(is_mirrored(1).await && is_mirrored(2).await);
            mirrors.allow(false);
            assert!(mirrors.by_owner.lock().is_none() && !is_mirrored(3).await);
            mirrors.allow(true);
            assert!(is_mirrored(4).await);
        };
        tokio::select! {
            () = mirrors.follow(&snapshots, &view, 1, announced) => panic!("the view is not over"),
            () = checking => {}
        }
    }
}
