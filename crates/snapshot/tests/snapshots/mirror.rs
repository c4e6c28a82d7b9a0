//! Whichever one object is lost, a recovery loads every row, entry and request ID.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use epochwright_cluster::{Checkpoint, RestorePoint};
use epochwright_engine::expiry::Second;
use epochwright_engine::{IdHash, Malformed, PartitionId, Placement, Secret, kind};
use epochwright_snapshot::backup::{Backups, Flaws, Trust};
use epochwright_snapshot::{
    Error, InlineSpawner, MemoryStore, ObjectStore, Sink, Snapshots, Tuning,
};
use futures::executor::block_on;

use crate::cluster::{Cluster, MIRRORED, Map};
use crate::repair::{read, round};

/// What a worker gets from a load.
#[derive(Debug, Default, PartialEq)]
struct Loaded(Map, BTreeSet<IdHash>);

impl Sink for Loaded {
    fn empty(_: PartitionId, _: Secret) -> Self {
        Self::default()
    }

    fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), Malformed> {
        self.0.restore(key, value)
    }

    fn restore_old_ids(&mut self, lists: &[&[IdHash]], _: usize) {
        self.1.extend(lists.concat());
    }

    fn lose_ids(&mut self, _: Option<Second>) {
        panic!("an ID that was never used would be refused");
    }
}

/// Small slices, so that a load also needs the segments' indexes.
const SLICED: Tuning = Tuning { slice_bytes: 256, ..MIRRORED };

/// Each round overwrites and deletes some of what earlier ones wrote, in every kind.
fn cluster(tuning: Tuning) -> Cluster {
    let mut cluster = Cluster::new(tuning, Placement::even(2, 2));
    block_on(cluster.snapshots.claim(Secret::PUBLIC)).unwrap();
    for round in 0..13 {
        cluster.compact();
        for (partition, key) in (0..2).flat_map(|it| (round..round + 4).map(move |key| (it, key))) {
            for kind in [kind::ENTITY, kind::ENTRY, kind::OUTBOX] {
                let is_deleted = key == round && key % 2 == 0;
                cluster.write(partition, vec![kind, key], (!is_deleted).then(|| vec![round; 30]));
            }
            cluster.write(partition, vec![kind::DEFERRED], Some(vec![round]));
            cluster.write(partition, vec![kind::REPLY, round, key], Some(vec![round]));
        }
        cluster.write_large(&[round % 5], Some(vec![round; 300]));
        cluster.checkpoint();
    }
    block_on(cluster.snapshots.clean(newest(&cluster))).unwrap();
    cluster
}

/// Asserts that no mirror has outlived its object, and that the mirrors alone are enough for a recovery.
pub(crate) fn check_mirrors(cluster: &Cluster) {
    let (store, only_mirrors) = (&cluster.store.objects, Arc::<MemoryStore>::default());
    for (name, bytes) in mirrors(store) {
        read(store, name.strip_prefix("mirror-").unwrap());
        block_on(only_mirrors.put(&name, bytes)).unwrap();
    }
    let all = Vec::from_iter(0..cluster.state.len() as PartitionId);
    let load = |snapshots: &Snapshots| {
        block_on(snapshots.recovering().load_without_values::<Loaded>(newest(cluster), &all))
    };
    let from_mirrors = load(&Snapshots::new(only_mirrors, Arc::new(InlineSpawner), MIRRORED));
    assert_eq!(from_mirrors, Ok(load(&cluster.snapshots).unwrap()));
}

fn newest(cluster: &Cluster) -> &Checkpoint {
    cluster.announced.last().unwrap()
}

fn recover(snapshots: &Snapshots, checkpoint: &Checkpoint) -> Result<Vec<Loaded>, Error> {
    block_on(snapshots.check_claim(Secret::PUBLIC))?;
    block_on(snapshots.recovering().load_without_values(checkpoint, &[0, 1]))
}

fn objects(store: &dyn ObjectStore) -> Vec<(String, Bytes)> {
    let listed = block_on(store.list()).unwrap().into_iter();
    listed.map(|it| (it.name.clone(), read(store, &it.name))).collect()
}

fn mirrors(store: &dyn ObjectStore) -> Vec<(String, Bytes)> {
    objects(store).into_iter().filter(|(name, _)| name.starts_with("mirror-v")).collect()
}

