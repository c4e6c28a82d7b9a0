//! Several engines in one thread, which exchange their messages in memory.

use std::sync::Arc;
use std::time::Duration;

use crate::{
    Application, Batch, CoolDown, Crowded, Disk, Engine, Epoch, EpochInput, EpochReport, Inbox,
    Monitor, Outbox, Partition, Placement, Plan, Progress, QuarantineDecision, RequestHash, Secret,
    Stamp, Urgency,
};

/// What a worker gives to timers in a busy cluster.
const TIMER_BUDGET: Duration = Duration::from_millis(2);

/// One epoch's input.
#[derive(Clone, Debug, Default)]
pub struct Input {
    pub stamp: Stamp,
    pub time_stands_still: bool,
    /// The records of each shard.
    pub shards: Vec<Vec<Batch>>,
    pub replay: Option<Plan>,
    pub decisions: Vec<(RequestHash, QuarantineDecision)>,
    pub cool_down: CoolDown,
    pub late_timer_budget: Duration,
    pub continues_burst: bool,
    pub is_full: bool,
    pub huge_write_bytes: Option<usize>,
    pub log_room: Option<usize>,
    pub write_limit: Option<usize>,
    pub parks_at: Option<Duration>,
    /// For worker 0.
    pub crowded: Option<Crowded>,
}

/// A whole cluster's engines, for tests. Their secret is [`Secret::PUBLIC`].
pub struct Lockstep {
    pub engines: Vec<Engine>,
    /// The last epoch that ran.
    pub epoch: Epoch,
    /// The bytes of all message batches so far.
    pub sent_bytes: usize,
    /// Whether the engines count as one machine, so that any epoch skips its opening if the last allows it.
    pub skips_openings: bool,
    /// What the last epoch said. Set it after a rollback or a move.
    pub wants_opening: bool,
    /// Called just before each engine's step, so that a benchmark can leave out the exchange.
    pub before_step: fn(),
    /// Before each step, all rows that can go to this disk do.
    pub disk: Option<Arc<Disk>>,
}

impl Lockstep {
    pub fn new(
        application: &Arc<dyn Application>,
        placement: &Placement,
        mut monitor: impl FnMut() -> Box<dyn Monitor>,
    ) -> Self {
        let engines = (0..placement.workers).map(|me| {
            let mut engine = Engine::new(application.clone(), monitor());
            engine.join(me, placement.clone(), Secret::PUBLIC);
            placement
                .owned_by(me)
                .for_each(|id| engine.install(Partition::empty(id, Secret::PUBLIC)));
            engine
        });
        Self {
            engines: engines.collect(),
            epoch: 0,
            sent_bytes: 0,
            skips_openings: false,
            wants_opening: true,
            before_step: || {},
            disk: None,
        }
    }

    /// Runs the next epoch, and returns each worker's report.
    pub fn run(&mut self, input: &Input) -> Vec<EpochReport> {
        self.run_watched(input, |_, _| {})
    }

    /// Also calls `watch` with a worker's index each time that it has taken a step, and with what
    /// it sends unless the epoch is over.
    pub fn run_watched(
        &mut self,
        input: &Input,
        mut watch: impl FnMut(usize, Option<&Outbox>),
    ) -> Vec<EpochReport> {
        self.epoch += 1;
        let workers = self.engines.len();
        let skips_opening = self.skips_openings && !self.wants_opening && input.replay.is_none();
        let mut outboxes: Vec<Outbox> = Vec::new();
        for (me, engine) in self.engines.iter_mut().enumerate() {
            let shards = (0..).zip(input.shards.clone()).skip(me).step_by(workers).collect();
            spill_all(engine, self.disk.as_ref());
            (self.before_step)();
            outboxes.push(engine.begin(EpochInput {
                epoch: self.epoch,
                skips_opening,
                stamp: (me == 0).then_some(input.stamp),
                shards,
                replay: input.replay.clone(),
                decisions: input.decisions.clone(),
                cool_down: input.cool_down.clone(),
                late_timer_budget: input.late_timer_budget,
                continues_burst: input.continues_burst,
                is_full: input.is_full,
                huge_write_bytes: input.huge_write_bytes,
                log_room: input.log_room,
                parks_at: input.parks_at,
                crowded: input.crowded.filter(|_| me == 0),
                timer_budget: TIMER_BUDGET,
                ..EpochInput::default()
            }));
            input.write_limit.inspect(|bytes| engine.limit_writes(*bytes));
            watch(me, outboxes.last());
        }
        loop {
            let (sent, mut reports) = (std::mem::take(&mut outboxes), Vec::new());
            let message_batches = sent.iter().flat_map(|outbox| &outbox.message_batches);
            self.sent_bytes += message_batches.map(|(_, batch)| batch.len()).sum::<usize>();
            for (me, (engine, mut inbox)) in
                self.engines.iter_mut().zip(Inbox::of_each(sent)).enumerate()
            {
                inbox.summary.time_stands_still = input.time_stands_still && input.replay.is_none();
                spill_all(engine, self.disk.as_ref());
                (self.before_step)();
                match engine.step(inbox) {
                    Progress::Continue(outbox) => outboxes.push(outbox),
                    Progress::Finished(report) => reports.push(report),
                }
                watch(me, outboxes.last());
            }
            if !reports.is_empty() {
                assert!(outboxes.is_empty(), "the workers disagree on when the epoch ends");
                self.wants_opening = reports[0].wants_opening;
                return reports;
            }
        }
    }

    /// A hash of the whole state, which does not depend on the placement.
    pub fn fingerprint(&self) -> u64 {
        let partitions = self.engines.iter().flat_map(Engine::partitions);
        partitions.map(Partition::fingerprint).fold(0, u64::wrapping_add)
    }
}

fn spill_all(engine: &mut Engine, disk: Option<&Arc<Disk>>) {
    let Some(disk) = disk else { return };
    let next = |engine: &Engine| {
        engine.partitions().find(|it| it.spillable_bytes() > 0).map(Partition::id)
    };
    while next(engine).is_some_and(|id| engine.spill(id, disk, Urgency::Usual).is_ok()) {}
}
