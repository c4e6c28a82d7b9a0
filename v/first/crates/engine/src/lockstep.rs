//! Several engines in one thread, with memory for a network.

use std::sync::Arc;

use crate::{
    Application, Batch, Engine, Epoch, EpochReport, Facts, Inbox, Monitor, Opening, Outbox,
    Partition, Placement, Plan, Progress, RequestHash, Ruling, Stamp,
};

/// One epoch's input.
#[derive(Clone, Debug, Default)]
pub struct Input {
    pub stamp: Stamp,
    /// The records of each shard.
    pub shards: Vec<Vec<Batch>>,
    pub replay: Option<Plan>,
    pub rulings: Vec<(RequestHash, Ruling)>,
}

/// A whole cluster's engines, for tests.
pub struct Lockstep {
    pub engines: Vec<Engine>,
    /// The last epoch that ran.
    pub epoch: Epoch,
}

impl Lockstep {
    pub fn new(
        application: &Arc<dyn Application>,
        placement: &Placement,
        mut monitor: impl FnMut() -> Box<dyn Monitor>,
    ) -> Self {
        let engines = (0..placement.workers).map(|me| {
            let mut engine = Engine::new(application.clone(), monitor());
            engine.join(me, placement.clone());
            placement.owned_by(me).for_each(|id| engine.install(Partition::empty(id)));
            engine
        });
        Self { engines: engines.collect(), epoch: 0 }
    }

    /// Runs the next epoch, and returns each worker's report.
    pub fn run(&mut self, input: &Input) -> Vec<EpochReport> {
        self.epoch += 1;
        let workers = self.engines.len();
        let mut outboxes: Vec<Outbox> = Vec::new();
        for (me, engine) in self.engines.iter_mut().enumerate() {
            outboxes.push(engine.begin(Opening {
                epoch: self.epoch,
                stamp: (me == 0).then_some(input.stamp),
                shards: (0..).zip(input.shards.clone()).skip(me).step_by(workers).collect(),
                replay: input.replay.clone(),
                rulings: input.rulings.clone(),
            }));
        }
        loop {
            let (sent, mut reports) = (std::mem::take(&mut outboxes), Vec::new());
            let mut facts = Facts::default();
            sent.iter().for_each(|outbox| facts.merge(&outbox.facts));
            for (me, engine) in self.engines.iter_mut().enumerate() {
                let parcels = sent.iter().map(|outbox| outbox.parcels[me].clone()).collect();
                match engine.step(Inbox { parcels, facts: facts.clone() }) {
                    Progress::Continue(outbox) => outboxes.push(outbox),
                    Progress::Finished(report) => reports.push(report),
                }
            }
            if !reports.is_empty() {
                assert!(outboxes.is_empty(), "the workers disagree on when the epoch ends");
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
