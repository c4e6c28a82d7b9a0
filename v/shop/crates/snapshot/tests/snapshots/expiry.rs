//! Replies leave the store once their IDs have expired, and not before.

use epochwright_engine::{Partition, Placement, ReplyLookup};
use epochwright_snapshot::Tuning;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::cluster::{Cluster, NO_PARITY, retry};

const EACH_SECOND: u64 = 50;
const LIFETIME: u64 = 100;

fn id(number: u64, lifetime: fn(u64) -> u64) -> Vec<u8> {
    format!("until:{}:{number}", number / EACH_SECOND + lifetime(number)).into_bytes()
}

/// Random, so that compression cannot hide it.
fn reply(number: u64) -> Vec<u8> {
    SmallRng::seed_from_u64(number).random::<[u8; 80]>().into()
}

fn tick(cluster: &mut Cluster) {
    cluster.time += 1_000_000;
    cluster.checkpoint();
    cluster.compact();
    cluster.clean();
}

/// Takes a checkpoint each second. Also returns the peak size of the store.
fn run(seconds: u64, lifetime: fn(u64) -> u64) -> (Cluster, u64) {
    let tuning = Tuning { block_bytes: 1024, slice_bytes: 256 << 10, ..NO_PARITY };
    let (mut cluster, mut most) = (Cluster::new(tuning, Placement::even(2, 2)), 0);
    for second in 0..seconds {
        for n in second * EACH_SECOND..(second + 1) * EACH_SECOND {
            cluster.write(n as usize % 2, [b"u", &id(n, lifetime)[..]].concat(), Some(reply(n)));
        }
        tick(&mut cluster);
        if second % 250 == 249 {
            cluster.change_view(Placement::even(2, 1 + second as u16 / 250 % 2));
        }
        most = most.max(cluster.stored_bytes());
    }
    (cluster, most)
}

fn assert_found(cluster: &Cluster, numbers: impl Iterator<Item = u64>, lifetime: fn(u64) -> u64) {
    for n in numbers {
        let lookup =
            ReplyLookup { partition: n as u32 % 2, id: id(n, lifetime), ..ReplyLookup::default() };
        let writer = &cluster.writers[usize::from(cluster.view.placement.owners[n as usize % 2])];
        let found = retry(|| writer.look_up_replies(vec![lookup.clone()])).unwrap();
        assert_eq!(found[0].reply, Some(reply(n)), "{n}");
    }
}

#[test]
fn the_store_levels_off_keeps_what_has_not_expired_and_ends_up_empty() {
    let (mut cluster, most) = run(800, |_| LIFETIME);
    let live = LIFETIME * EACH_SECOND * 100;
    assert!(most < 3 * live, "{most} bytes for {live}");
    assert_found(&cluster, ((800 - LIFETIME) * EACH_SECOND..800 * EACH_SECOND).step_by(7), |_| {
        LIFETIME
    });

    (0..LIFETIME + 2).for_each(|_| tick(&mut cluster));
    assert!(cluster.stored_bytes() < 1000, "{}", cluster.stored_bytes());
    let checkpoint = cluster.announced.last().unwrap();
    let loaded = retry(|| cluster.snapshots.load::<Partition>(checkpoint, &[0, 1])).unwrap();
    assert!(loaded.iter().all(|partition| partition.old_ids() == 0));
}

#[test]
fn a_few_lasting_replies_do_not_keep_the_expired_ones() {
    let lifetime = |number| if number % 101 == 0 { 1_000_000 } else { LIFETIME };
    let (mut cluster, _) = run(300, lifetime);
    (0..LIFETIME + 40).for_each(|_| tick(&mut cluster));
    let live = 300 * EACH_SECOND;
    assert!(cluster.stored_bytes() < 2 * live, "{} bytes for {live}", cluster.stored_bytes());
    assert_found(&cluster, (0..300 * EACH_SECOND).step_by(101), lifetime);
}
