//! Deleted entries leave the store: most of them by themselves, and all of them in a purge.

use std::collections::BTreeSet;

use epochwright_engine::{Epoch, Placement};
use epochwright_snapshot::{ObjectStore, Part, StoredEntry, Tuning, decode_object};
use futures::executor::block_on;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::cluster::{Cluster, MIRRORED, retry};
use crate::mirror::check_mirrors;

const PARTITIONS: usize = 4;

fn stored(cluster: &Cluster) -> BTreeSet<StoredEntry> {
    let objects = block_on(cluster.store.objects.list()).unwrap().into_iter();
    let decoded = objects.flat_map(|object| {
        let bytes = block_on(cluster.store.objects.get(&object.name, Part::Last(object.bytes)));
        decode_object(&object.name, &bytes.unwrap()).unwrap()
    });
    decoded.collect()
}

fn live(cluster: &Cluster) -> BTreeSet<StoredEntry> {
    let entries = cluster.state.iter().flat_map(|map| &map.0);
    entries.map(|(key, value)| (key.clone(), Some(value.clone()))).collect()
}

fn tick(cluster: &mut Cluster) {
    cluster.checkpoint();
    cluster.compact();
    cluster.clean();
}

/// Makes some changes, and returns them. No two values are equal, and a reply is written only once.
fn change(cluster: &mut Cluster, random: &mut StdRng) -> Vec<StoredEntry> {
    let count = [1, 5, 60][random.random_range(0..3)];
    let mut write = |_| {
        let (partition, kind) =
            (random.random_range(0..PARTITIONS), b"eefmr"[random.random_range(0..5)]);
        let number: u64 = if kind == b'r' { random.random() } else { random.random_range(0..40) };
        let key = [&[kind, partition as u8][..], &number.to_le_bytes()].concat();
        let value =
            (kind == b'r' || random.random_bool(0.7)).then(|| random.random::<[u8; 12]>().to_vec());
        cluster.write(partition, key.clone(), value.clone());
        (key, value)
    };
    (0..count).map(&mut write).collect()
}

fn unpurged_bytes(cluster: &Cluster, through: Epoch) -> u64 {
    retry(|| cluster.snapshots.unpurged_bytes(cluster.announced.last().unwrap(), through)).unwrap()
}

fn unused_objects(cluster: &Cluster) -> BTreeSet<String> {
    retry(|| cluster.snapshots.unused_objects(cluster.announced.last().unwrap())).unwrap()
}

#[test]
fn a_purge_leaves_only_what_was_live_or_came_later() {
    purge_among_changes(Tuning::TINY);
}

#[test]
fn a_purge_leaves_no_mirror_of_what_it_has_removed() {
    purge_among_changes(MIRRORED);
}

fn purge_among_changes(tuning: Tuning) {
    let mut removed = 0;
    for seed in 0..150 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut cluster = Cluster::new(tuning, Placement::even(PARTITIONS as u32, 2));
        // Jobs take a few steps in each round, so they overlap checkpoints and each other.
        let mut jobs = Vec::new();
        let mut round = |cluster: &mut Cluster, purge_through: Epoch| {
            if random.random_ratio(1, 12) {
                jobs.clear();
                cluster.change_view(Placement::even(PARTITIONS as u32, random.random_range(1..4)));
            }
            let changes = change(cluster, random);
            cluster.checkpoint();
            for writer in &cluster.writers {
                writer.purge(purge_through);
                jobs.extend(std::iter::from_fn(|| writer.compaction()));
            }
            jobs.retain_mut(|job| {
                (0..random.random_range(0..12)).all(|_| block_on(job.step()).unwrap().is_some())
            });
            cluster.clean();
            changes
        };
        (0..1 + seed % 40).for_each(|_| _ = round(&mut cluster, 0));
        let (through, mut allowed) = (cluster.epoch, live(&cluster));
        removed += stored(&cluster).difference(&allowed).count();

        let mut replaced: Option<BTreeSet<String>> = None;
        while replaced.as_ref().is_none_or(|names| !names.is_empty()) {
            assert!(cluster.epoch < through + 200, "seed {seed}: the purge does not end");
            allowed.extend(round(&mut cluster, through));
            if unpurged_bytes(&cluster, through) == 0 {
                let unused = unused_objects(&cluster);
                replaced.get_or_insert_with(|| unused.clone()).retain(|name| unused.contains(name));
            } else {
                assert!(replaced.is_none(), "seed {seed}: a clean store became dirty again");
            }
        }
        let stored = stored(&cluster);
        assert_eq!(stored.difference(&allowed).next(), None, "seed {seed}");
        assert!(stored.is_superset(&live(&cluster)), "seed {seed}: the audit misses entries");
        assert!(cluster.load_newest().unwrap() == cluster.state, "seed {seed}");
        if tuning.writes_mirrors {
            check_mirrors(&cluster);
        }
    }
    assert!(removed > 5000, "there were only {removed} dead entries to remove");
}

