//! Parity repairs damage on every read, and a scrub finds damage that nobody has read.

use std::sync::Arc;

use bytes::Bytes;
use epochwright_cluster::RestorePoint;
use epochwright_engine::testing::SeededRng;
use epochwright_engine::{Placement, Secret, kind};
use epochwright_snapshot::backup::Backups;
use epochwright_snapshot::{
    Error, InlineSpawner, MemoryStore, ObjectStore, Part, Scrub, Snapshots, Tuning,
};
use futures::executor::block_on;

use crate::cluster::{Cluster, Map};
use crate::unreliable::Traffic;

const FIRST: &str = "v000001-w000-e000000000001.checkpoint";

/// One checkpoint, with `values` large values of 100 kB.
fn cluster(tuning: Tuning, values: u8) -> Cluster {
    let (mut cluster, rng) = (Cluster::new(tuning, Placement::even(2, 1)), &mut SeededRng(1));
    for key in 0..values {
        let value = Vec::from_iter((0..100_000).map(|_| rng.below(256) as u8));
        cluster.write(0, vec![kind::FIELD, key], Some(value));
    }
    for kind in [kind::ENTITY, kind::REPLY] {
        cluster.write(1, vec![kind, 1], Some(vec![kind, 7, 7, 7]));
    }
    cluster.checkpoint();
    cluster
}

pub(crate) fn read(store: &dyn ObjectStore, name: &str) -> Bytes {
    block_on(store.get(name, Part::Last(u64::MAX))).unwrap()
}

/// Stores `sound` with these bytes inverted.
fn damage(store: &dyn ObjectStore, name: &str, sound: &[u8], at: impl IntoIterator<Item = usize>) {
    let mut bytes = sound.to_vec();
    at.into_iter().filter(|at| *at < sound.len()).for_each(|at| bytes[at] ^= 0xff);
    block_on(store.put(name, bytes.into())).unwrap();
}

/// Returns whether it met damage.
pub(crate) fn round(scrub: &mut Scrub) -> bool {
    let mut met_damage = false;
    loop {
        let step = block_on(scrub.step()).unwrap();
        met_damage |= step.met_damage;
        if step.ends_round {
            return met_damage;
        }
    }
}

#[test]
fn any_byte_or_any_4_kib_in_a_row_may_be_damaged() {
    for (values, stride) in [(0, 3), (1, 499), (25, 100_003)] {
        let cluster = cluster(Tuning::DEFAULT, values);
        let sound = read(&cluster.store.objects, FIRST);
        let places = (0..sound.len()).step_by(stride).chain(sound.len() - 10..sound.len());
        for (at, length) in places.flat_map(|at| [(at, 1), (at, 4096)]) {
            damage(&cluster.store.objects, FIRST, &sound, at..at + length);
            assert!(cluster.load_newest().unwrap() == cluster.state, "{length} bytes at {at}");
        }
    }
}

#[test]
fn an_object_of_the_wrong_length_is_read_correctly_or_refused_by_name() {
    let cluster = cluster(Tuning::DEFAULT, 1);
    let sound = read(&cluster.store.objects, FIRST);
    for at in (0..sound.len()).step_by(499) {
        let (head, tail) = sound.split_at(at);
        for parts in [[head, &[]], [tail, &[]], [head, &sound], [&sound, head], [head, &tail[1..]]]
        {
            block_on(cluster.store.objects.put(FIRST, parts.concat().into())).unwrap();
            match cluster.load_newest() {
                Err(Error::Corrupt { object, .. }) => assert_eq!(object, FIRST),
                loaded => assert!(loaded.unwrap() == cluster.state, "at {at}"),
            }
        }
    }
}

#[test]
fn ten_pages_of_a_stripe_are_repaired_and_eleven_are_refused_by_name() {
    let cluster = cluster(Tuning::DEFAULT, 9);
    let sound = read(&cluster.store.objects, FIRST);
    assert!(sound.len() < 900_000 * 105 / 100, "{} bytes", sound.len());
    let places = |count| (1..=count).map(|number| number * 70_000);
    damage(&cluster.store.objects, FIRST, &sound, places(10));
    assert!(cluster.load_newest().unwrap() == cluster.state);
    damage(&cluster.store.objects, FIRST, &sound, places(11));
    assert!(matches!(cluster.load_newest(), Err(Error::Corrupt { object, .. }) if object == FIRST));
}

#[test]
fn a_scrub_stores_a_damaged_object_again_as_it_was() {
    let mut cluster = cluster(Tuning::DEFAULT, 25);
    for key in 0..2 * Tuning::DEFAULT.minor_checkpoints as u8 {
        cluster.compact();
        cluster.write(1, vec![kind::ENTITY, key], Some(vec![key]));
        cluster.checkpoint();
    }
    block_on(cluster.snapshots.clean(cluster.announced.last().unwrap())).unwrap();
    let mut scrub = cluster.writers[0].scrub(1);
    *cluster.store.traffic.lock() = Traffic::default();
    assert!(!round(&mut scrub));
    assert_eq!(cluster.store.traffic.lock().written, 0);

    let objects = block_on(cluster.store.list()).unwrap();
    assert!(objects.iter().any(|object| object.name.ends_with(".merged")));
    for object in objects.iter().filter(|it| it.name.starts_with('v')) {
        let sound = read(&cluster.store.objects, &object.name);
        let at = if sound.len() > 2_000_000 { 2_000_000 } else { 0 };
        damage(&cluster.store.objects, &object.name, &sound, [at]);
        assert!(round(&mut scrub), "{object:?}");
        assert!(read(&cluster.store.objects, &object.name) == sound && scrub.loss().is_none());
    }
}

