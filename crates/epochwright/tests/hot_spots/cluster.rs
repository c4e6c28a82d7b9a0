//! Engines in lockstep, timed as if they ran side by side.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochwright_engine::{
    Action, Answer, Application, Batch, BatchWriter, Call, GatewayId, Input, Lockstep, Placement,
    QuarantineDecision, Reply, Request, RequestHash, Secret,
};

use crate::node::{CLOCK, Node, Watch};

const EXCHANGE: Duration = Duration::from_micros(10);

/// The result or the abort's code, and the epoch that gave it.
type Final = (Result<String, String>, u64);

pub(crate) struct Cluster {
    application: Arc<dyn Application>,
    pub(crate) engines: Lockstep,
    writer: BatchWriter,
    pub(crate) decisions: Vec<(RequestHash, QuarantineDecision)>,
    pub(crate) continues_burst: bool,
    tickets: u64,
    pub(crate) replies: BTreeMap<u64, Final>,
    log: Vec<(Input, u64)>,
    pub(crate) deferred: u64,
    /// The last epoch's time, had the workers run side by side.
    pub(crate) took: Duration,
    /// Made in the last epoch.
    pub(crate) checks: u64,
    pub(crate) serial: u64,
    /// The most of those on one worker.
    pub(crate) max_serial: u64,
    epochs_to_finish: [u64; 8],
}

impl Cluster {
    pub(crate) fn new() -> Self {
        Self::of(8)
    }

    pub(crate) fn of(workers: u16) -> Self {
        let application: Arc<dyn Application> = Arc::new(epochwright::application!(Node));
        let engines =
            Lockstep::new(&application, &Placement::even(64, workers), || Box::new(Watch));
        let (writer, (decisions, replies, log, took)) =
            (BatchWriter::new(GatewayId(0)), Default::default());
        Self {
            application,
            engines,
            writer,
            decisions,
            continues_burst: false,
            tickets: 0,
            replies,
            log,
            deferred: 0,
            checks: 0,
            serial: 0,
            max_serial: 0,
            epochs_to_finish: [0; 8],
            took,
        }
    }

    pub(crate) fn send(&mut self, key: impl ToString, function: &str, arguments: &str) -> u64 {
        self.repeat(self.tickets, key, function, arguments)
    }

    /// Sends a call with the ID of the one that has this ticket.
    pub(crate) fn repeat(
        &mut self,
        id: u64,
        key: impl ToString,
        function: &str,
        arguments: &str,
    ) -> u64 {
        let (ticket, key) = (self.tickets, &key.to_string());
        let call = Call { entity: "node", key, function, arguments: arguments.as_bytes() };
        self.writer.push(&Request { ticket, id: &id.to_string(), action: Action::Run(call) });
        self.tickets += 1;
        ticket
    }

    /// Returns the number of steps.
    pub(crate) fn epoch(&mut self) -> u32 {
        let batch = std::mem::replace(&mut self.writer, BatchWriter::new(GatewayId(0))).finish();
        let batch = Batch::verify(batch.into()).unwrap();
        let shards = vec![vec![batch]];
        let mut input = Input {
            shards,
            decisions: self.decisions.clone(),
            continues_burst: self.continues_burst,
            ..Input::default()
        };
        let (mut since, mut slowest) = (CLOCK.get(), Duration::ZERO);
        let last = self.engines.engines.len() - 1;
        self.took = Duration::ZERO;
        let reports = self.engines.run_watched(&input, |worker, _| {
            slowest = slowest.max(CLOCK.get() - std::mem::replace(&mut since, CLOCK.get()));
            if worker == last {
                self.took += std::mem::take(&mut slowest);
                since += EXCHANGE;
                CLOCK.set(since);
            }
        });
        for reply in
            reports.iter().flat_map(|r| &r.replies).flat_map(|(_, bytes)| Reply::read_all(bytes))
        {
            let Reply { ticket, answer } = reply.unwrap();
            let outcome = match answer {
                Answer::Committed { result, .. } => Ok(String::from_utf8_lossy(result).into()),
                Answer::Aborted { code, .. } => Err(code.into()),
                other => Err(format!("{other:?}")),
            };
            self.replies.insert(ticket, (outcome, self.engines.epoch));
        }
        (input.replay, self.deferred) = (Some(reports[0].plan.clone()), reports[0].deferred);
        self.max_serial = reports.iter().map(|report| report.stats.serial).max().unwrap();
        self.checks = reports.iter().map(|report| report.stats.checks).sum();
        self.serial = reports.iter().map(|report| report.stats.serial).sum();
        for (at, count) in self.epochs_to_finish.iter_mut().enumerate() {
            *count += reports.iter().map(|it| it.stats.epochs_to_finish[at]).sum::<u64>();
        }
        self.log.push((input, reports[0].digest));
        reports[0].stats.steps
    }

    /// Runs until nothing is deferred, and checks that a replay on three workers gives the same
    /// results. Returns the steps of the replay's longest epoch.
    pub(crate) fn finish(&mut self) -> u32 {
        self.epoch();
        while self.deferred > 0 {
            self.epoch();
        }
        assert_eq!(self.replies.len() as u64, self.tickets);
        self.replay(0)
    }

    /// The same, where the workers know nothing of what came before the last reply's epoch but its state.
    pub(crate) fn replay_last_epoch(&self) -> u32 {
        self.replay(self.replies.values().map(|(_, epoch)| *epoch).max().unwrap())
    }

    pub(crate) fn share_within(&self, epochs: usize) -> f64 {
        let count = |counts: &[u64]| counts.iter().sum::<u64>() as f64;
        count(&self.epochs_to_finish[..epochs]) / count(&self.epochs_to_finish)
    }

    fn replay(&self, forgets_before: u64) -> u32 {
        let placement = Placement::even(64, 3);
        let mut others = Lockstep::new(&self.application, &placement, || Box::new(Watch));
        let steps = self.log.iter().map(|(input, digest)| {
            if others.epoch + 1 == forgets_before {
                for (me, engine) in (0..).zip(&mut others.engines) {
                    engine.join(me, placement.clone(), Secret::PUBLIC);
                }
            }
            let report = &others.run(input)[0];
            assert_eq!(report.digest, *digest);
            report.stats.steps
        });
        let max_steps = steps.max().unwrap();
        assert_eq!(others.fingerprint(), self.engines.fingerprint());
        max_steps
    }

    pub(crate) fn committed(&self, ticket: u64, result: impl ToString, epoch: u64) {
        assert_eq!(self.replies[&ticket], (Ok(result.to_string()), epoch));
    }
}
