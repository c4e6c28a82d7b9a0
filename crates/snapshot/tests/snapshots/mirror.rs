//! Mirrors: what they save and cost, and that an incomplete one does no harm.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use epochwright_engine::{Partition, PartitionId, Placement, WorkerIndex, kind};
use epochwright_snapshot::{Mirror, SharedRead, SharedReaders, Tuning};
use futures::executor::block_on;

use crate::cluster::{Cluster, Map};
use crate::unreliable::Traffic;

const PARTITIONS: PartitionId = 12;

struct Reader(Mirror);

#[async_trait]
impl SharedReaders for Reader {
    async fn read(&self, _: WorkerIndex, read: SharedRead) -> Option<Bytes> {
        self.0.answer(&read)
    }
}

/// One worker, and a mirror of it.
struct Mirrored {
    cluster: Cluster,
    mirror: Mirror,
}

impl Mirrored {
    fn new() -> Self {
        let cluster = Cluster::new(Tuning::default(), Placement::even(PARTITIONS, 1));
        Self { cluster, mirror: Mirror::default() }
    }

    fn checkpoint(&mut self, kind: u8) {
        let round = self.cluster.epoch as u8;
        for partition in 0..PARTITIONS as usize {
            self.cluster.write(partition, vec![kind, round], Some(vec![round, partition as u8]));
        }
        self.cluster.checkpoint();
    }

    /// Returns how many requests the update made.
    fn update(&mut self, max_bytes: u64) -> u64 {
        let Cluster { snapshots, announced, store, .. } = &self.cluster;
        *store.traffic.lock() = Traffic::default();
        let newest = announced.last().unwrap();
        self.mirror = block_on(snapshots.mirror(newest, 0, &self.mirror, max_bytes)).unwrap();
        store.traffic.lock().gets
    }

    /// Loads one partition as a successor would, and counts the store's requests too.
    fn load<S: epochwright_snapshot::Sink>(&self, id: PartitionId) -> (S, u64) {
        let Cluster { snapshots, announced, store, .. } = &self.cluster;
        *store.traffic.lock() = Traffic::default();
        let (newest, reader) = (announced.last().unwrap(), Arc::new(Reader(self.mirror.clone())));
        let sharing = block_on(snapshots.sharing(newest, &[id], reader)).unwrap();
        let loaded = block_on(sharing.load_without_values(newest, &[id])).unwrap().remove(0);
        (loaded, store.traffic.lock().gets)
    }

    /// Checks every partition, and returns the most requests that one needed.
    fn requests_of_a_load(&self) -> u64 {
        let load = |id| {
            let (loaded, requests) = self.load::<Map>(id);
            assert_eq!(loaded, self.cluster.state[id as usize]);
            requests
        };
        (0..PARTITIONS).map(load).max().unwrap()
    }
}

#[test]
fn a_load_needs_no_store_and_each_object_costs_one_request() {
    let (mut mirrored, mut requests) = (Mirrored::new(), 0);
    for _ in 0..40 {
        mirrored.checkpoint(kind::ENTITY);
        requests += mirrored.update(u64::MAX);
        assert_eq!(mirrored.requests_of_a_load(), 0);
        mirrored.cluster.compact();
        mirrored.cluster.clean();
    }
    assert!(requests <= 40 + 40 / 8, "{requests}");
}

#[test]
fn it_has_the_hashes_of_replies() {
    let mut mirrored = Mirrored::new();
    for _ in 0..12 {
        mirrored.checkpoint(kind::REPLY);
        mirrored.update(u64::MAX);
        mirrored.cluster.compact();
    }
    let (partition, requests) = mirrored.load::<Partition>(3);
    assert_eq!((partition.old_ids(), requests), (12, 0));
}

#[test]
fn a_new_mirror_fills_a_few_requests_at_a_time() {
    let mut mirrored = Mirrored::new();
    (0..13).for_each(|_| mirrored.checkpoint(kind::ENTITY));
    for missing in [8, 4, 0] {
        assert_eq!(mirrored.update(u64::MAX), 5);
        assert_eq!(mirrored.requests_of_a_load(), missing);
    }
}

#[test]
fn the_store_supplies_what_is_too_new_or_does_not_fit() {
    let mut mirrored = Mirrored::new();
    for _ in 0..3 {
        mirrored.checkpoint(kind::ENTITY);
        mirrored.update(u64::MAX);
    }
    mirrored.checkpoint(kind::ENTITY);
    assert_eq!(mirrored.requests_of_a_load(), 3, "the manifest twice, and one segment");
    assert_eq!(mirrored.update(0), 1);
    assert_eq!(mirrored.requests_of_a_load(), 4, "a lower limit also drops what was there");
}
