//! Divides each phase of a run among the parts and their send loops.
//!
//! Call number n of the load has request ID n. The reads' labels come next, and then all other IDs.
//! With N parts, each part takes every Nth number.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use itertools::Either;

use crate::breakdown::Reading;
use crate::call::{Answer, Call, Ticket};
use crate::check::MAX_LATENESS;
use crate::events::Events;
use crate::history::{Micros, Purpose, Recorder, RequestKind};
use crate::load::{CLOCK_TOLERANCE, Keep, Pace, Sender, Task, drive};
use crate::options::{Part, Transport};
use crate::progress::Phase;
use crate::schedule::Schedule;
use crate::watcher::Watcher;
use crate::workload::{Calls, Script};

/// How many untimed calls may be open for each of the `--threads`. That keeps a fast cluster busy
/// without making a slow one time out. A large cluster has long epochs, and needs more threads.
const OPEN_UNTIMED: usize = 32_000;
/// The limit is raised to this much of the load, which the cluster is expected to handle at once.
const OPEN_UNTIMED_FOR: Micros = 400_000;
/// Rates above this do not raise the limit further, because they are probably a deliberate
/// overload.
const FASTEST_SET_UP: u64 = 400_000;
/// The most open calls of the load. Further calls wait, and the wait counts in their latency.
const OPEN_LOAD: usize = 4_000_000;
/// The time for the sending threads to start before the first call is due.
const HEAD_START: Micros = 20_000;
/// With single calls over HTTP/1.1, one connection is opened beforehand for each call that is due
/// in this time.
const CONNECTED_FOR: Micros = 100_000;
/// The time allowed for a send loop to open one connection.
const CONNECTING: Micros = 500;

pub(crate) struct Runner<'a, 'w> {
    sender: &'a Arc<Sender>,
    watcher: &'a mut Watcher<'w>,
    recorder: Recorder,
    part: Part,
    send_loops: usize,
    open_chores: usize,
    next_id: u64,
    meetings: i64,
}

pub(crate) struct Load {
    pub start: Micros,
    pub duration: Micros,
    /// A sample of the tickets that were bought.
    pub tickets: Vec<Ticket>,
    /// The cluster's totals at the start and at the end.
    pub readings: [Reading; 2],
}

/// The rate that one thread can send.
fn send_loop_rate(transport: Transport) -> u64 {
    if transport == Transport::Batch { 200_000 } else { 10_000 }
}

impl<'a, 'w> Runner<'a, 'w> {
    pub(crate) fn new(
        sender: &'a Arc<Sender>,
        watcher: &'a mut Watcher<'w>,
        recorder: Recorder,
        schedule: &Schedule,
    ) -> Self {
        let (options, part) = (&sender.options, sender.options.part);
        let rate = schedule.peak_rate() / part.count as u64;
        let wanted = rate.div_ceil(send_loop_rate(options.transport)) as usize;
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let send_loops = options.threads.unwrap_or(wanted.clamp(1, cores));
        let next_id = schedule.calls() + options.reads() + part.index as u64;
        let open_chores = (OPEN_UNTIMED * options.threads.unwrap_or(1))
            .max((rate.min(FASTEST_SET_UP) * OPEN_UNTIMED_FOR / 1_000_000) as usize);
        Self { sender, watcher, recorder, part, send_loops, open_chores, next_id, meetings: 0 }
    }

    pub(crate) fn set_up(&mut self, calls: impl Calls) -> anyhow::Result<()> {
        self.send_untimed(Phase::SetUp, self.own_share(calls), Keep::Nothing)?;
        self.ensure_all_is_well()
    }

    pub(crate) fn read_back(&mut self, shared: impl Calls, own: impl Calls) -> anyhow::Result<()> {
        self.send_untimed(Phase::ReadBack, self.own_share(shared).chain(own), Keep::Nothing)
            .map(drop)
    }

    /// Waits until every part has come this far. The parts count each other in a wallet, so they
    /// need neither a connection between them nor synchronized clocks.
    pub(crate) fn meet(&mut self, phase: Phase, wallet: u32) -> anyhow::Result<()> {
        if self.part.count == 1 {
            return Ok(());
        }
        self.meetings += 1;
        let everyone = self.meetings * self.part.count as i64;
        let deadline =
            self.sender.clock.now() + self.sender.options.give_up_after.as_micros() as Micros;
        let mut call = Call::Deposit { wallet, amount: 1 };
        loop {
            let answers = self.send_untimed(phase, [call].into_iter(), Keep::Everything)?;
            self.ensure_all_is_well()?;
            if let [Answer::Balance(balance) | Answer::Wallet { balance, .. }] = answers[..]
                && balance >= everyone
            {
                return Ok(());
            }
            ensure!(
                self.sender.clock.now() < deadline,
                "not all {} parts have come; start each, or raise --give-up-after",
                self.part.count
            );
            call = Call::GetWallet { wallet };
        }
    }

