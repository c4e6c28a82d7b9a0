//! Shares out each phase of a run among the parts and their lanes.
//!
//! Call number n of the load has request ID n. Everything else is numbered after the load, each
//! part taking every so-many-th number.

use std::sync::Arc;
use std::thread;

use anyhow::{Context, ensure};

use crate::call::{Answer, Call, Ticket};
use crate::history::{Ask, Micros, Purpose, Recorder};
use crate::load::{Keep, Pace, Sender, Task, drive};
use crate::options::{Part, Transport};
use crate::progress::Phase;
use crate::schedule::Schedule;
use crate::watcher::Watcher;
use crate::workload::{Calls, Script};

/// Enough to keep a fast cluster busy, and not so much that a slow one times out.
const OPEN_CHORES: usize = 32_000;
/// Beyond this, new calls wait. Their clocks run all the same.
const OPEN_LOAD: usize = 4_000_000;
/// For the lanes' threads to start before the first call is due.
const HEAD_START: Micros = 20_000;

pub(crate) struct Conductor<'a, 'w> {
    sender: &'a Arc<Sender>,
    watcher: &'a mut Watcher<'w>,
    recorder: Recorder,
    part: Part,
    lanes: usize,
    next_id: u64,
    meetings: i64,
}

pub(crate) struct Load {
    pub start: Micros,
    pub duration: Micros,
    /// A sample of those that were bought.
    pub tickets: Vec<Ticket>,
}

impl<'a, 'w> Conductor<'a, 'w> {
    pub(crate) fn new(
        sender: &'a Arc<Sender>,
        watcher: &'a mut Watcher<'w>,
        recorder: Recorder,
        schedule: &Schedule,
    ) -> Self {
        let (options, part) = (&sender.options, sender.options.part);
        let lane_rate = if options.transport == Transport::Batch { 200_000 } else { 15_000 };
        let wanted = (schedule.peak_rate() / part.count as u64).div_ceil(lane_rate) as usize;
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let lanes = options.threads.unwrap_or(wanted.clamp(1, cores));
        let next_id = schedule.calls() + part.index as u64;
        Self { sender, watcher, recorder, part, lanes, next_id, meetings: 0 }
    }

    pub(crate) fn set_up(&mut self, calls: impl Calls) -> anyhow::Result<()> {
        self.chores(Phase::SetUp, self.own_share(calls), Keep::Nothing)?;
        self.ensure_all_is_well()
    }

    pub(crate) fn read_back(&mut self, shared: impl Calls, own: impl Calls) -> anyhow::Result<()> {
        self.chores(Phase::ReadBack, self.own_share(shared).chain(own), Keep::Nothing).map(drop)
    }

    /// Waits until every part has come this far. They count each other in a wallet, which needs
    /// neither a connection between them nor clocks that agree.
    pub(crate) fn meet(&mut self, phase: Phase, wallet: u32) -> anyhow::Result<()> {
        if self.part.count == 1 {
            return Ok(());
        }
        self.meetings += 1;
        let everyone = self.meetings * self.part.count as i64;
        let deadline = self.sender.clock.now() + self.sender.options.patience.as_micros() as Micros;
        let mut call = Call::Deposit { wallet, amount: 1 };
        loop {
            let answers = self.chores(phase, [call].into_iter(), Keep::Everything)?;
            self.ensure_all_is_well()?;
            if let [Answer::Balance(balance) | Answer::Wallet { balance, .. }] = answers[..]
                && balance >= everyone
            {
                return Ok(());
            }
            ensure!(
                self.sender.clock.now() < deadline,
                "not all {} parts have come; start each, or raise --patience",
                self.part.count
            );
            call = Call::GetWallet { wallet };
        }
    }