/// Calls `check` while each object is gone, empty, cut short or overwritten.
fn without_each(store: &dyn ObjectStore, mut check: impl FnMut(&str)) {
    for (name, sound) in objects(store) {
        block_on(store.delete(&name)).unwrap();
        check(&name);
        let holed =
            Vec::from_iter(sound.iter().zip(0..).map(|(it, at)| it ^ u8::from(at % 200 == 9)));
        for left in [Bytes::new(), sound.slice(..sound.len().min(90)), holed.into(), sound] {
            block_on(store.put(&name, left)).unwrap();
            check(&name);
        }
    }
}

#[test]
fn no_single_lost_object_changes_what_a_recovery_loads() {
    for tuning in [Tuning::DEFAULT, SLICED] {
        let cluster = cluster(tuning);
        let expected = Ok(recover(&cluster.snapshots, newest(&cluster)).unwrap());
        without_each(&cluster.store.objects, |name| {
            assert_eq!(recover(&cluster.snapshots, newest(&cluster)), expected, "{name}");
        });
    }
}

#[test]
fn rows_that_are_lost_twice_are_never_taken_for_absent() {
    let cluster = cluster(Tuning::DEFAULT);
    let (name, store) = ("v000001-w000-e000000000012.checkpoint", &cluster.store.objects);
    let (mirror, expected) =
        (format!("mirror-{name}"), recover(&cluster.snapshots, newest(&cluster)));
    let (sound, missing) = (read(store, &mirror), Err(Error::Missing { object: name.into() }));
    block_on(store.delete(name)).unwrap();
    for at in 0..200 {
        let mut flipped = sound.to_vec();
        flipped[at] ^= 1;
        for left in [flipped.into(), sound.slice(..at)] {
            block_on(store.put(&mirror, left)).unwrap();
            let loaded = recover(&cluster.snapshots, newest(&cluster));
            assert!(loaded == expected || loaded == missing, "at {at}: {loaded:?}");
        }
    }
    block_on(store.delete(&mirror)).unwrap();
    assert_eq!(recover(&cluster.snapshots, newest(&cluster)), missing);
}

#[test]
fn a_mirror_has_no_large_value_and_no_reply() {
    let mut cluster = Cluster::new(Tuning::DEFAULT, Placement::even(1, 1));
    let noise =
        Vec::from_iter((0..1000_u32).flat_map(|it| *blake3::hash(&it.to_le_bytes()).as_bytes()));
    cluster.write_large(b"key", Some(noise.clone()));
    cluster.write(0, b"rid".into(), Some(noise));
    cluster.checkpoint();
    assert!(mirrors(&cluster.store.objects)[0].1.len() < 1000);
}

#[test]
fn a_mirror_is_deleted_with_its_object() {
    let cluster = cluster(SLICED);
    for (name, _) in mirrors(&cluster.store.objects) {
        read(&cluster.store.objects, name.strip_prefix("mirror-").unwrap());
    }
    let late = "mirror-v000001-w000-e000000000000.checkpoint";
    block_on(cluster.store.put(late, Bytes::new())).unwrap();
    let awaited_by_a_purge = block_on(cluster.snapshots.unused_objects(newest(&cluster)));
    assert_eq!(awaited_by_a_purge.unwrap(), [late.to_owned()].into());
}

/// An earlier release wrote no mirrors, and one before that no parity.
#[test]
fn a_scrub_makes_each_missing_or_damaged_mirror_again() {
    for tuning in [Tuning::DEFAULT, Tuning { writes_parity: false, ..Tuning::DEFAULT }] {
        let cluster = cluster(tuning);
        let (store, sound) = (&cluster.store.objects, objects(&cluster.store.objects));
        for damage in 0..3 {
            for (name, bytes) in mirrors(store) {
                let longer = [&bytes[..], &[0]].concat().into();
                match [None, Some(bytes.slice(..bytes.len() - 1)), Some(longer)][damage].take() {
                    Some(left) => block_on(store.put(&name, left)).unwrap(),
                    None => block_on(store.delete(&name)).unwrap(),
                }
            }
            for writer in &cluster.writers {
                assert_eq!(round(&mut writer.scrub(0)), damage > 0);
            }
            assert!(objects(store) == sound);
        }
    }
}

