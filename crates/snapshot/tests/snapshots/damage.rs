//! Damage is reported with the object's name, or lies in bytes that are not used.

use bytes::Bytes;
use epochwright_cluster::ProgressCounter;
use epochwright_engine::Placement;
use epochwright_snapshot::{Error, LoadProgress, ObjectStore, Part, Tuning};
use futures::executor::block_on;

use crate::cluster::{Cluster, Map};
use crate::unreliable::CallOutcome;

/// A checkpoint that needs merged objects, an earlier checkpoint's object, and several slices.
fn cluster() -> Cluster {
    let mut cluster = Cluster::new(Tuning::TINY, Placement::even(2, 2));
    for round in 0..5 {
        cluster.compact();
        for key in 0..8 {
            cluster.write(0, vec![b'f', round, key], Some(vec![key; 70]));
            cluster.write(usize::from(key % 2), vec![b'r', key, round], Some(vec![round]));
        }
        cluster.checkpoint();
    }
    block_on(cluster.snapshots.clean(cluster.announced.last().unwrap())).unwrap();
    cluster
}

fn objects(cluster: &Cluster) -> Vec<(String, Bytes)> {
    let read = |name: String| {
        let bytes = block_on(cluster.store.get(&name, Part::Last(u64::MAX))).unwrap();
        (name, bytes)
    };
    block_on(cluster.store.list()).unwrap().into_iter().map(|object| read(object.name)).collect()
}

/// Returns whether the load noticed the damage.
fn load_with(cluster: &Cluster, name: &str, bytes: Bytes) -> bool {
    block_on(cluster.store.objects.put(name, bytes)).unwrap();
    match cluster.load_newest() {
        Ok(loaded) => assert_eq!(loaded, cluster.state),
        Err(Error::Corrupt { object, .. }) if object == name => return true,
        Err(error) => panic!("damage to {name} was reported as: {error}"),
    }
    false
}

#[test]
fn no_flipped_bit_or_torn_end_changes_what_is_loaded() {
    let cluster = cluster();
    for (name, sound) in objects(&cluster) {
        let mut noticed = 0;
        for place in 0..sound.len() {
            let mut flipped = sound.to_vec();
            flipped[place] ^= 1 << (place % 8);
            noticed += u32::from(load_with(&cluster, &name, flipped.into()));
            load_with(&cluster, &name, sound.slice(..place));
        }
        assert!(noticed > 0, "{name} is not needed, and should have been cleaned up");
        assert!(!load_with(&cluster, &name, sound));
    }
}

#[test]
fn one_object_cannot_pass_for_another() {
    let cluster = cluster();
    let objects = objects(&cluster);
    for (name, sound) in &objects {
        for (_, other) in objects.iter().filter(|(other, _)| other != name) {
            assert!(load_with(&cluster, name, other.clone()));
        }
        assert!(!load_with(&cluster, name, sound.clone()));
    }
}

#[test]
fn a_missing_object_is_named() {
    let cluster = cluster();
    for (name, sound) in objects(&cluster) {
        block_on(cluster.store.delete(&name)).unwrap();
        assert_eq!(cluster.load_newest(), Err(Error::Missing { object: name.clone() }));
        assert!(!load_with(&cluster, &name, sound));
    }
}

#[test]
fn a_later_format_is_refused_by_number() {
    let cluster = cluster();
    let (name, sound) =
        objects(&cluster).into_iter().rfind(|(name, _)| name.contains("-e")).unwrap();
    let mut later = sound.to_vec();
    later[sound.len() - 5] = 200;
    assert!(load_with(&cluster, &name, later.into()));
    assert!(cluster.load_newest().unwrap_err().to_string().contains("format 200"));
}

#[test]
fn clean_up_deletes_nothing_unless_it_has_read_every_manifest() {
    let mut cluster = cluster();
    cluster.checkpoint();
    cluster.checkpoint();
    let newest = cluster.announced.last().unwrap();
    let before = objects(&cluster);
    cluster.store.outcomes.lock().extend([CallOutcome::Succeeds, CallOutcome::Lost]);
    assert!(block_on(cluster.snapshots.clean(newest)).unwrap_err().is_transient());
    assert_eq!(objects(&cluster), before);

    block_on(cluster.store.put("notes.txt", Bytes::new())).unwrap();
    assert!(block_on(cluster.snapshots.clean(newest)).unwrap().objects > 0);
    assert_eq!(objects(&cluster)[0].0, "notes.txt", "other people's objects stay");
}

#[test]
fn a_load_shows_progress_only_where_it_gets_further_than_before() {
    let (cluster, counter) = (cluster(), ProgressCounter::default());
    let progress = LoadProgress::new(&counter);
    let fail_after = |reads| {
        let outcomes = std::iter::repeat_n(CallOutcome::Succeeds, reads).chain([CallOutcome::Lost]);
        *cluster.store.outcomes.lock() = outcomes.collect();
        let (before, attempt) = (counter.read(), progress.attempt(&cluster.snapshots));
        assert!(block_on(attempt.load::<Map>(cluster.announced.last().unwrap(), &[0])).is_err());
        counter.read() > before
    };
    assert_eq!([0, 2, 2, 1, 3].map(fail_after), [false, true, false, false, true]);
}

#[test]
fn a_put_of_a_merge_that_was_given_up_may_land_late() {
    for calls in 0.. {
        let mut cluster = Cluster::new(Tuning::TINY, Placement::even(4, 1));
        for round in 0..8 {
            for (partition, kind) in (0..4).flat_map(|it| [(it, b'e'), (it, b'f')]) {
                cluster.write(partition, vec![kind, round % 2], Some(vec![round; 300]));
            }
            cluster.checkpoint();
        }
        let outcomes = std::iter::repeat_n(CallOutcome::Succeeds, calls).chain([CallOutcome::Late]);
        *cluster.store.outcomes.lock() = outcomes.collect();
        let mut compaction = cluster.writers[0].compaction().unwrap();
        loop {
            match block_on(compaction.step()) {
                Ok(Some(_)) => {}
                Ok(None) => break,
                Err(_) => compaction.skip(),
            }
        }
        if cluster.store.outcomes.lock().drain(..).count() > 0 {
            return assert!(calls > 3);
        }
        block_on(cluster.store.deliver_late_calls());
        cluster.checkpoint();
        assert_eq!(cluster.load_newest().unwrap(), cluster.state);
    }
}

/// The owner dies before its scrub has met the loss.
fn recover_without(objects: &[&str]) {
    let mut cluster = Cluster::new(Tuning::default(), Placement::even(1, 1));
    for key in ["eearlier", "elater"] {
        cluster.write(0, key.into(), Some(vec![1]));
        cluster.checkpoint();
    }
    objects.iter().for_each(|name| block_on(cluster.store.delete(name)).unwrap());
    cluster.snapshots = cluster.snapshots.recovering();
    assert_eq!(cluster.load_newest().expect("the later row cannot be loaded"), cluster.state);
}

#[test]
fn lost_rows_that_no_worker_has_in_memory_cost_no_later_row() {
    recover_without(&["v000001-w000-e000000000001.checkpoint"]);
}

/// A known issue: see journal/bugs/K5.md.
#[test]
#[should_panic(expected = "the later row cannot be loaded")]
fn rows_that_are_lost_with_their_mirror_cost_no_later_row() {
    let name = "v000001-w000-e000000000001.checkpoint";
    recover_without(&[name, &format!("mirror-{name}")]);
}
