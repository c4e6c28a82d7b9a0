//! Fetching a large value: it must be the right one, wherever it has moved, and take few requests.

use epochwright_cluster::ProgressCounter;
use epochwright_engine::{Absent, Partition, Placement, Secret};
use epochwright_snapshot::{Check, Error, LoadProgress, ObjectStore, Part, Tuning, Writer};
use futures::FutureExt;
use futures::channel::oneshot;
use futures::executor::block_on;
use std::sync::Arc;
use std::sync::mpsc;

use crate::cluster::{Cluster, NO_PARITY};

/// An entity's key and a field's ID, behind a kind.
pub(crate) fn key(kind: &str, entity: u32) -> Vec<u8> {
    format!("{kind}type{entity:05}\x01\0\0\0").into()
}

pub(crate) fn absent(entity: u32, value: &[u8]) -> Absent {
    let length = u32::try_from(value.len()).unwrap();
    let value_id = [&length.to_le_bytes()[..], blake3::hash(value).as_bytes()].concat();
    let mut partition = Partition::empty(0, Secret::PUBLIC);
    partition.restore(&key("h", entity), &value_id).unwrap();
    partition.absent_values().next().unwrap()
}

/// Fetches a field from an intact store that holds `stored`, for a partition that expects
/// `awaited`.
fn fetch(stored: &[u8], awaited: &[u8]) -> Result<usize, Error> {
    let mut cluster = Cluster::new(Tuning::TINY, Placement::even(1, 1));
    cluster.write(0, key("f", 0), Some(stored.to_vec()));
    cluster.checkpoint();
    block_on(cluster.writers[0].fetch_value(&absent(0, awaited), false)).map(|found| found.len())
}

/// Its block's checksum is right, as it would be if the store gave another version of the field.
#[test]
fn a_large_value_that_does_not_match_its_hash_is_refused() {
    assert_eq!(fetch(&[1; 300], &[1; 300]), Ok(1));
    for other in [&[2; 300][..], &[1; 301]] {
        let error = fetch(other, &[1; 300]).unwrap_err();
        assert!(matches!(error, Error::Corrupt { .. }), "{error}");
        assert!(error.to_string().contains("does not match its hash"), "{error}");
    }
}

#[test]
fn a_damaged_value_does_not_harm_its_neighbours() {
    let mut cluster = Cluster::new(NO_PARITY, Placement::even(1, 1));
    (0..5).for_each(|n| cluster.write(0, key("f", n.into()), Some(vec![n; 300])));
    cluster.checkpoint();
    cluster.flip_a_bit_in(&[2; 300]);
    for n in 0..5 {
        let fetched = block_on(cluster.writers[0].fetch_value(&absent(n.into(), &[n; 300]), true));
        assert_eq!(fetched.is_ok(), n != 2, "{n}");
    }
}

#[test]
fn a_value_is_found_although_its_object_is_merged_and_deleted_during_the_read() {
    let mut cluster = Cluster::new(Tuning::TINY, Placement::even(1, 1));
    cluster.write(0, key("f", 0), Some(vec![1; 300]));
    cluster.checkpoint();
    let (writer, wanted) = (cluster.writers[0].clone(), absent(0, &[1; 300]));
    let (open, gate) = oneshot::channel();
    *cluster.store.gate.lock() = Some(gate);
    let mut fetching = Box::pin(writer.fetch_value(&wanted, false));
    assert!(fetching.as_mut().now_or_never().is_none());

    for round in 0..8 {
        cluster.write(0, key("f", 1), Some(vec![round; 300]));
        cluster.checkpoint();
        cluster.compact();
        cluster.clean();
    }
    assert!(cluster.load(&cluster.announced[0]).is_err(), "the first object is still there");
    drop(open);
    assert!(wanted.matches(&block_on(fetching).unwrap()[0]));
}

#[test]
fn a_value_takes_one_request_however_many_segments_there_are_and_a_short_one_brings_others() {
    let mut cluster = Cluster::new(Tuning::default(), Placement::even(1, 1));
    for entity in 0..5000 {
        let bytes = if entity < 50 { 30_000 } else { 300 };
        cluster.write(0, key("f", entity), Some(vec![entity as u8; bytes]));
        if entity < 50 || entity == 4999 {
            cluster.checkpoint();
        }
    }
    cluster.change_view(Placement::even(1, 1));
    let fetch = |entity: u32, bytes: usize| {
        let (wanted, before) =
            (absent(entity, &vec![entity as u8; bytes]), *cluster.store.traffic.lock());
        let found = block_on(cluster.writers[0].fetch_value(&wanted, true)).unwrap();
        let after = *cluster.store.traffic.lock();
        assert!(found.iter().any(|found| wanted.matches(found)));
        assert_eq!(after.gets - before.gets, 1);
        (found.len(), after.read - before.read)
    };
    assert!(matches!(fetch(7, 30_000), (1, ..30_100)));
    assert!(matches!(fetch(2500, 300), (150.., ..=65_536)));
}