    pub(crate) fn load(&mut self, script: &Script, schedule: &Schedule) -> anyhow::Result<Load> {
        let Sender { options, clock, tally, target, .. } = &**self.sender;
        if options.start_on_input {
            eprintln!("Ready.");
            std::io::copy(&mut std::io::stdin(), &mut std::io::sink())?;
        }
        let appointed =
            options.start_at.map_or(0, |at| (at * 1_000_000).saturating_sub(clock.origin));
        let read_lanes = (options.read_rate / self.part.count as u64)
            .div_ceil(send_loop_rate(options.transport) / 2);
        let read_lanes = (read_lanes as usize).max(usize::from(options.read_rate > 0));
        let send_loop_rate = schedule.peak_rate() / (self.part.count * self.send_loops) as u64;
        let first_connections = match options.transport {
            Transport::Http1 => send_loop_rate * CONNECTED_FOR / 1_000_000,
            Transport::Batch | Transport::Http2 => 0,
        };
        let start = appointed.max(clock.now() + HEAD_START + first_connections * CONNECTING);
        let pace = Pace {
            transport: options.transport,
            max_open: OPEN_LOAD / self.send_loops,
            max_in_flight: self.sender.connections.div_ceil(self.send_loops + read_lanes),
            first_connections: first_connections as usize,
            keep: Keep::Purchases { one_in: schedule.calls().div_ceil(options.closing_reads) },
            deadline: self.deadline(start + options.duration.as_micros() as Micros),
        };
        let (Part { index, count }, send_loops) = (self.part, self.send_loops);
        let until = move |id: u64| {
            let expiry = clock.origin
                + start
                + schedule.due(id)
                + options.id_lifetime?.as_micros() as Micros;
            Some(expiry.div_ceil(1_000_000).try_into().unwrap_or(u32::MAX))
        };
        let calls = |send_loop: usize| {
            let numbers =
                ((index + send_loop * count) as u64..schedule.calls()).step_by(count * send_loops);
            numbers.take_while(|_| !tally.halted()).flat_map(move |id| {
                let (ask, due) = (RequestKind::Call(script.call(id)), start + schedule.due(id));
                let duplicate = script.duplicate(id, count as u64).map(|(id, ask)| {
                    // Send it alone, because a batch's response cannot distinguish two different
                    // calls with one ID.
                    let alone = ask != RequestKind::Call(script.call(id));
                    Task { id, until: until(id), ask, purpose: Purpose::Duplicate, due, alone }
                });
                std::iter::once(Task {
                    id,
                    until: until(id),
                    ask,
                    purpose: Purpose::Load,
                    due,
                    alone: false,
                })
                .chain(duplicate)
            })
        };
        let reads = |send_loop: usize| {
            let numbers =
                ((index + send_loop * count) as u64..options.reads()).step_by(count * read_lanes);
            let mut near = 0;
            numbers.take_while(|_| !tally.halted()).map(move |number| {
                let due = number * 1_000_000 / options.read_rate;
                while near + 1 < schedule.calls() && schedule.due(near) < due {
                    near += 1;
                }
                let (id, ask) =
                    (schedule.calls() + number, RequestKind::Read(script.read(number, near)));
                Task {
                    id,
                    until: None,
                    ask,
                    purpose: Purpose::Read,
                    due: start + due,
                    alone: false,
                }
            })
        };
        let tasks = |send_loop: usize| match send_loop.checked_sub(send_loops) {
            None => Either::Left(calls(send_loop)),
            Some(send_loop) => Either::Right(reads(send_loop)),
        };
        let total = (schedule.calls() + options.reads()) / count as u64;
        self.watcher.begin(Phase::Load, start);
        let (before, purchases) = thread::scope(|scope| {
            // Read on a separate thread, so that a gateway that does not answer delays no call.
            let before = scope.spawn(|| {
                while clock.now() + HEAD_START < start && !tally.halted() {
                    thread::sleep(Duration::from_micros(HEAD_START / 4));
                }
                Reading::take(target)
            });
            let purchases = self.drive(total, send_loops + read_lanes, pace, tasks);
            purchases.map(|all| (before.join().expect("a reading does not panic"), all))
        })?;
        let until_halted =
            self.watcher.halted_at.map_or(Micros::MAX, |at| at.saturating_sub(start));
        Ok(Load {
            start,
            duration: until_halted.clamp(1, options.duration.as_micros() as Micros),
            tickets: purchases.iter().flat_map(Answer::tickets_bought).copied().collect(),
            readings: [before, Reading::take(target)],
        })
    }

