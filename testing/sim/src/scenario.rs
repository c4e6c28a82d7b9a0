//! The configuration of one run, and its phases.

use std::rc::Rc;
use std::time::Duration;

use epochwright_cluster::overload::Tuning;
use epochwright_cluster::worker::Settings;
use epochwright_engine::Retention;
use epochwright_engine::testing::{Oracle, SeededRng};
use futures::future::{OptionFuture, join, join_all};

use crate::checker::ClientRequest;
use crate::fickle::Fickle;
use crate::nemesis;
use crate::world::World;

/// Takes even a short queue for overload, if a gateway says that its calls are old.
const EAGER_TO_SHED: Tuning = Tuning {
    queue_wait: Duration::from_millis(2),
    hold: Duration::from_millis(20),
    overloaded_flow_refusals: 0.5,
    ..Tuning::DEFAULT
};

/// The time after the last fault within which every call must finish.
const RESUME_TIMEOUT: Duration = Duration::from_secs(30);
/// The time after the last fault within which every worker must rejoin, and the audit must finish.
pub(crate) const REJOIN_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug)]
pub(crate) struct RunConfig {
    pub(crate) workers: usize,
    /// How many host names the workers share, which decides their routes.
    pub(crate) hosts: usize,
    pub(crate) coordinators: usize,
    pub(crate) partitions: u32,
    pub(crate) shards: u16,
    /// How seldom a gateway puts all its calls in one shard, wherever their roots are.
    pub(crate) strays_one_in: usize,
    /// How many [streams](mod@crate::streams) of calls there are beside the clients.
    pub(crate) streams: usize,
    /// See [`slow`](mod@crate::slow).
    pub(crate) has_helpers: bool,
    /// See [`disks`](mod@crate::disks).
    pub(crate) has_disks: bool,
    pub(crate) has_slow_disks: bool,
    pub(crate) latency: Duration,
    pub(crate) log_latency: Duration,
    pub(crate) store_latency: Duration,
    pub(crate) settings: Settings,
    pub(crate) snapshots: epochwright_snapshot::Tuning,
    pub(crate) batch_calls: usize,
    pub(crate) fault_gap_millis: usize,
    /// Multiplies the time that workers say they have worked, so that placement goes by load.
    pub(crate) work_factor: u32,
    pub(crate) clients: usize,
    pub(crate) damages_redos: bool,
    pub(crate) fault_period: Duration,
    /// The most calls in a burst at a hot key, or 0 for a run without any.
    pub(crate) hot_calls: usize,
    /// No call seems slow, so that whole bursts reach the commit rule and no time budget thins them.
    pub(crate) has_cheap_calls: bool,
    /// See [`additions`](mod@crate::additions).
    pub(crate) has_additions: bool,
    /// See [`actions`](mod@crate::actions) and [`jobs`](mod@crate::jobs).
    pub(crate) extension: Option<crate::actions::Extension>,
    /// Memory is short only in a fault, so workers keep their [standbys](mod@crate::standbys).
    pub(crate) has_room: bool,
    /// Some workers have no room for standbys all the same, and must still hold what they store.
    pub(crate) has_full_workers: bool,
    /// Half of the processes have room for very few unsaved writes, and all are lost now and then.
    pub(crate) is_cramped: bool,
    pub(crate) hands_over: bool,
    /// Otherwise peers decline all requests, as if the partitions were too large.
    pub(crate) has_copies: bool,
    pub(crate) aims_at_copies: bool,
    /// How many zones the hosts are spread over, if they have any.
    pub(crate) zones: Option<usize>,
    pub(crate) feed_bytes: usize,
    /// One invocation in this many is [not deterministic](mod@crate::fickle). Zero for none.
    pub(crate) fickle_one_in: u64,
    /// How seldom each fault strikes at [the parts of cuts](mod@crate::parts). Zero for never.
    pub(crate) part_fault_one_in: usize,
}

