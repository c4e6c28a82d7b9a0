//! The usual run with an operator who takes backups. Then the whole cluster is lost, with its log and
//! its store, and a new one goes on from any of those backups.
//!
//! The checker forgets what happened after the backup, and checks the rest and the new cluster's history
//! as one. Half of the lost calls are sent again, and must run anew. The others are looked up, and must be
//! unknown. The new cluster has faults of its own, from its very first view on.
//!
//! A backup reads across the faulty network, and dies at the first request that fails.

use std::num::NonZeroUsize;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use epochwright_cluster::{Purpose, RestorePoint};
use epochwright_engine::testing::RandomApplication;
use epochwright_engine::{Epoch, kind};
use epochwright_snapshot::backup::{Backup, BackupError, Backups};
use epochwright_snapshot::{Error, InlineSpawner, MemoryStore, ObjectStore};
use futures::future::{join, join3};

use crate::additions::TRUE_CLOCK;
use crate::deletions::{Command, load};
use crate::network::Node;
use crate::store::at_once;
use crate::world::World;
use crate::{Run, events, nemesis, scenario, timers};

/// No request of the lost cluster is still on its way after this long.
const LAST_REQUESTS: Duration = Duration::from_secs(60);
const RESTORED_FAULT_PERIOD: Duration = Duration::from_secs(3);
/// The time for the last backup, the restore, and all the new cluster's faults and calls.
const TIMEOUT: Duration = Duration::from_secs(240);

/// Runs one seed. `trace` prints what happens.
pub fn restores(seed: u64, trace: bool) -> Run {
    let reshape = |world: &mut World| match seed % 4 {
        0 => {}
        1 => world.application = Arc::new(RandomApplication::with_maps(seed)),
        _ => timers::add_timers(world, seed),
    };
    let play = async |world: Rc<World>| {
        let store = Arc::<MemoryStore>::default();
        let backups = Backups::new(store, Arc::new(InlineSpawner), world.config.snapshots);
        let operator = Operator { world: &world, backups, contents: Default::default() };
        let backups = async {
            while world.is_fault_period() {
                operator.back_up().await;
                world.sleep_random(0..1000).await;
            }
        };
        let disaster = async {
            if world.scheduler.timeout(TIMEOUT, operator.start_anew()).await.is_none() {
                world.fail("the restored cluster made no progress".into());
            }
        };
        let run = scenario::play_and_then(Rc::clone(&world), disaster);
        join3(run, backups, events::refuse_topics(&world)).await;
    };
    crate::simulate(seed, trace, reshape, play)
}

struct Operator<'a> {
    world: &'a Rc<World>,
    backups: Backups,
    /// What was rare about each checkpoint that was pinned.
    contents: std::cell::RefCell<Vec<(Epoch, &'static str)>>,
}

impl Operator<'_> {
    async fn back_up(&self) {
        let (world, command) = (self.world, Command::new(self.world));
        let checkpoint = command.checkpoint_from(0, &Purpose::Checkpoints).await;
        let point = RestorePoint::of(&world.log.borrow().control).expect("it has a checkpoint");
        for (key, _) in load(world, &checkpoint).expect("the newest checkpoint is whole") {
            self.contents.borrow_mut().extend(match key[0] {
                kind::DEFERRED => Some((point.epoch, "restores of unfinished calls")),
                kind::OUTBOX => Some((point.epoch, "restores of unpublished events")),
                _ => None,
            });
        }
        // It goes on even if the pin is late, since it must then fail rather than be wrong.
        command.lease(Purpose::Pin(checkpoint.clone())).await;
        let source = world.snapshots(Node::Coordinator(0), &Rc::default());
        match self.backups.take(&source, &checkpoint, point, 0).await {
            Ok(_) => world.count("backups"),
            Err(BackupError::Store(Error::Unavailable { .. } | Error::Missing { .. })) => {
                world.count("backups that died");
            }
            Err(error) => world.fail(format!("a backup failed: {error}")),
        }
        let keep = NonZeroUsize::MIN.saturating_add(world.below(30));
        at_once(self.backups.prune(keep)).expect("nothing damages backups");
        command.lease(Purpose::Released).await;
    }

    /// Prefers one with something rare in it.
    async fn choose_backup(&self) -> Backup {
        loop {
            let listed = at_once(self.backups.list()).expect("it is in memory");
            let complete = listed.into_iter().filter_map(|backup| match backup {
                Err(BackupError::Partial(_)) => None,
                backup => Some(backup.expect("nothing damages backups")),
            });
            let (mut rare, mut plain): (Vec<_>, Vec<_>) = complete
                .partition(|it| self.contents.borrow().iter().any(|rare| rare.0 == it.point.epoch));
            if let Some(some) = [&mut rare, &mut plain].into_iter().find(|it| !it.is_empty()) {
                return some.swap_remove(self.world.below(some.len()));
            }
            self.back_up().await;
        }
    }

    async fn start_anew(&self) {
        let (world, backup) = (self.world, self.choose_backup().await);
        let epoch = backup.point.epoch;
        world.trace(format_args!("the cluster is lost, and goes back to epoch {epoch}"));
        let mut rarities = self.contents.take();
        rarities.retain(|(of, _)| *of == epoch);
        rarities.sort_unstable();
        rarities.dedup();
        rarities.into_iter().for_each(|(_, rarity)| world.count(rarity));

        nemesis::resize(world, 0);
        world.coordinators.borrow().values().for_each(|coordinator| coordinator.scope.end());
        world.scheduler.sleep(LAST_REQUESTS).await;
        world.reveal_outcomes().unwrap_or_else(|broken| world.fail(broken));
        let mut lost = world.checker.borrow_mut().forget_after(epoch);
        world.topics.borrow_mut().forget_after(epoch);
        world.crash_markers.take();
        world.damaged_views.take();
        self.restore(&backup);
        // The backup names the application's own version, which is never a worker's release.
        crate::upgrade::watch(world);

        lost.iter_mut().filter(|_| world.one_in(2)).for_each(|request| request.call = None);
        nemesis::restart_all(world).await;
        let end = world.scheduler.now() + RESTORED_FAULT_PERIOD;
        let faults = async {
            nemesis::inject_faults(world, RESTORED_FAULT_PERIOD).await;
            nemesis::resize(world, world.size.get());
        };
        let new_client = world.act_as_client(world.config.clients, end);
        join(faults, join(world.send_until_answered(lost), new_client)).await;
        scenario::settle(world).await;
        scenario::audit(world).await;
    }

    fn restore(&self, backup: &Backup) {
        let (world, store) = (self.world, &self.world.objects.present);
        for object in at_once(store.list()).expect("it is in memory") {
            at_once(store.delete(&object.name)).expect("it is in memory");
        }
        world.objects.ever.lock().clear();
        let now = || TRUE_CLOCK / 1000 + world.scheduler.now().as_millis() as u64;
        let point = at_once(self.backups.restore(backup, &world.direct_snapshots(), 0, now));
        let record = point.expect("nothing damages backups").first_record(world.config.shards);
        world.log.borrow_mut().restore(backup.point.epoch, &record, 1 + world.below(2) as u64);
        world.start_gateways();
    }
}