#[test]
fn a_purge_rewrites_the_state_once_and_leaves_old_replies_alone() {
    let mut cluster = Cluster::new(Tuning::default(), Placement::even(PARTITIONS as u32, 2));
    let mut random = StdRng::seed_from_u64(1);
    for n in 0..20_000u32 {
        let key = [&[b"err"[n as usize % 3]][..], &n.to_le_bytes()].concat();
        cluster.write(n as usize % PARTITIONS, key, Some(random.random::<[u8; 32]>().to_vec()));
        if n % 500 == 499 {
            tick(&mut cluster);
        }
    }
    let (through, before) = (cluster.epoch, *cluster.store.traffic.lock());
    cluster.writers.iter().for_each(|writer| writer.purge(through));
    (0..3).for_each(|_| tick(&mut cluster));
    assert_eq!(unpurged_bytes(&cluster, through), 0);
    let after = *cluster.store.traffic.lock();
    let mirrored = after.mirrored - before.mirrored;
    for written in [after.written - before.written - mirrored, mirrored] {
        assert!(written < cluster.live_bytes() / 2, "{written} of {}", cluster.live_bytes());
    }
}

#[test]
fn a_pinned_checkpoint_outlives_later_ones() {
    let mut cluster = Cluster::new(Tuning::TINY, Placement::even(PARTITIONS as u32, 2));
    let mut random = StdRng::seed_from_u64(2);
    let mut pinned = Vec::new();
    for round in 0..60 {
        change(&mut cluster, &mut random);
        cluster.checkpoint();
        cluster.compact();
        if round == 10 {
            pinned.push((cluster.announced[round].clone(), cluster.state.clone()));
        } else if round == 30 {
            cluster.change_view(Placement::even(PARTITIONS as u32, 3));
            continue;
        }
        let pins = Vec::from_iter(pinned.iter().map(|(checkpoint, _)| checkpoint.clone()));
        retry(|| cluster.snapshots.clean_except(&cluster.announced[round], &pins)).unwrap();
    }
    let (checkpoint, state) = pinned.remove(0);
    assert!(cluster.load(&checkpoint).unwrap() == state);
    assert!(cluster.load(&cluster.announced[20]).is_err());

    cluster.checkpoint();
    cluster.clean();
    assert!(cluster.load(&checkpoint).is_err());
    let (newest, too_late) = (cluster.announced.last().unwrap(), [checkpoint]);
    retry(|| cluster.snapshots.clean_except(newest, &too_late)).unwrap();
}

/// An idle cluster takes a checkpoint every 30 seconds.
#[test]
fn an_idle_store_shrinks_within_a_few_checkpoints_of_a_deletion() {
    for (kind, count, value_bytes) in [(b'e', 20_000u32, 200), (b'f', 400, 10_000)] {
        let mut cluster = Cluster::new(Tuning::default(), Placement::even(1, 1));
        let mut random = StdRng::seed_from_u64(3);
        let key = |n: u32| [&[kind][..], &n.to_be_bytes()].concat();
        for n in 0..count {
            let mut value = vec![0; value_bytes];
            random.fill(&mut value[..]);
            cluster.write(0, key(n), Some(value));
        }
        tick(&mut cluster);
        (0..count).filter(|n| n % 10 != 0).for_each(|n| cluster.write(0, key(n), None));
        for _ in 0..4 {
            cluster.time += 30_000_000;
            tick(&mut cluster);
        }
        let (listed, live) = (retry(|| cluster.store.list()).unwrap(), cluster.live_bytes());
        let mirrors = listed.iter().filter(|it| it.name.starts_with("mirror-"));
        let mirrored: u64 = mirrors.map(|it| it.bytes).sum();
        for stored in [cluster.stored_bytes() - mirrored, mirrored] {
            assert!(stored < live * 5 / 4, "{stored} bytes are stored for {live}");
        }
    }
}