fn pick<T: Copy>(rng: &mut SeededRng, choices: &[T]) -> T {
    choices[rng.below(choices.len() as u64) as usize]
}

/// Passes over the draw of a setting that no longer exists, so that each seed keeps its other choices.
fn skip(rng: &mut SeededRng) -> &mut SeededRng {
    rng.roll();
    rng
}

impl RunConfig {
    /// Bounds are often tiny, so that a few hundred calls reach them.
    pub(crate) fn draw(rng: &mut SeededRng) -> Self {
        let millis = |rng: &mut SeededRng, choices| Duration::from_millis(pick(rng, choices));
        let usual = Settings::default();
        let mut config = Self {
            workers: Self::draw_workers(rng),
            hosts: pick(rng, &[1, 2, 3, usize::MAX]),
            coordinators: pick(rng, &[1, 2, 3]),
            partitions: pick(rng, &[1, 3, 8, 16, 32]),
            shards: pick(rng, &[1, 2, 3, 8]),
            latency: Duration::from_micros(pick(rng, &[50, 300, 1000])),
            log_latency: millis(rng, &[1, 5, 25]),
            store_latency: millis(rng, &[1, 5, 25]),
            settings: Settings {
                epoch_gap: millis(rng, &[0, 2, 20]),
                epoch_bytes: pick(rng, &[1, usual.epoch_bytes, usual.epoch_bytes]),
                read_ahead_bytes: pick(rng, &[200, usual.read_ahead_bytes]),
                preview_timeout: millis(rng, &[5, 100, 100]),
                unconfirmed_epochs: pick(rng, &[1, 3, usual.unconfirmed_epochs]),
                checkpoint_gap: millis(rng, &[20, 200, 500]),
                idle_checkpoint_gap: millis(rng, &[1000, 30_000]),
                unsaved_bytes: pick(rng, &[2000, usual.unsaved_bytes, usual.unsaved_bytes]),
                unsaved_time: millis(rng, &[5, 200, 20_000, 20_000]),
                trim_gap: millis(skip(rng), &[0, 200, 2000]),
                retention: Retention {
                    reply_bytes: pick(rng, &[0, 0, 2000, usual.retention.reply_bytes]),
                    mistake_one_in: pick(rng, &[0, 4, 20]),
                    ..usual.retention
                },
                load_pause: millis(rng, &[20, 500]),
                fetch_bytes: pick(rng, &[1, usual.fetch_bytes]),
                state_bytes: pick(rng, &[0, 0, 8000, usual.state_bytes]),
                overload: pick(rng, &[usual.overload, usual.overload, EAGER_TO_SHED]),
                ..usual
            },
            snapshots: pick(rng, &[epochwright_snapshot::Tuning::TINY, Default::default()]),
            batch_calls: pick(rng, &[1, 4, 12]),
            fault_gap_millis: pick(rng, &[400, 1200, 3000]),
            work_factor: pick(rng, &[1, 1000]),
            damages_redos: true,
            clients: pick(rng, &[2, 3, 5]),
            fault_period: millis(rng, &[3000, 5000, 8000]),
            hot_calls: match rng.below(100) {
                0 => 10_000,
                1..25 => pick(rng, &[20, 200, 600]),
                _ => 0,
            },
            has_cheap_calls: rng.below(2) == 0,
            strays_one_in: 8,
            streams: 0,
            has_helpers: false,
            has_disks: false,
            has_slow_disks: false,
            has_additions: false,
            extension: None,
            has_room: false,
            has_full_workers: false,
            is_cramped: false,
            hands_over: false,
            has_copies: true,
            aims_at_copies: false,
            zones: None,
            feed_bytes: usize::MAX,
            fickle_one_in: 0,
            part_fault_one_in: 0,
        };
        // A shorter gap than the usual one is fixed, as an operator's is, so that faults meet checkpoints.
        if config.settings.checkpoint_gap < usual.checkpoint_gap {
            config.settings.max_checkpoint_gap = config.settings.checkpoint_gap;
        }
        config
    }