    pub(crate) fn load(&mut self, script: &Script, schedule: &Schedule) -> anyhow::Result<Load> {
        let Sender { options, clock, tally, .. } = &**self.sender;
        let appointed =
            options.start_at.map_or(0, |at| (at * 1_000_000).saturating_sub(clock.origin));
        let start = appointed.max(clock.now() + HEAD_START);
        let pace = Pace {
            transport: options.transport,
            max_open: OPEN_LOAD / self.lanes,
            keep: Keep::Purchases {
                one_in: schedule.calls().div_ceil(options.closing_reads.max(1)),
            },
        };
        let (Part { index, count }, lanes) = (self.part, self.lanes);
        let tasks = |lane: usize| {
            let numbers = ((index + lane * count) as u64..schedule.calls()).step_by(count * lanes);
            numbers.take_while(|_| !tally.halted()).flat_map(move |id| {
                let (ask, due) = (Ask::Call(script.call(id)), start + schedule.due(id));
                let echo = script.echo(id, count as u64).map(|(id, ask)| {
                    // A batch's response could not tell two different calls with one ID apart.
                    let alone = ask != Ask::Call(script.call(id));
                    Task { id, ask, purpose: Purpose::Echo, due, alone }
                });
                std::iter::once(Task { id, ask, purpose: Purpose::Load, due, alone: false })
                    .chain(echo)
            })
        };
        self.watcher.begin(Phase::Load, start);
        let purchases = self.drive(schedule.calls() / count as u64, lanes, pace, tasks)?;
        let until_halted =
            self.watcher.halted_at.map_or(Micros::MAX, |at| at.saturating_sub(start));
        Ok(Load {
            start,
            duration: until_halted.clamp(1, options.duration.as_micros() as Micros),
            tickets: purchases.iter().flat_map(Answer::tickets_bought).copied().collect(),
        })
    }

    pub(crate) fn all_is_well(&self) -> bool {
        self.sender.tally.counts.lock().failed == 0
    }

    fn ensure_all_is_well(&self) -> anyhow::Result<()> {
        let trouble = self.watcher.last_trouble.as_deref().unwrap_or("no reply");
        ensure!(
            self.all_is_well(),
            "the set-up failed ({trouble}); is a Larkspur cluster running there?"
        );
        Ok(())
    }

    fn own_share<C: Calls>(&self, calls: C) -> impl Calls + use<C> {
        calls.skip(self.part.index).step_by(self.part.count)
    }

    /// Sends calls as fast as they are answered.
    fn chores(
        &mut self,
        phase: Phase,
        calls: impl Calls,
        keep: Keep,
    ) -> anyhow::Result<Vec<Answer>> {
        let (total, first_id, parts) = (calls.clone().count(), self.next_id, self.part.count);
        self.next_id += (total * parts) as u64;
        let lanes = self.lanes.max(2).min(total);
        let due = self.sender.clock.now();
        let tasks = |lane| {
            let ids = (first_id..).step_by(parts);
            calls.clone().zip(ids).skip(lane).step_by(lanes).map(|(call, id)| Task {
                id,
                ask: Ask::Call(call),
                purpose: Purpose::Chore,
                due,
                alone: false,
            })
        };
        let max_open = OPEN_CHORES / lanes.max(1);
        self.watcher.begin(phase, due);
        self.drive(total as u64, lanes, Pace { transport: Transport::Batch, max_open, keep }, tasks)
    }

    fn drive<Tasks: Iterator<Item = Task>>(
        &mut self,
        total: u64,
        lanes: usize,
        pace: Pace,
        tasks: impl Fn(usize) -> Tasks + Sync,
    ) -> anyhow::Result<Vec<Answer>> {
        let (sender, recorder, tasks) = (self.sender, &self.recorder, &tasks);
        let settled = || sender.tally.counts.lock().settled;
        let before = settled();
        let work = || {
            thread::scope(|scope| {
                let start = |lane| {
                    scope.spawn(move || drive(sender.clone(), recorder.clone(), pace, tasks(lane)))
                };
                let threads: Vec<_> = (0..lanes).map(start).collect();
                let kept =
                    threads.into_iter().map(|thread| thread.join().expect("a lane panicked"));
                kept.collect::<Result<Vec<_>, _>>()
            })
        };
        let kept = self.watcher.during(total, || settled() - before, work);
        Ok(kept.context("cannot start a sending thread")?.concat())
    }
}
