//! The bounds that compaction guarantees, in bytes and requests, at 1/64 of the usual sizes.

use epochwright_engine::{Partition, Placement, kind, limits};
use epochwright_snapshot::Tuning;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::cluster::{Cluster, NO_PARITY, retry};
use crate::unreliable::Traffic;

const SLICE_BYTES: u64 = 256 << 10;

fn cluster(partitions: u32, workers: u16) -> Cluster {
    let tuning = Tuning { slice_bytes: SLICE_BYTES, ..NO_PARITY };
    Cluster::new(tuning, Placement::even(partitions, workers))
}

fn key(kind: u8, number: u64) -> Vec<u8> {
    [&[kind][..], &number.to_le_bytes()].concat()
}

fn tick(cluster: &mut Cluster) {
    cluster.checkpoint();
    cluster.compact();
    cluster.clean();
}

fn restore(cluster: &Cluster) -> Traffic {
    *cluster.store.traffic.lock() = Traffic::default();
    assert!(cluster.load_newest().unwrap() == cluster.state);
    *cluster.store.traffic.lock()
}

#[test]
fn overwritten_fields_neither_slow_a_restore_nor_fill_the_store() {
    let mut cluster = cluster(1, 1);
    let mut random = StdRng::seed_from_u64(1);
    (0..1000).for_each(|n| cluster.write(0, key(b'f', n), Some(vec![0; 2000])));
    tick(&mut cluster);
    let (fresh, live) = (restore(&cluster), cluster.live_bytes());

    for round in 0..5000 {
        cluster.write(0, key(b'f', random.random_range(0..1000)), Some(vec![round as u8; 2000]));
        tick(&mut cluster);
        assert!(cluster.store.traffic.lock().biggest_put < SLICE_BYTES * 9 / 8);
        // The worst moment is just after a full merge, while the older checkpoint has its inputs.
        assert!(cluster.stored_bytes() < live * 23 / 10);
        if round % 97 == 0 {
            assert!(restore(&cluster).read < fresh.read * 5 / 4);
        }
    }
}

#[test]
fn a_writer_counts_its_garbage_until_the_objects_are_free() {
    let mut cluster = cluster(2, 1);
    let mut random = StdRng::seed_from_u64(3);
    let mut write = |cluster: &mut Cluster, partition, kind| {
        for n in 0..100 {
            let mut value = vec![0; 2000];
            random.fill(&mut value[..]);
            cluster.write(partition, key(kind, n), Some(value));
        }
    };
    let hundreds = |cluster: &Cluster| (cluster.writers[0].state_bytes() + 100_000) / 200_000;
    (0..2).for_each(|partition| write(&mut cluster, partition, b'f'));
    cluster.checkpoint();
    write(&mut cluster, 0, b'r');
    cluster.checkpoint();
    assert_eq!(hundreds(&cluster), 2, "replies do not count");

    write(&mut cluster, 0, b'f');
    cluster.checkpoint();
    let mut merge = cluster.writers[0].compaction().unwrap();
    while futures::executor::block_on(merge.step()).unwrap().is_some() {}
    assert_eq!(hundreds(&cluster), 3, "the other partition keeps the first object");
    drop(merge);
    cluster.compact();
    assert_eq!(hundreds(&cluster), 2);
}

#[test]
fn what_is_written_once_is_seldom_written_again() {
    for (kind, per_round, value_bytes, max_writes) in [(b'r', 10, 60, 7), (b'f', 10, 2000, 4)] {
        let mut cluster = cluster(2, 1);
        let mut random = StdRng::seed_from_u64(2);
        for _ in 0..1000 {
            for n in 0..per_round * 2 {
                // Random, so that compression cannot hide writes.
                let mut value = vec![0; value_bytes];
                random.fill(&mut value[..]);
                cluster.write(n % 2, key(kind, random.random()), Some(value));
            }
            tick(&mut cluster);
        }
        let written = cluster.store.traffic.lock().written;
        assert!(written < cluster.live_bytes() * max_writes, "{written} {}", cluster.live_bytes());
        restore(&cluster);
    }
}

#[test]
fn a_restore_needs_few_requests_however_many_partitions_and_checkpoints() {
    let mut cluster = cluster(32, 1);
    let mut random = StdRng::seed_from_u64(3);
    for _ in 0..1000 {
        for partition in 0..32 {
            cluster.write(partition, key(b'r', random.random()), Some(vec![1; 20]));
            cluster.write(partition, key(b'e', random.random_range(0..100)), Some(vec![15; 20]));
        }
        tick(&mut cluster);
    }
    let gets = restore(&cluster).gets;
    assert!(gets < 200, "{gets} requests");

    *cluster.store.traffic.lock() = Traffic::default();
    let (newest, all) = (cluster.announced.last().unwrap(), Vec::from_iter(0..32));
    retry(|| cluster.snapshots.load::<Partition>(newest, &all)).unwrap();
    let gets = cluster.store.traffic.lock().gets;
    assert!(gets < 200, "{gets} requests without the replies");
}

#[test]
fn deleted_fields_leave_the_store() {
    let mut cluster = cluster(1, 1);
    (0..1000).for_each(|n| cluster.write(0, key(b'f', n), Some(vec![0; 2000])));
    tick(&mut cluster);
    for n in 0..10 {
        cluster.write(0, key(b'f', n), None);
        tick(&mut cluster);
    }
    (0..900).for_each(|n| cluster.write(0, key(b'f', n), None));
    (0..100).for_each(|_| tick(&mut cluster));
    assert!(cluster.stored_bytes() < cluster.live_bytes() * 3 / 2);
    restore(&cluster);
}

#[test]
fn an_idle_partition_does_not_pin_the_objects_that_it_shared() {
    let mut cluster = cluster(8, 1);
    for idle in 0..8 {
        // Each round's object ends up with one live segment out of as many as eight.
        for partition in idle..8 {
            (0..10)
                .for_each(|n| cluster.write(partition, key(b'f', n), Some(vec![idle as u8; 2000])));
        }
        tick(&mut cluster);
        if idle == 4 {
            cluster.change_view(Placement::even(8, 3));
        }
    }
    (0..3).for_each(|_| tick(&mut cluster));
    assert!(cluster.stored_bytes() < cluster.live_bytes() * 3 / 2);
    restore(&cluster);
}

#[test]
fn removed_entries_take_little_room_however_long_their_entitys_key_is() {
    const COUNT: u64 = 2000;
    let mut random = StdRng::seed_from_u64(1);
    for length in [100, 1024, limits::KEY_BYTES] {
        let mut cluster = cluster(1, 1);
        let entity = Vec::from_iter((0..length).map(|_| random.random::<u8>()));
        for _ in 0..COUNT {
            let name = random.random::<u128>().to_le_bytes();
            cluster.write(0, [&[kind::ENTRY], &entity[..], &name].concat(), None);
        }
        let bytes = cluster.stage()[0].bytes() as u64 / COUNT;
        assert!(bytes < 160, "{bytes} bytes for each, with a key of {length}");
    }
}
