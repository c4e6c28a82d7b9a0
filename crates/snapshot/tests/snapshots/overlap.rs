//! Two commands at once, each of which may be frozen between any two of its requests.

use std::num::NonZeroUsize;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::Poll;

use async_trait::async_trait;
use bytes::Bytes;
use epochwright_engine::testing::SeededRng;
use epochwright_snapshot::backup::{BackupError, Backups};
use epochwright_snapshot::{
    Error, InlineSpawner, Listed, MemoryStore, ObjectStore, Part, Snapshots, Tuning,
};
use futures::FutureExt;
use futures::executor::block_on;
use futures::future::{maybe_done, poll_fn};

use crate::backup::{Place, cluster_with, point, tuned_cluster_with};
use crate::cluster::MIRRORED;

/// One command's way to a store, which lets only so many requests through.
struct Rationed {
    store: Arc<dyn ObjectStore>,
    requests: AtomicUsize,
}

impl Rationed {
    async fn turn(&self) -> &dyn ObjectStore {
        poll_fn(|context| {
            if self.requests.load(Relaxed) == 0 {
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            self.requests.fetch_sub(1, Relaxed);
            Poll::Ready(&*self.store)
        })
        .await
    }
}

#[async_trait]
impl ObjectStore for Rationed {
    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.turn().await.put(name, bytes).await
    }

    async fn get(&self, name: &str, part: Part) -> Result<Bytes, Error> {
        self.turn().await.get(name, part).await
    }

    async fn list(&self) -> Result<Vec<Listed>, Error> {
        self.turn().await.list().await
    }

    async fn delete(&self, name: &str) -> Result<(), Error> {
        self.turn().await.delete(name).await
    }
}

/// Runs commands 0 and 1 in turns of random lengths, from a request or two to a whole command.
fn in_turns<T>(
    seed: u64,
    store: Arc<dyn ObjectStore>,
    command: impl AsyncFn(usize, Arc<Rationed>) -> T,
) -> [T; 2] {
    let ways = [store.clone(), store].map(|store| Arc::new(Rationed { store, requests: 0.into() }));
    let start = |which: usize| maybe_done(command(which, ways[which].clone()));
    let (mut running, mut is_done) = ([pin!(start(0)), pin!(start(1))], [false; 2]);
    let mut rng = SeededRng(seed);
    while is_done != [true; 2] {
        for which in 0..2 {
            ways[which].requests.store(rng.below(2 << (seed % 7)) as usize, Relaxed);
            is_done[which] = running[which].as_mut().now_or_never().is_some();
        }
    }
    running.map(|it| it.take_output().unwrap())
}

#[test]
fn two_runs_of_one_restore_both_give_the_log_the_stores_newest_epoch() {
    let (cluster, place) = (cluster_with(2, 0), Place::default());
    let (backup, _) = place.take(&cluster).unwrap();
    for (seed, tuning) in (0..700).flat_map(|it| [(it, Tuning::TINY), (it, MIRRORED)]) {
        let store = Arc::<MemoryStore>::default();
        let snapshots = |store| Snapshots::new(store, Arc::new(InlineSpawner), tuning);
        let restore = async |now: usize, target: Snapshots| {
            place.backups().restore(&backup, &target, 7, || 10_000 + now as u64).await.unwrap()
        };
        let points =
            in_turns(seed, store.clone(), async |which, way| restore(which, snapshots(way)).await);
        let target = snapshots(store);
        let point = block_on(restore(2, target.clone()));
        assert_eq!(points.map(|it| it.epoch), [point.epoch; 2], "seed {seed}");
        assert_eq!(block_on(target.newest_epoch(point.secret)), Ok(point.epoch));
        assert!(
            block_on(target.load(&point.checkpoint(), &[0, 1, 2, 3])).as_ref()
                == Ok(&cluster.state)
        );
    }
}

#[test]
fn two_backups_that_prune_keep_the_latest_state_that_either_finished() {
    [Tuning::TINY, MIRRORED].into_iter().for_each(back_up_and_prune_twice);
}

fn back_up_and_prune_twice(tuning: Tuning) {
    let clusters = [3, 5, 8].map(|rounds| tuned_cluster_with(tuning, rounds, 0));
    for seed in 0..700 {
        let place = Place::default();
        place.take(&clusters[0]).unwrap();
        let finished = in_turns(seed, place.0.clone(), async |which, way| {
            let backups = Backups::new(way, Arc::new(InlineSpawner), tuning);
            let cluster = &clusters[1 + which];
            let checkpoint = cluster.announced.last().unwrap();
            backups.take(&cluster.snapshots, checkpoint, point(checkpoint), which as u32).await?;
            Ok::<_, BackupError>(backups.prune(NonZeroUsize::MIN).await)
        });
        assert!(matches!(finished[1], Ok(Ok(_))), "seed {seed}: {finished:?}");
        assert!(place.restore(None).as_ref() == Ok(&clusters[2].state), "seed {seed}");
        let listed = block_on(place.backups().list()).unwrap();
        assert_eq!(listed.iter().find_map(|it| it.as_ref().err()), None, "seed {seed}");
    }
}