    /// Half of the runs begin as an earlier release would, without outputs, and most of those stay so.
    pub(crate) fn draw_recording(&mut self, rng: &mut SeededRng) {
        self.settings.first_recorded_epoch = pick(rng, &[u64::MAX, u64::MAX, 100, 0, 0, 0]);
    }

    /// In some runs no output fits in its cut, and in others only the smaller ones do.
    pub(crate) fn draw_attaching(&mut self, rng: &mut SeededRng) {
        self.settings.attached_output_bytes = pick(rng, &[0, 0, 1000, 4 << 20, 4 << 20]);
    }

    /// No run writes enough to reach the usual limit on a redo, so half of them have a tiny one.
    pub(crate) fn draw_redo_limit(&mut self, rng: &mut SeededRng) {
        let usual = self.settings.unsaved_output_bytes;
        self.settings.unsaved_output_bytes = pick(rng, &[0, 2000, usual, usual]);
    }

    /// Gives workers the memory for standbys. Those are often fed more than their owners can keep.
    pub(crate) fn make_room(&mut self, rng: &mut SeededRng) {
        (self.has_room, self.settings.state_bytes) = (true, usize::MAX);
        self.settings.first_recorded_epoch = pick(rng, &[100, 0, 0, 0, 0, 0]);
        self.settings.load_bytes = pick(rng, &[2 << 20, self.settings.load_bytes]);
        self.zones = pick(skip(rng), &[None, Some(2), Some(3)]);
        self.feed_bytes = pick(rng, &[2000, usize::MAX, usize::MAX]);
    }

    /// Some runs have enough machines for teams, in which the coordinators hand over too.
    pub(crate) fn hand_over_often(&mut self, rng: &mut SeededRng) {
        (self.hands_over, self.workers) = (true, self.workers.max(2));
        self.settings.first_recorded_epoch = pick(rng, &[20, 0, 0, 0, 0, 0]);
        self.fault_gap_millis = self.fault_gap_millis.max(pick(rng, &[1200, 3000]));
        if rng.below(8) == 0 {
            self.cramp(rng);
        }
        if rng.below(4) == 0 {
            (self.workers, self.hosts) = (pick(rng, &[9, 10, 12]), pick(rng, &[9, usize::MAX]));
        }
        self.has_full_workers = rng.below(5) == 0;
    }

    /// Makes a redo take many rounds.
    pub(crate) fn cramp(&mut self, rng: &mut SeededRng) {
        self.settings.first_recorded_epoch = pick(rng, &[100, 0, 0, 0, 0, 0]);
        (self.is_cramped, self.has_cheap_calls) = (true, true);
        self.settings.unsaved_time = Duration::from_secs(2);
        self.settings.shard_record_bytes = pick(rng, &[200, 1000]);
        skip(rng);
    }

    /// Now and then enough for the exchange's grid, which costs as much as dozens of other seeds.
    pub(crate) fn draw_workers(rng: &mut SeededRng) -> usize {
        match rng.below(100) {
            0 => pick(rng, &[25, 26, 29]),
            _ => pick(rng, &[1, 2, 2, 3, 3, 3, 4, 4, 5, 7]),
        }
    }
}

pub(crate) async fn play(world: Rc<World>) {
    play_and_then(world, async {}).await;
}