    /// Waits until every hold of the load has ended, or should have.
    pub(crate) fn await_timers(&mut self, events: &Events) {
        let Sender { options, clock, tally, .. } = &**self.sender;
        let longest = Micros::from(options.scale.hold_seconds) * 1_000_000;
        let deadline = clock.now() + longest + CLOCK_TOLERANCE + MAX_LATENESS;
        let holds = tally.counts.lock().holds;
        self.watcher.begin(Phase::ReadBack, clock.now());
        let wait = || {
            while events.ended_holds() < holds && clock.now() < deadline {
                thread::sleep(Duration::from_millis(20));
            }
        };
        self.watcher.during(holds, || events.ended_holds(), wait);
    }

    pub(crate) fn all_is_well(&self) -> bool {
        self.sender.tally.counts.lock().failed == 0
    }

    fn ensure_all_is_well(&self) -> anyhow::Result<()> {
        let last_error = self.watcher.last_error.as_deref().unwrap_or("no reply");
        ensure!(
            self.all_is_well(),
            "the set-up failed ({last_error}); is a Larkspur cluster running there?"
        );
        Ok(())
    }

    fn deadline(&self, from: Micros) -> Option<Micros> {
        self.sender.options.finish_within.map(|time| from + time.as_micros() as Micros)
    }

    fn own_share<C: Calls>(&self, calls: C) -> impl Calls + use<C> {
        calls.skip(self.part.index).step_by(self.part.count)
    }

    /// Sends calls as fast as they are answered.
    fn send_untimed(
        &mut self,
        phase: Phase,
        calls: impl Calls,
        keep: Keep,
    ) -> anyhow::Result<Vec<Answer>> {
        let (total, first_id, parts) = (calls.clone().count(), self.next_id, self.part.count);
        self.next_id += (total * parts) as u64;
        let requests = (first_id..).step_by(parts).zip(calls.map(RequestKind::Call));
        self.send_requests(phase, total, requests, keep)
    }

    /// Sends requests of an earlier run with their IDs, and waits for all the replies.
    pub(crate) fn send_again(&mut self, requests: &[(u64, RequestKind)]) -> anyhow::Result<()> {
        self.send_requests(Phase::ReadBack, requests.len(), requests.iter().copied(), Keep::Nothing)
            .map(drop)
    }

    fn send_requests(
        &mut self,
        phase: Phase,
        total: usize,
        requests: impl Iterator<Item = (u64, RequestKind)> + Clone + Sync,
        keep: Keep,
    ) -> anyhow::Result<Vec<Answer>> {
        let send_loops = self.send_loops.max(2).min(total);
        let due = self.sender.clock.now();
        let tasks = |send_loop| {
            requests.clone().skip(send_loop).step_by(send_loops).map(|(id, ask)| Task {
                id,
                until: None,
                ask,
                purpose: Purpose::Untimed,
                due,
                alone: ask == RequestKind::Lookup,
            })
        };
        let [max_open, max_in_flight] =
            [self.open_chores, self.sender.connections].map(|all| all.div_ceil(send_loops.max(1)));
        let pace = Pace {
            transport: Transport::Batch,
            max_open,
            max_in_flight,
            first_connections: 0,
            keep,
            deadline: self.deadline(due).filter(|_| phase == Phase::ReadBack),
        };
        self.watcher.begin(phase, due);
        self.drive(total as u64, send_loops, pace, tasks)
    }

    fn drive<Tasks: Iterator<Item = Task>>(
        &mut self,
        total: u64,
        send_loops: usize,
        pace: Pace,
        tasks: impl Fn(usize) -> Tasks + Sync,
    ) -> anyhow::Result<Vec<Answer>> {
        let (sender, recorder, tasks) = (self.sender, &self.recorder, &tasks);
        let settled = || sender.tally.counts.lock().settled;
        let before = settled();
        let work = || {
            thread::scope(|scope| {
                let start = |send_loop| {
                    scope.spawn(move || {
                        drive(sender.clone(), recorder.clone(), pace, tasks(send_loop))
                    })
                };
                let threads: Vec<_> = (0..send_loops).map(start).collect();
                let kept =
                    threads.into_iter().map(|thread| thread.join().expect("a send loop panicked"));
                kept.collect::<Result<Vec<_>, _>>()
            })
        };
        let kept = self.watcher.during(total, || settled() - before, work);
        Ok(kept.context("cannot start a sending thread")?.concat())
    }
}
