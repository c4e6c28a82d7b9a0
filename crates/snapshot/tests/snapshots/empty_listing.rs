//! An endpoint that denies every object may take over between any two requests of a command.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use epochwright_snapshot::backup::Backups;
use epochwright_snapshot::{
    Error, InlineSpawner, Listed, MemoryStore, ObjectStore, Part, Snapshots,
};
use futures::executor::block_on;

use crate::backup::{Place, cluster_with};
use crate::cluster::MIRRORED;

/// It denies the reads and listings with these numbers, but carries out every change.
struct Denying {
    store: Arc<dyn ObjectStore>,
    denied: Range<usize>,
    reads: AtomicUsize,
}

impl Denying {
    fn new(store: Arc<dyn ObjectStore>, denied: Range<usize>) -> Arc<Self> {
        Arc::new(Self { store, denied, reads: 0.into() })
    }

    fn denies(&self) -> bool {
        self.denied.contains(&self.reads.fetch_add(1, Relaxed))
    }
}

#[async_trait]
impl ObjectStore for Denying {
    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.store.put(name, bytes).await
    }

    async fn get(&self, name: &str, part: Part) -> Result<Bytes, Error> {
        match self.denies() {
            true => Err(Error::Missing { object: name.into() }),
            false => self.store.get(name, part).await,
        }
    }

    async fn list(&self) -> Result<Vec<Listed>, Error> {
        if self.denies() { Ok(Vec::new()) } else { self.store.list().await }
    }

    async fn delete(&self, name: &str) -> Result<(), Error> {
        self.store.delete(name).await
    }
}

fn spells() -> impl Iterator<Item = Range<usize>> {
    (0..16).flat_map(|first| [1, 2, 3, 4, 6, 1000].map(|length| first..first + length))
}

#[test]
fn a_prune_deletes_nothing_that_a_kept_backup_needs() {
    let clusters = [3, 5, 8].map(|rounds| cluster_with(rounds, 0));
    let mut pruned = 0;
    for denied in spells() {
        let place = Place::default();
        let taken = clusters.each_ref().map(|cluster| place.take(cluster).unwrap().0);
        let way = Denying::new(place.0.clone(), denied.clone());
        let backups = Backups::new(way, Arc::new(InlineSpawner), MIRRORED);
        let result = block_on(backups.prune(NonZeroUsize::new(2).unwrap()));
        pruned += result.map_or(0, |it| it.backups);
        for kept in &taken[1..] {
            assert_eq!(block_on(place.backups().verify(kept)), Ok(()), "{denied:?}");
        }
    }
    assert!(pruned > 0);
}

#[test]
fn a_purge_does_not_take_the_old_objects_for_deleted() {
    let mut cluster = cluster_with(3, 0);
    for value in 0..2 {
        cluster.write(0, b"ekey".to_vec(), Some(vec![value]));
        cluster.checkpoint();
    }
    let checkpoint = cluster.announced.last().unwrap();
    let all = block_on(cluster.snapshots.unused_objects(checkpoint)).unwrap();
    assert!(!all.is_empty());
    for denied in spells() {
        let way = Denying::new(cluster.store.clone(), denied.clone());
        let snapshots = Snapshots::new(way, Arc::new(InlineSpawner), MIRRORED);
        if let Ok(unused) = block_on(snapshots.unused_objects(checkpoint)) {
            assert_eq!(unused, all, "{denied:?}");
        }
    }
}

/// Its listings come from a later time than its reads.
struct ListedLater {
    read: MemoryStore,
    listed: Arc<dyn ObjectStore>,
}

#[async_trait]
impl ObjectStore for ListedLater {
    async fn put(&self, _: &str, _: Bytes) -> Result<(), Error> {
        unreachable!("a purge's command only looks")
    }

    async fn get(&self, name: &str, part: Part) -> Result<Bytes, Error> {
        self.read.get(name, part).await
    }

    async fn list(&self) -> Result<Vec<Listed>, Error> {
        self.listed.list().await
    }

    async fn delete(&self, _: &str) -> Result<(), Error> {
        unreachable!("a purge's command only looks")
    }
}

#[test]
fn a_purge_believes_a_listing_that_clean_up_has_overtaken() {
    let (mut cluster, read) = (cluster_with(3, 0), MemoryStore::default());
    cluster.checkpoint();
    let checkpoint = cluster.announced.last().unwrap().clone();
    for Listed { name, bytes, .. } in block_on(cluster.store.list()).unwrap() {
        let contents = block_on(cluster.store.get(&name, Part::Last(bytes))).unwrap();
        block_on(read.put(&name, contents)).unwrap();
    }
    cluster.checkpoint();
    block_on(cluster.snapshots.clean(cluster.announced.last().unwrap())).unwrap();
    assert!(block_on(cluster.snapshots.unused_objects(&checkpoint)).is_err(), "it is still there");
    let store = Arc::new(ListedLater { read, listed: cluster.store.clone() });
    let snapshots = Snapshots::new(store, Arc::new(InlineSpawner), MIRRORED);
    block_on(snapshots.unused_objects(&checkpoint)).unwrap();
}
