//! A workload, and the engines that run it.

use std::sync::Arc;

use epochwright_engine::testing::SeededRng;
use epochwright_engine::{
    Action, Application, Batch, BatchWriter, Call, EpochReport, GatewayId, Input, Lockstep,
    Monitor, Placement, Request,
};

use crate::Options;

/// Epochs that run before any is measured, in which the engines learn what is hot.
pub(crate) const WARM_UP: u64 = 20;

/// Entity, key, function and arguments.
pub(crate) type Line = (&'static str, String, &'static str, String);

type MakeCall = dyn FnMut(u64, &mut SeededRng) -> Line;

/// What an application's workloads have in common.
#[derive(Clone, Copy)]
pub(crate) struct Suite {
    pub(crate) application: fn() -> epochwright::Application,
    /// In each epoch.
    pub(crate) calls: u64,
}

pub(crate) struct Workload {
    pub(crate) suite: Suite,
    pub(crate) name: &'static str,
    pub(crate) setup: Box<dyn Iterator<Item = Line>>,
    /// Makes the n-th call.
    pub(crate) call: Box<MakeCall>,
}

impl Workload {
    /// Returns engines that have run the setup, and the input of each epoch that is to be measured.
    pub(crate) fn prepare(
        mut self,
        options: &Options,
        monitor: fn() -> Box<dyn Monitor>,
        run: fn(&mut Lockstep, &Input) -> Vec<EpochReport>,
    ) -> (Lockstep, impl Iterator<Item = Input>) {
        let application: Arc<dyn Application> = Arc::new((self.suite.application)());
        let placement = Placement::even(options.partitions, options.workers);
        let (mut cluster, mut ids) = (Lockstep::new(&application, &placement, monitor), 0..);
        cluster.skips_openings = !options.always_open;
        let mut input = move |lines: &[Line]| input(lines, options.shards.into(), &mut ids);
        let mut setup = self.setup.peekable();
        while let Some(function) = setup.peek().map(|line| line.2) {
            let alike = std::iter::from_fn(|| setup.next_if(|line| line.2 == function));
            let mut lines = Vec::from_iter(alike.take(self.suite.calls.max(2_000) as usize));
            while run(&mut cluster, &input(&lines))[0].deferred > 0 {
                lines.clear();
            }
            save(&mut cluster);
        }
        let (size, mut rng) = (self.suite.calls, SeededRng(1));
        let mut inputs = (0..WARM_UP + options.epochs()).map(move |epoch| {
            input(&Vec::from_iter((0..size).map(|n| (self.call)(epoch * size + n, &mut rng))))
        });
        for input in inputs.by_ref().take(WARM_UP as usize) {
            run(&mut cluster, &input);
            save(&mut cluster);
        }
        (cluster, inputs)
    }
}

/// Takes from the engines what workers do after an epoch: its writes, and now and then a checkpoint.
pub(crate) fn save(cluster: &mut Lockstep) {
    for engine in &mut cluster.engines {
        engine.take_writes();
        if cluster.epoch.is_multiple_of(10) {
            engine.checkpoint(cluster.epoch);
            engine.release(cluster.epoch);
        }
    }
}

fn input(lines: &[Line], shards: usize, ids: &mut impl Iterator<Item = u64>) -> Input {
    let mut writers = Vec::from_iter((0..shards).map(|_| BatchWriter::new(GatewayId(0))));
    for (n, ((entity, key, function, arguments), ticket)) in lines.iter().zip(ids).enumerate() {
        let action = Action::Run(Call { entity, key, function, arguments: arguments.as_bytes() });
        writers[n % shards].push(&Request { ticket, id: &format!("request-{ticket}"), action });
    }
    let batch = |writer: BatchWriter| vec![Batch::verify(writer.finish().into()).unwrap()];
    Input { shards: writers.into_iter().map(batch).collect(), ..Input::default() }
}
