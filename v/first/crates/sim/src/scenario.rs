//! The shape of one run, and its course.

use std::rc::Rc;
use std::time::Duration;

use epochwright_cluster::worker::Settings;
use epochwright_engine::testing::{Dice, Oracle};
use futures::future::{join, join_all};

use crate::judge::Question;
use crate::nemesis;
use crate::world::World;

/// After the last fault, for every call to finish.
const RESUMPTION: Duration = Duration::from_secs(30);
/// After the last fault, for every worker to serve its probation and rejoin, and for the audit.
const GRACE: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub(crate) struct Shape {
    pub(crate) workers: usize,
    pub(crate) coordinators: usize,
    pub(crate) partitions: u32,
    pub(crate) shards: u16,
    pub(crate) latency: Duration,
    pub(crate) log_latency: Duration,
    pub(crate) store_latency: Duration,
    pub(crate) settings: Settings,
    pub(crate) snapshots: epochwright_snapshot::Settings,
    pub(crate) batch_calls: usize,
    pub(crate) fault_gap_millis: usize,
    clients: usize,
    storm: Duration,
}

fn pick<T: Copy>(dice: &mut Dice, choices: &[T]) -> T {
    choices[dice.below(choices.len() as u64) as usize]
}

impl Shape {
    /// Bounds are often tiny, so that a few hundred calls reach them.
    pub(crate) fn draw(dice: &mut Dice) -> Self {
        let millis = |dice: &mut Dice, choices| Duration::from_millis(pick(dice, choices));
        let usual = Settings::default();
        Self {
            workers: Self::draw_workers(dice),
            coordinators: pick(dice, &[1, 2, 3]),
            partitions: pick(dice, &[1, 3, 8, 16, 32]),
            shards: pick(dice, &[1, 2, 3, 8]),
            latency: Duration::from_micros(pick(dice, &[50, 300, 1000])),
            log_latency: millis(dice, &[1, 5, 25]),
            store_latency: millis(dice, &[1, 5, 25]),
            settings: Settings {
                epoch_gap: millis(dice, &[0, 2, 20]),
                epoch_bytes: pick(dice, &[1, usual.epoch_bytes, usual.epoch_bytes]),
                read_ahead_bytes: pick(dice, &[200, usual.read_ahead_bytes]),
                unconfirmed_epochs: pick(dice, &[1, 3, usual.unconfirmed_epochs]),
                checkpoint_gap: millis(dice, &[20, 200, 500]),
                idle_checkpoint_gap: millis(dice, &[1000, 30_000]),
                unsaved_bytes: pick(dice, &[2000, usual.unsaved_bytes, usual.unsaved_bytes]),
                retire_gap: millis(dice, &[0, 200, 2000]),
                ..usual
            },
            snapshots: pick(dice, &[epochwright_snapshot::Settings::TINY, Default::default()]),
            batch_calls: pick(dice, &[1, 4, 12]),
            fault_gap_millis: pick(dice, &[400, 1200, 3000]),
            clients: pick(dice, &[2, 3, 5]),
            storm: millis(dice, &[3000, 5000, 8000]),
        }
    }

    /// Now and then enough for the exchange's grid, which costs as much as dozens of other seeds.
    pub(crate) fn draw_workers(dice: &mut Dice) -> usize {
        match dice.below(100) {
            0 => pick(dice, &[25, 26, 29]),
            _ => pick(dice, &[1, 2, 2, 3, 3, 3, 4, 4, 5, 7]),
        }
    }
}

pub(crate) async fn play(world: Rc<World>) {
    world.trace(format_args!("{:?}", world.shape));
    nemesis::resize(&world, world.shape.workers);
    (0..world.shape.coordinators).for_each(|index| world.start_coordinator(index));

    let end = world.shape.storm;
    let clients = join_all((0..world.shape.clients).map(|client| world.act_as_client(client, end)));
    let faults = async {
        nemesis::rage(&world, end).await;
        nemesis::resize(&world, world.size.get());
        world.trace(format_args!("calm"));
        let late = Rc::clone(&world);
        world.scheduler.after(GRACE, move || late.fail("no progress after the faults".into()));
        world.scheduler.now()
    };
    let (_, calm) = join(clients, faults).await;
    if world.scheduler.now() - calm > RESUMPTION {
        world.fail("calls resumed too late after the faults".into());
    }
    settle(&world).await;
    audit(&world).await;
    // Replies may still be on their way out.
    world.linger(500..1000).await;

    let oracle = Oracle::new(world.application.clone());
    let verdict = world.judge.borrow().sum_up(oracle, &world.log.borrow().stamps);
    world.conclude(verdict);
}

/// Waits until every worker is a member, and they have completed a checkpoint together.
async fn settle(world: &World) {
    let is_settled = || {
        let log = world.log.borrow();
        log.control.checkpoint().is_some_and(|checkpoint| {
            let mut workers = (0..world.size.get()).filter_map(|index| world.live_worker(index));
            checkpoint.view.number == log.control.view_number()
                && checkpoint.view.members.len() == world.size.get()
                && workers.all(|worker| checkpoint.view.members.contains(&worker.member))
        })
    };
    while !is_settled() {
        world.linger(50..100).await;
    }
}

/// Sends every ID again, and reads the whole state, often on workers that have only the store.
async fn audit(world: &Rc<World>) {
    world.trace(format_args!("audit"));
    world.inspect_checkpoint();
    if world.one_in(2) {
        nemesis::restart_all(world).await;
        settle(world).await;
    }
    let repeats = Vec::from_iter(world.judge.borrow().winners());
    let reads = world.application.audit().enumerate();
    let reads = reads.map(|(n, call)| Question { id: format!("audit-{n}"), call: Some(call) });
    world.insist(repeats.into_iter().chain(reads).collect()).await;
}