#[test]
fn a_check_sees_each_live_value_once_and_then_only_the_changes() {
    let mut cluster = Cluster::new(Tuning::TINY, Placement::even(2, 1));
    for round in 0..2 {
        for entity in 0..100 {
            let value = (round == 0 || entity % 10 > 0).then(|| noise(entity + round));
            cluster.write(entity as usize % 2, key("f", entity), value);
        }
        cluster.checkpoint();
    }
    cluster.write(1, key("f", 1), Some(noise(7)));
    cluster.checkpoint();

    let (seen, entries) = mpsc::channel();
    let check: Check = Arc::new(move |key, value| {
        seen.send((key.to_vec(), value.to_vec())).unwrap();
        Ok(())
    });
    let [.., before, _] = &cluster.announced[..] else { panic!("too few checkpoints") };
    block_on(cluster.snapshots.check(before, &[0, 1], &check)).unwrap();
    let mut found = Vec::from_iter(entries.try_iter());
    let live = (0..100).filter(|entity| entity % 10 > 0);
    let mut expected = Vec::from_iter(live.map(|entity| (key("f", entity), noise(entity + 1))));
    found.sort();
    expected.sort();
    assert!(found == expected);

    let mut changes = epochwright_engine::Changes::default();
    [6, 7].into_iter().for_each(|seed| changes.put(&key("f", 1), &noise(seed)));
    changes.delete(&key("f", 2));
    block_on(cluster.snapshots.check_changes(changes, &check)).unwrap();
    assert_eq!(Vec::from_iter(entries.try_iter()), [(key("f", 1), noise(7))]);
}

#[test]
fn a_check_shows_progress_after_each_entry() {
    let mut cluster = Cluster::new(Tuning::default(), Placement::even(1, 1));
    (0..100).for_each(|entity| cluster.write(0, key("f", entity), Some(noise(entity))));
    cluster.checkpoint();

    let (counter, (seen, counts)) = (ProgressCounter::default(), mpsc::channel());
    let snapshots = LoadProgress::new(&counter).attempt(&cluster.snapshots);
    let check: Check = Arc::new(move |_, _| {
        seen.send(counter.read()).unwrap();
        Ok(())
    });
    block_on(snapshots.check(cluster.announced.last().unwrap(), &[0], &check)).unwrap();
    let counts = Vec::from_iter(counts.try_iter());
    assert!(counts.len() == 100 && counts.is_sorted_by(|a, b| a < b), "{counts:?}");
}

#[test]
fn an_object_that_is_lost_or_cut_short_costs_only_what_is_gone_until_it_is_put_back() {
    for (left, gone) in [(None, 3..6), (Some(500), 4..6)] {
        let mut cluster = Cluster::new(NO_PARITY, Placement::even(1, 1));
        for n in 0..9 {
            cluster.write(0, key("f", n), Some(noise(n)));
            if n % 3 == 2 {
                cluster.checkpoint();
            }
        }
        let (name, store) = ("v000001-w000-e000000000002.checkpoint", cluster.store.clone());
        let sound = block_on(store.get(name, Part::Last(u64::MAX))).unwrap();
        block_on(store.delete(name)).unwrap();
        left.inspect(|left| block_on(store.objects.put(name, sound.slice(..*left))).unwrap());
        let spawner = Arc::new(epochwright_snapshot::InlineSpawner);
        cluster.snapshots = epochwright_snapshot::Snapshots::new(store.clone(), spawner, NO_PARITY);
        cluster.change_view(Placement::even(1, 1));
        let is_found =
            |n| block_on(cluster.writers[0].fetch_value(&absent(n, &noise(n)), true)).is_ok();
        assert!((0..9).filter(|n| !is_found(*n)).eq(gone));
        block_on(store.put(name, sound)).unwrap();
        assert!((0..9).all(is_found));
    }
}

fn noise(seed: u32) -> Vec<u8> {
    let mut bytes = vec![0; 300];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

/// A store of which only one endpoint answers, and whether its listing repeats a denial.
struct Lone(Arc<dyn ObjectStore>, bool);

#[async_trait::async_trait]
impl ObjectStore for Lone {
    async fn get(&self, name: &str, part: Part) -> Result<bytes::Bytes, Error> {
        if self.1 { self.0.get(name, part).await } else { self.get_confirmed(name, part).await }
    }

    async fn get_confirmed(&self, name: &str, part: Part) -> Result<bytes::Bytes, Error> {
        self.0.get(name, part).await.map_err(|_| Error::Doubted { object: name.into() })
    }

    async fn put(&self, name: &str, bytes: bytes::Bytes) -> Result<(), Error> {
        self.0.put(name, bytes).await
    }

    async fn list(&self) -> Result<Vec<epochwright_snapshot::Listed>, Error> {
        self.0.list().await
    }

    async fn delete(&self, name: &str) -> Result<(), Error> {
        self.0.delete(name).await
    }
}

#[test]
fn an_object_that_may_be_lost_delays_only_its_own_values() {
    fetch_from_a_lone_endpoint(false, Writer::clone);
}

#[test]
fn a_replay_waits_for_a_value_that_one_endpoint_and_its_listing_deny() {
    fetch_from_a_lone_endpoint(true, Writer::sceptical);
}

fn fetch_from_a_lone_endpoint(is_denial_repeated: bool, reader: fn(&Writer) -> Writer) {
    let mut cluster = Cluster::new(NO_PARITY, Placement::even(1, 1));
    for n in 0..2 {
        cluster.write(0, key("f", n), Some(noise(n)));
        cluster.checkpoint();
    }
    let (name, store) = ("v000001-w000-e000000000001.checkpoint", cluster.store.clone());
    let sound = block_on(store.get(name, Part::Last(u64::MAX))).unwrap();
    block_on(store.delete(name)).unwrap();
    let spawner = Arc::new(epochwright_snapshot::InlineSpawner);
    cluster.snapshots = epochwright_snapshot::Snapshots::new(store.clone(), spawner, NO_PARITY)
        .through(|it| Lone(it, is_denial_repeated));
    cluster.change_view(Placement::even(1, 1));
    let writer = reader(&cluster.writers[0]);
    let fetch = |n| block_on(writer.fetch_value(&absent(n, &noise(n)), true)).map(drop);
    assert!(fetch(1).is_ok() && fetch(0).unwrap_err().is_transient());
    block_on(store.put(name, sound)).unwrap();
    assert_eq!(fetch(0), Ok(()));
}