/// The same, but it awaits `last_check` before the verdict. That must set its own time limit.
pub(crate) async fn play_and_then(world: Rc<World>, last_check: impl Future<Output = ()>) {
    world.trace(format_args!("{:?}", world.config));
    nemesis::resize(&world, world.config.workers);
    (0..world.config.coordinators).for_each(|index| world.start_coordinator(index));

    let end = world.config.fault_period;
    let clients =
        join_all((0..world.config.clients).map(|client| world.act_as_client(client, end)));
    let readers =
        (0..if world.config.has_additions { 3 } else { 0 }).map(|_| world.act_as_reader(end));
    let clients = join(join(clients, world.send_hot_bursts(end)), join_all(readers));
    let clients = join(clients, crate::streams::send_streams(&world));
    let faults = async {
        let losses = OptionFuture::from(
            world.config.is_cramped.then(|| crate::pieces::lose_all_workers(&world)),
        );
        join(nemesis::inject_faults(&world, end), losses).await;
        nemesis::resize(&world, world.size.get());
        world.trace(format_args!("calm"));
        (world.scheduler.now(), start_watchdog(&world, REJOIN_TIMEOUT))
    };
    let (_, (calm, watchdog)) = join(clients, faults).await;
    if world.scheduler.now() - calm > RESUME_TIMEOUT {
        world.fail("calls resumed too late after the faults".into());
    }
    settle(&world).await;
    audit(&world).await;
    // The watchdog's clock stands still during the last check.
    drop(watchdog);
    let left = (calm + REJOIN_TIMEOUT).saturating_sub(world.scheduler.now());
    last_check.await;
    let _watchdog = start_watchdog(&world, left);
    world.await_timers().await;
    conclude(&world).await;
}

/// Fails the run after `limit`, unless the result has been dropped by then.
pub(crate) fn start_watchdog(world: &Rc<World>, limit: Duration) -> Rc<()> {
    let guard = Rc::new(());
    let (late, watched) = (Rc::clone(world), Rc::downgrade(&guard));
    world.scheduler.after(limit, move || {
        if watched.strong_count() > 0 {
            late.fail("no progress after the faults".into());
        }
    });
    guard
}

pub(crate) async fn conclude(world: &World) {
    // A timer can still run and emit meanwhile, if the cluster's time has stood still.
    let mut timers = None;
    while timers != Some(world.timers.borrow().runs.len()) {
        timers = Some(world.timers.borrow().runs.len());
        world.await_events().await;
        // Replies may still be on their way out.
        world.sleep_random(500..1000).await;
    }

    let secret = world.log.borrow().control.view().expect("a view was accepted").secret;
    let application = Fickle::new(world);
    let mut oracle = Oracle::new(crate::actions::extend(world, application.clone()), secret);
    oracle.still_stamps = world.clocks.borrow().still_stamps.clone();
    let verdict = world.reveal_outcomes().and_then(|()| {
        let timers = world.accepted_timers()?;
        world.checker.borrow().check_history(
            &mut oracle,
            timers,
            &world.log.borrow().stamps,
            &world.bad_calls,
            |epoch| application.enter(world.log.borrow().cuts[&epoch].0),
        )
    });
    world.conclude(verdict.and_then(|()| world.check_events(&oracle.events)));
}

/// Waits until every worker is a member, and they have completed a checkpoint together.
pub(crate) async fn settle(world: &World) {
    let is_settled = || {
        let log = world.log.borrow();
        log.control.checkpoint().is_some_and(|checkpoint| {
            let mut workers = (0..world.size.get()).filter_map(|index| world.live_worker(index));
            log.control.has_saved_home()
                && checkpoint.view.members.len() == world.size.get()
                && workers.all(|worker| checkpoint.view.members.contains(&worker.member))
        })
    };
    while !is_settled() {
        world.sleep_random(50..100).await;
    }
}

/// Sends every ID again, and reads the whole state, often on workers that have only the store.
pub(crate) async fn audit(world: &Rc<World>) {
    world.trace(format_args!("audit"));
    world.inspect_checkpoint();
    if world.one_in(2) {
        nemesis::restart_all(world).await;
        settle(world).await;
    }
    let repeats = Vec::from_iter(world.checker.borrow().winners());
    let reads = world.application.audit().enumerate();
    let reads = reads.map(|(n, call)| ClientRequest { id: format!("audit-{n}"), call: Some(call) });
    let requests = Vec::from_iter(repeats.into_iter().chain(reads));
    world.audit_calls.set(requests.len());
    world.send_until_answered(requests).await;
}
