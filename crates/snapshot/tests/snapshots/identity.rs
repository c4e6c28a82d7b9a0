//! A store serves one log, and one history of it.

use std::sync::Arc;
use std::task::Poll;

use async_trait::async_trait;
use bytes::Bytes;
use epochwright_cluster::Member;
use epochwright_engine::{Placement, Secret};
use epochwright_snapshot::{
    Error, InlineSpawner, Listed, MemoryStore, ObjectStore, Part, Snapshots, Tuning,
};
use futures::FutureExt;
use futures::executor::block_on;

use crate::cluster::Cluster;

/// Lets another client go first before each call.
#[derive(Default)]
struct Interleaved(MemoryStore);

#[async_trait]
impl ObjectStore for Interleaved {
    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        futures::pending!();
        self.0.put(name, bytes).await
    }

    async fn get(&self, name: &str, part: Part) -> Result<Bytes, Error> {
        futures::pending!();
        self.0.get(name, part).await
    }

    async fn list(&self) -> Result<Vec<Listed>, Error> {
        futures::pending!();
        self.0.list().await
    }

    async fn delete(&self, name: &str) -> Result<(), Error> {
        futures::pending!();
        self.0.delete(name).await
    }
}

/// Each bit of `turns` says which of the two claims goes on next. Returns which succeeded.
fn race(secrets: [u128; 2], turns: u64) -> [bool; 2] {
    let store = Arc::new(Interleaved::default());
    let snapshots = Snapshots::new(store, Arc::new(InlineSpawner), Tuning::TINY);
    let mut claims = secrets.map(|secret| snapshots.claim(Secret::new(secret)).boxed().fuse());
    let mut outcomes = [Poll::Pending; 2];
    for turn in (0..12).map(|bit| (turns >> bit) as usize & 1).chain([0, 1].repeat(12)) {
        if let Some(outcome) = (&mut claims[turn]).now_or_never() {
            outcomes[turn] = Poll::Ready(outcome.is_ok());
        }
    }
    assert!(outcomes.iter().all(Poll::is_ready));
    outcomes.map(|outcome| outcome == Poll::Ready(true))
}

#[test]
fn two_logs_cannot_both_claim_a_store_in_any_order_of_their_calls() {
    for turns in 0..1 << 12 {
        assert_ne!(race([1, 2], turns), [true, true], "{turns:b}");
        assert_eq!(race([1, 1], turns), [true, true], "{turns:b}");
    }
    assert_eq!(race([1, 2], 0), [true, false]);
}

/// A folder lists the file that a PUT is still writing.
#[test]
fn a_claim_tells_its_own_unfinished_bid_from_another() {
    for (bidder, succeeds) in [(1, true), (2, false)] {
        let store = Arc::new(MemoryStore::default());
        block_on(store.put(&format!("bid-{}#4", Secret::new(bidder)), Bytes::new())).unwrap();
        let snapshots = Snapshots::new(store, Arc::new(InlineSpawner), Tuning::TINY);
        assert_eq!(block_on(snapshots.claim(Secret::new(1))).is_ok(), succeeds);
    }
}

#[test]
fn a_new_log_does_not_claim_snapshots_that_have_lost_their_claim() {
    let mut cluster = Cluster::new(Tuning::TINY, Placement::even(2, 2));
    cluster.checkpoint();
    let error = block_on(cluster.snapshots.claim(Secret::new(1))).unwrap_err();
    assert!(error.to_string().contains("a new log needs an empty store"), "{error}");
}

/// Both copies of a cluster go on with the same secret, and reach the same view and epoch.
#[test]
fn a_checkpoint_of_a_copy_of_the_cluster_is_refused() {
    let [original, copy] = [1, 2].map(|incarnation| {
        let mut cluster = Cluster::new(Tuning::TINY, Placement::even(1, 1));
        cluster.view.members =
            vec![Member { name: "a".into(), incarnation, address: "".into(), ..Member::default() }];
        cluster.writers = vec![block_on(cluster.snapshots.resume(&cluster.view, 0, None)).unwrap()];
        cluster.write(0, b"f1".into(), Some(vec![incarnation as u8]));
        cluster.checkpoint();
        cluster
    });
    assert_eq!(original.load_newest().unwrap(), original.state);
    let error = copy.load(&original.announced[0]).unwrap_err();
    assert!(error.to_string().contains("a copy of this cluster"), "{error}");
}

/// Their objects have the same names and layouts, and differ in one byte of one value.
#[test]
fn no_part_of_an_object_of_another_cluster_or_of_a_copy_is_believed() {
    let run = |secret, incarnation, balance| {
        let mut cluster = Cluster::new(Tuning::DEFAULT, Placement::even(1, 1));
        cluster.view.secret = Secret::new(secret);
        cluster.view.members = vec![Member { incarnation, ..Member::default() }];
        cluster.writers = vec![block_on(cluster.snapshots.resume(&cluster.view, 0, None)).unwrap()];
        for key in 0..Tuning::DEFAULT.minor_checkpoints as u8 + 2 {
            cluster.write(0, vec![b'e', key], Some(vec![balance]));
            cluster.checkpoint();
            cluster.compact();
        }
        block_on(cluster.snapshots.clean(cluster.announced.last().unwrap())).unwrap();
        cluster
    };
    let ours = run(1, 1, 100);
    let mut objects = block_on(ours.store.list()).unwrap();
    objects.retain(|it| it.name.starts_with('v'));
    assert_eq!(objects.len(), 3, "a merged object and two checkpoints");
    for (theirs, Listed { name, bytes }) in
        [run(2, 2, 101), run(1, 2, 101)].iter().flat_map(|it| objects.iter().map(move |o| (it, o)))
    {
        let [sound, foreign] =
            [&ours, theirs].map(|it| block_on(it.store.get(name, Part::Last(*bytes))).unwrap());
        let put = |bytes: Bytes| block_on(ours.store.objects.put(name, bytes)).unwrap();
        put(foreign.clone());
        let mirror = format!("mirror-{name}");
        let their_mirror = block_on(theirs.store.get(&mirror, Part::Last(*bytes))).unwrap();
        block_on(ours.store.objects.put(&mirror, their_mirror)).unwrap();
        assert!(
            matches!(ours.load_newest(), Err(Error::Corrupt { object, .. }) if object == *name)
        );
        // Their parity must not turn our bytes into theirs either.
        for (at, damage) in (0..sound.len()).step_by(37).flat_map(|at| [(at, 0), (at, 1)]) {
            for (head, tail) in [(&sound, &foreign), (&foreign, &sound)] {
                let mut spliced = [&head[..at], &tail[at..]].concat();
                spliced[9] ^= damage;
                put(spliced.into());
                assert!(
                    ours.load_newest().ok().is_none_or(|it| it == ours.state),
                    "{name} at {at}"
                );
            }
        }
        put(sound);
    }
}