#[test]
fn a_scrub_adds_mirrors_only_while_the_store_has_room() {
    let cluster = cluster(Tuning::DEFAULT);
    let (store, with_mirrors) = (&cluster.store.objects, cluster.stored_bytes());
    mirrors(store).iter().for_each(|(name, _)| block_on(store.delete(name)).unwrap());
    let without = cluster.stored_bytes();
    for (room, expected) in [(0, without), (u64::MAX, with_mirrors)] {
        for mut scrub in cluster.writers.iter().map(|writer| writer.scrub(0)) {
            scrub.set_room(room);
            round(&mut scrub);
        }
        assert_eq!(cluster.stored_bytes(), expected);
    }
}

#[test]
fn a_restored_store_has_mirrors() {
    let cluster = cluster(Tuning::DEFAULT);
    let [place, store] = [(); 2].map(|()| Arc::<MemoryStore>::default());
    let backups = Backups::new(place, Arc::new(InlineSpawner), Tuning::DEFAULT);
    let target = Snapshots::new(store.clone(), Arc::new(InlineSpawner), Tuning::DEFAULT);
    let point = RestorePoint::new(newest(&cluster), 0, Default::default());
    let (backup, _) =
        block_on(backups.take(&cluster.snapshots, newest(&cluster), point, 1)).unwrap();
    let restore = || block_on(backups.restore(&backup, &target, 7, || 1000)).unwrap().checkpoint();
    let [_, checkpoint] = [restore(), restore()];
    let expected = Ok(recover(&target, &checkpoint).unwrap());
    without_each(&*store, |name| assert_eq!(recover(&target, &checkpoint), expected, "{name}"));
}

#[test]
fn a_backup_has_all_that_is_in_the_mirror_of_a_lost_object() {
    for lost in
        objects(&cluster(Tuning::DEFAULT).store.objects).iter().filter(|it| it.0.starts_with('v'))
    {
        let cluster = cluster(Tuning::DEFAULT);
        let restored = || {
            let [place, store] = [(); 2].map(|()| Arc::<MemoryStore>::default());
            let backups = Backups::new(place, Arc::new(InlineSpawner), Tuning::DEFAULT);
            let target = Snapshots::new(store, Arc::new(InlineSpawner), Tuning::DEFAULT);
            let (flaws, last) =
                (Flaws { accepts_loss: true, ..Flaws::default() }, newest(&cluster));
            let point = RestorePoint::new(last, 0, Default::default());
            let taking =
                backups.take_accepting(flaws, Trust::Nothing, &cluster.snapshots, last, point, 1);
            let point =
                block_on(backups.restore(&block_on(taking).unwrap().0, &target, 7, || 1000));
            recover(&target, &point.unwrap().checkpoint()).unwrap()
        };
        let expected = restored();
        block_on(cluster.store.delete(&lost.0)).unwrap();
        assert_eq!(restored(), expected, "{}", lost.0);
    }
}

#[test]
fn a_backup_does_not_read_a_damaged_object_again_for_each_segment() {
    let mut cluster = Cluster::new(Tuning::DEFAULT, Placement::even(200, 1));
    block_on(cluster.snapshots.claim(Secret::PUBLIC)).unwrap();
    for partition in 0..200 {
        cluster.write(partition, vec![kind::ENTITY, 1], Some(vec![1; 30]));
        cluster.write(partition, vec![kind::REPLY, 1, 1], Some(vec![1]));
    }
    cluster.checkpoint();
    let store = &cluster.store.objects;
    for (name, bytes) in objects(store).iter().filter(|it| it.0.starts_with('v')) {
        block_on(store.put(name, vec![0; bytes.len()].into())).unwrap();
    }
    let place = Arc::<MemoryStore>::default();
    let backups = Backups::new(place, Arc::new(InlineSpawner), Tuning::DEFAULT);
    let (flaws, last) = (Flaws { accepts_loss: true, ..Flaws::default() }, newest(&cluster));
    let point = RestorePoint::new(last, 0, Default::default());
    *cluster.store.traffic.lock() = Default::default();
    let taking = backups.take_accepting(flaws, Trust::Nothing, &cluster.snapshots, last, point, 1);
    assert_eq!(block_on(taking).unwrap().0.lost_objects().len(), 1);
    let traffic = *cluster.store.traffic.lock();
    assert!(traffic.gets < 100 && traffic.read < 20 * cluster.stored_bytes(), "{traffic:?}");
}
