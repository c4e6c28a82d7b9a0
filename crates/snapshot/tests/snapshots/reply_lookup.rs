//! Old replies stay in the store, and are found there.

use epochwright_engine::{Partition, Placement, ReplyLookup, Reservation};
use epochwright_snapshot::{ObjectStore, Part, Snapshots, Tuning};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::cluster::{Cluster, NO_MIRRORS, retry};
use crate::unreliable::Traffic;

const ROUNDS: usize = 300;
const EACH_ROUND: usize = 100;

/// In no useful order.
fn id(number: usize) -> Vec<u8> {
    crc_fast::crc32_iso_hdlc(&number.to_le_bytes()).to_string().into_bytes()
}

/// Random, so that compression cannot hide a read of it.
fn reply(number: usize) -> Vec<u8> {
    SmallRng::seed_from_u64(number as u64).random::<[u8; 80]>().into()
}

fn filled(tuning: Tuning) -> Cluster {
    let mut cluster = Cluster::new(tuning, Placement::even(2, 2));
    for round in 0..ROUNDS {
        for n in round * EACH_ROUND..(round + 1) * EACH_ROUND {
            cluster.write(n % 2, [b"r", &id(n)[..]].concat(), Some(reply(n)));
        }
        cluster.checkpoint();
        cluster.compact();
        cluster.clean();
    }
    cluster.change_view(Placement::even(2, 1));
    *cluster.store.traffic.lock() = Traffic::default();
    cluster
}

#[test]
fn every_reply_is_found_and_no_other() {
    let cluster = filled(Tuning { block_bytes: 1024, slice_bytes: 64 << 10, ..Tuning::default() });
    let numbers = Vec::from_iter(0..ROUNDS * EACH_ROUND + 500);
    for batch in numbers.chunks(500).chain(numbers.chunks(1).step_by(97)) {
        let ask = |&n: &usize| ReplyLookup {
            partition: n as u32 % 2,
            id: id(n),
            ..ReplyLookup::default()
        };
        let found =
            retry(|| cluster.writers[0].look_up_replies(batch.iter().map(ask).collect())).unwrap();
        for (&n, found) in batch.iter().zip(found) {
            assert_eq!(found.reply, (n < ROUNDS * EACH_ROUND).then(|| reply(n)));
        }
    }
}

#[test]
fn large_replies_are_read_only_while_memory_is_available() {
    const LIMIT: usize = 200_000;
    let large = |n: usize| (0..500).flat_map(|part| reply(n * 500 + part)).collect::<Vec<u8>>();
    let mut cluster = Cluster::new(Tuning::default(), Placement::even(1, 1));
    (0..100).for_each(|n| cluster.write(0, [b"r", &id(n)[..]].concat(), Some(large(n))));
    cluster.checkpoint();

    let (room, mut open) = (Reservation::with_limit(LIMIT), Vec::from_iter(0..100));
    let ask = |&n: &usize| ReplyLookup { id: id(n), room: room.clone(), ..ReplyLookup::default() };
    while !open.is_empty() {
        *cluster.store.traffic.lock() = Traffic::default();
        let found =
            retry(|| cluster.writers[0].look_up_replies(open.iter().map(ask).collect())).unwrap();
        assert!(cluster.store.traffic.lock().read < 3 * LIMIT as u64);
        let (deferred, answered): (Vec<_>, Vec<_>) =
            open.iter().zip(found).partition(|(_, it)| it.is_deferred);
        assert!((1..=6).contains(&answered.len()), "{} were answered", answered.len());
        assert!(answered.iter().all(|(n, it)| it.reply == Some(large(**n))));
        open = deferred.into_iter().map(|(n, _)| *n).collect();
    }
}

#[test]
fn a_load_reads_hashes_and_leaves_the_replies() {
    let cluster = filled(Tuning { slice_bytes: 256 << 10, ..Tuning::default() });
    let checkpoint = cluster.announced.last().unwrap();
    let loaded = retry(|| cluster.snapshots.load::<Partition>(checkpoint, &[0, 1])).unwrap();
    assert_eq!(loaded.iter().map(Partition::old_ids).sum::<usize>(), ROUNDS * EACH_ROUND);
    assert!(loaded.iter().all(|partition| partition.reply_bytes() == 0));
    assert!(cluster.store.traffic.lock().read < cluster.live_bytes() / 10);
}

#[test]
fn a_lost_object_costs_only_its_own_replies() {
    let mut cluster = Cluster::new(Tuning::default(), Placement::even(1, 1));
    for n in 0..3 {
        cluster.write(0, [b"r", &id(n)[..]].concat(), Some(reply(n)));
        cluster.checkpoint();
    }
    retry(|| cluster.store.delete("v000001-w000-e000000000002.checkpoint")).unwrap();
    for n in 0..3 {
        let ask = || vec![ReplyLookup { id: id(n), ..ReplyLookup::default() }];
        let found = retry(|| cluster.writers[0].look_up_replies(ask()));
        assert_eq!(found.ok().map(|it| it[0].reply.clone()), (n != 1).then(|| Some(reply(n))));
    }
}

#[test]
fn a_lost_object_of_replies_does_not_stop_a_recovery() {
    let mut cluster = Cluster::new(NO_MIRRORS, Placement::even(1, 1));
    for n in 0..3 {
        cluster.write(0, [b"r", &id(n)[..]].concat(), Some(reply(n)));
        cluster.checkpoint();
    }
    let load = |from: &Snapshots| retry(|| from.load::<Partition>(&cluster.announced[2], &[0]));
    let name = "v000001-w000-e000000000002.checkpoint";
    let sound = retry(|| cluster.store.get(name, Part::Last(u64::MAX))).unwrap();
    let parity = sound.windows(8).position(|it| it == b"EWPARITY").unwrap();
    retry(|| cluster.store.objects.put(name, sound.slice(..parity - 1))).unwrap();
    assert_eq!(load(&cluster.snapshots).unwrap()[0].old_ids(), 3, "only its hashes are cut off");

    retry(|| cluster.store.delete(name)).unwrap();
    assert!(load(&cluster.snapshots).is_err(), "a standby may just have fallen behind");
    assert_eq!(load(&cluster.snapshots.recovering()).unwrap()[0].old_ids(), 2);
}

#[test]
fn merges_go_on_above_a_lost_object() {
    let mut cluster = Cluster::new(Tuning::default(), Placement::even(1, 1));
    let (name, mut sound) = ("v000001-w000-e000000000002.checkpoint", bytes::Bytes::new());
    for n in 0..200 {
        cluster.write(0, [b"r", &id(n)[..]].concat(), Some(reply(n)));
        cluster.write_large(&[n.min(2) as u8], Some(reply(n).repeat(4)));
        if n == 3 {
            cluster.write_large(&[0], None);
            sound = retry(|| cluster.store.get(name, Part::Last(u64::MAX))).unwrap();
            retry(|| cluster.store.delete(name)).unwrap();
        }
        cluster.checkpoint();
        cluster.compact_what_is_readable();
        cluster.clean();
    }
    let objects = retry(|| cluster.store.list()).unwrap().len();
    assert!(objects < 40, "{objects} objects");
    retry(|| cluster.store.put(name, sound.clone())).unwrap();
    assert!(cluster.load_newest().unwrap() == cluster.state);
}
