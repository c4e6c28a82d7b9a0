//! Three replicas, of which one loses data while the others have faults drawn at random.

use std::fs;
use std::time::Duration;

use epochwright_log::Stream;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use crate::replicas::{Replicas, copy};
use crate::traffic::Traffic;

const FAULTS: [&str; 7] =
    ["cut-off", "no-clients", "refusing", "full", "sync-error", "slow-sync", "hung-sync"];

#[tokio::test]
async fn nothing_is_lost_to_overlapping_faults() {
    let setting = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let (mut random, mut replicas) =
        (StdRng::seed_from_u64(setting("SEED", 0)), Replicas::stopped());
    for number in 0..3 {
        replicas.set(number, "write-cache", true);
        replicas.run(number);
    }
    let (mut traffic, old) =
        (Traffic::start(&replicas.address()).await, tempfile::tempdir().unwrap());
    let log = replicas.client().await;
    // Each roll empties the journals, so that a replica that lags needs a snapshot.
    tokio::spawn(async move {
        loop {
            log.roll(Stream::Control).await.ok();
            sleep(Duration::from_millis(700)).await;
        }
    });
    for _ in 0..setting("ROUNDS", 8) {
        let mut order = replicas.await_health().await;
        order.shuffle(&mut random);
        let [victim, others @ ..] = order;
        replicas.kill(victim).await;
        copy(&replicas.folder(victim), old.path());
        replicas.run(victim);
        let faults = others.map(|number| (number, *FAULTS.choose(&mut random).unwrap()));
        let (is_power_cut, is_emptied): (bool, bool) = random.random();
        println!("{faults:?}, power cut: {is_power_cut}, emptied: {is_emptied}");
        for (number, fault) in faults {
            replicas.set(number, fault, true);
            sleep(Duration::from_millis(random.random_range(0..900))).await;
        }
        replicas.kill(victim).await;
        match is_emptied {
            true => fs::remove_dir_all(replicas.folder(victim)).unwrap(),
            false => copy(old.path(), &replicas.folder(victim)),
        }
        replicas.run(victim);
        for (number, fault) in faults {
            replicas.set(number, fault, false);
            sleep(Duration::from_millis(random.random_range(0..500))).await;
        }
        if is_power_cut {
            for number in order {
                replicas.switch_off(number).await;
            }
            (0..3).for_each(|number| replicas.run(number));
        }
        traffic.await_recovery().await;
    }
    traffic.check(&replicas.address()).await;
}