#[test]
fn a_scrub_reports_all_that_would_stop_a_load_until_it_is_put_back() {
    let cluster = cluster(Tuning::TINY, 0);
    let (sound, mut scrub) = (read(&cluster.store.objects, FIRST), cluster.writers[0].scrub(0));
    let mut verdicts = Vec::new();
    for at in 0..sound.len() {
        damage(&cluster.store.objects, FIRST, &sound, [at]);
        if !round(&mut scrub) {
            break;
        }
        let loss = scrub.loss().unwrap();
        let (snapshots, last) = (cluster.snapshots.recovering(), cluster.announced.last().unwrap());
        let loaded =
            block_on(snapshots.load_without_values::<epochwright_engine::Partition>(last, &[0]));
        assert!(loaded.is_ok() || loss.stops_recovery, "byte {at}");
        verdicts.push((Vec::from_iter(loss.stacks.iter().map(|it| it.kind)), loss.stops_recovery));
        damage(&cluster.store.objects, FIRST, &sound, []);
        assert!(!round(&mut scrub) && scrub.loss().is_none());
    }
    verdicts.dedup();
    let expected = [(kind::ENTITY, true), (kind::REPLY, false)];
    assert_eq!(verdicts, expected.map(|(kind, stops)| (vec![kind], stops)));
}

#[test]
fn a_backup_repairs_what_it_copies_and_a_restore_adds_parity() {
    let cluster = cluster(Tuning::DEFAULT, 1);
    damage(&cluster.store.objects, FIRST, &read(&cluster.store.objects, FIRST), [500]);
    let [place, store] = [(); 2].map(|()| Arc::<MemoryStore>::default());
    let backups = Backups::new(place, Arc::new(InlineSpawner), Tuning::DEFAULT);
    let target = Snapshots::new(store.clone(), Arc::new(InlineSpawner), Tuning::DEFAULT);
    let checkpoint = &cluster.announced[0];
    let point = RestorePoint::new(checkpoint, 0, Default::default());
    let (backup, _) = block_on(backups.take(&cluster.snapshots, checkpoint, point, 1)).unwrap();
    let point = block_on(backups.restore(&backup, &target, 7, || 1000)).unwrap();

    for object in block_on(store.list()).unwrap().iter().filter(|it| it.name.starts_with('v')) {
        let sound = read(&*store, &object.name);
        damage(&*store, &object.name, &sound, [0, sound.len() - 20]);
    }
    assert!(block_on(target.load::<Map>(&point.checkpoint(), &[0, 1])).unwrap() == cluster.state);
}

#[test]
fn a_flipped_bit_does_not_make_the_store_that_of_another_cluster() {
    let mut cluster = Cluster::new(Tuning::TINY, Placement::even(1, 1));
    let secret = cluster.view.secret;
    block_on(cluster.snapshots.claim(secret)).unwrap();
    cluster.checkpoint();
    let sound = read(&cluster.store.objects, "cluster");
    for bit in 0..8 * sound.len() {
        let mut bytes = sound.to_vec();
        bytes[bit / 8] ^= 1 << (bit % 8);
        block_on(cluster.store.objects.put("cluster", bytes.into())).unwrap();
        assert_eq!(block_on(cluster.snapshots.check_claim(secret)), Ok(()));
        assert_eq!(block_on(cluster.snapshots.find_loss(&cluster.announced[0])), Ok(None));
        assert_eq!(read(&cluster.store.objects, "cluster"), sound);
    }
    let other = block_on(cluster.snapshots.check_claim(Secret::new(0x11111)));
    assert!(matches!(other, Err(Error::Foreign { .. })));
}

#[test]
fn a_scrub_repairs_the_parity_itself() {
    let mut cluster = cluster(Tuning::DEFAULT, 1);
    let (sound, mut scrub) = (read(&cluster.store.objects, FIRST), cluster.writers[0].scrub(0));
    let marks = Vec::from_iter(memchr::memmem::find_iter(&sound, "EWPARITY"));
    let parity = marks[0]..marks[2] + 8;
    for at in parity.clone().rev().step_by(61) {
        damage(&cluster.store.objects, FIRST, &sound, [at]);
        assert!(round(&mut scrub) && read(&cluster.store.objects, FIRST) == sound, "at {at}");
    }

    // Without either table, its segments move to another object.
    damage(&cluster.store.objects, FIRST, &sound, parity);
    assert!(round(&mut scrub) && scrub.loss().is_none());
    block_on(scrub.mend()).unwrap();
    cluster.checkpoint();
    block_on(cluster.store.delete(FIRST)).unwrap();
    assert!(!round(&mut scrub) && cluster.load_newest().unwrap() == cluster.state);
}

#[test]
fn a_scrub_keeps_its_place_through_views_that_are_shorter_than_a_round() {
    for damaged in 1..=6 {
        let mut cluster = Cluster::new(Tuning::DEFAULT, Placement::even(1, 1));
        for key in 0..6 {
            cluster.write(0, vec![kind::ENTITY, key], Some(vec![key]));
            cluster.checkpoint();
        }
        let name = format!("v000001-w000-e{damaged:012}.checkpoint");
        let sound = read(&cluster.store.objects, &name);
        damage(&cluster.store.objects, &name, &sound, [0]);
        for key in 6..12 {
            let mut scrub = cluster.writers[0].scrub(0);
            (0..2).for_each(|_| _ = block_on(scrub.step()).unwrap());
            cluster.write(0, vec![kind::ENTITY, key], Some(vec![key]));
            cluster.checkpoint();
            cluster.change_view(Placement::even(1, 1));
        }
        assert!(read(&cluster.store.objects, &name) == sound, "{name}");
    }
}
