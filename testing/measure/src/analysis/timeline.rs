//! Joins the workers' traces into epochs, on one clock.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use epochwright_cluster::{Trace, TraceRecord, ViewNumber, Work};

use super::clocks::{self, Members};
use super::thread::Thread;
use super::{max, min, quantile};

pub(crate) struct Timeline {
    /// The names of the machines. If all workers share one, each worker counts as a machine.
    pub(crate) machines: Vec<String>,
    pub(crate) is_one_machine: bool,
    /// By worker.
    pub(super) threads: Vec<Thread>,
    /// The attempts that all of their workers traced from start to end, in order.
    pub(crate) attempts: Vec<Attempt>,
    /// When a worker last applied an epoch in each view. It may be after the view's last whole attempt, since a
    /// worker that fails takes the end of its trace with it.
    pub(crate) view_ends: BTreeMap<ViewNumber, f64>,
    /// By machine, what was taken from its clock's microseconds.
    offsets: Vec<f64>,
}

/// One view's run of one epoch.
pub(crate) struct Attempt {
    pub(crate) view: ViewNumber,
    pub(crate) epoch: u64,
    /// By machine, the part of each of its workers.
    pub(crate) machines: BTreeMap<usize, Vec<Part>>,
    pub(crate) steps: usize,
}

/// One worker's times in an attempt. Those that it did not record are NaN.
#[derive(Clone)]
pub(crate) struct Part {
    pub(super) worker: usize,
    pub(crate) began: f64,
    pub(crate) steps: Vec<StepTimes>,
    pub(crate) applied: f64,
    pub(crate) runs: u64,
    pub(crate) cut: f64,
    pub(crate) confirmed: f64,
}

#[derive(Clone, Copy)]
pub(crate) struct StepTimes {
    /// Its first frame, and its first to another machine.
    sent: [f64; 2],
    /// The last frame from another machine.
    received: f64,
    pub(crate) delivered: f64,
}

/// When half of the machines, 90% of them and the last one had done something.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Marks {
    pub(crate) half: f64,
    pub(crate) most: f64,
    pub(crate) last: f64,
}

impl StepTimes {
    const UNKNOWN: Self = Self { sent: [f64::NAN; 2], received: f64::NAN, delivered: f64::NAN };

    /// When its work for the step was done. A worker that is alone sends nothing.
    pub(crate) fn sent(&self) -> f64 {
        if self.sent[0].is_nan() { self.delivered } else { max(self.sent) }
    }

    /// When it had done that work, and had read all frames from other machines.
    pub(super) fn received(&self) -> f64 {
        self.sent().max(self.received).min(self.delivered)
    }
}

impl Part {
    fn new(worker: usize) -> Self {
        let [began, applied, cut, confirmed] = [f64::NAN; 4];
        Self { worker, began, steps: Vec::new(), applied, runs: 0, cut, confirmed }
    }

    fn step(&mut self, number: u32) -> &mut StepTimes {
        self.steps.resize(self.steps.len().max(number as usize), StepTimes::UNKNOWN);
        &mut self.steps[number as usize - 1]
    }

    fn is_whole(&self) -> bool {
        !(self.began + self.applied).is_nan() && self.steps.iter().all(|it| !it.delivered.is_nan())
    }
}

impl Attempt {
    pub(crate) fn parts(&self) -> impl Iterator<Item = &Part> {
        self.machines.values().flatten()
    }

    pub(crate) fn began(&self) -> f64 {
        min(self.parts().map(|part| part.began))
    }

    pub(crate) fn applied(&self) -> f64 {
        max(self.parts().map(|part| part.applied))
    }

    /// Whether it is the next epoch of the same view.
    pub(crate) fn follows(&self, earlier: &Self) -> bool {
        (self.view, self.epoch) == (earlier.view, earlier.epoch + 1)
    }

    /// For each machine in order, when the last of its workers had done something.
    pub(super) fn by_machine(&self, time: impl Fn(&Part) -> f64) -> Vec<f64> {
        self.machines.values().map(|parts| max(parts.iter().map(&time))).collect()
    }

    /// With fewer than ten machines, 90% means all but one.
    pub(crate) fn marks(&self, time: impl Fn(&Part) -> f64) -> Marks {
        let mut times = self.by_machine(time);
        times.retain(|it| !it.is_nan());
        let most = (1.0 - 1.5 / times.len() as f64).min(0.9);
        let [half, most, last] = [0.5, most, 1.0].map(|share| quantile(&times, share));
        Marks { half, most, last }
    }
}

impl Timeline {
    /// It is `None` if the traces share no whole epoch.
    pub(crate) fn new(traces: &[Trace]) -> Option<Self> {
        let hosts = Vec::from_iter(BTreeSet::from_iter(traces.iter().map(|it| it.machine.clone())));
        let clock_of = Vec::from_iter(
            traces.iter().map(|it| hosts.partition_point(|host| *host < it.machine)),
        );
        let members = clocks::members(traces);
        let offsets = clocks::offsets(traces, &members, &clock_of);
        let is_one_machine = hosts.len() == 1;
        let (machines, machine_of, offsets) = match is_one_machine {
            true => {
                let names = traces.iter().map(|it| it.worker.clone()).collect();
                (names, (0..traces.len()).collect(), vec![offsets[0]; traces.len()])
            }
            false => (hosts, clock_of, offsets),
        };

        let (mut threads, mut parts) = (Vec::new(), BTreeMap::<_, Vec<Part>>::new());
        let mut workers_of = BTreeMap::<ViewNumber, BTreeSet<usize>>::new();
        let mut view_ends = BTreeMap::new();
        for (worker, trace) in traces.iter().enumerate() {
            let (thread, own) =
                read(worker, trace, offsets[machine_of[worker]], &members, &machine_of);
            threads.push(thread);
            for (key, part) in own.into_iter().filter(|(_, part)| part.is_whole()) {
                workers_of.entry(key.0).or_default().insert(worker);
                let end = view_ends.entry(key.0).or_insert(part.applied);
                *end = part.applied.max(*end);
                parts.entry(key).or_default().push(part);
            }
        }
        let attempts = Vec::from_iter(parts.into_iter().filter_map(|((view, epoch), parts)| {
            let steps = parts[0].steps.len();
            let is_whole = parts.len() == workers_of[&view].len()
                && parts.iter().all(|it| it.steps.len() == steps);
            let mut machines = BTreeMap::<_, Vec<_>>::new();
            parts
                .into_iter()
                .for_each(|it| machines.entry(machine_of[it.worker]).or_default().push(it));
            is_whole.then_some(Attempt { view, epoch, machines, steps })
        }));
        (!attempts.is_empty()).then_some(Self {
            machines,
            is_one_machine,
            threads,
            attempts,
            view_ends,
            offsets,
        })
    }

    /// The machines that took part in the last epoch.
    pub(crate) fn last_owners(&self) -> Vec<String> {
        let last = self.attempts.last().into_iter().flat_map(|it| it.machines.keys());
        last.map(|&machine| self.machines[machine].clone()).collect()
    }

    /// The same time on a machine's own clock, in microseconds.
    pub(crate) fn on_clock_of(&self, machine: usize, time: Range<f64>) -> Range<u64> {
        let convert = |at: f64| (at * 1e3 + self.offsets[machine]) as u64;
        convert(time.start)..convert(time.end)
    }
}

fn read(
    worker: usize,
    trace: &Trace,
    offset: f64,
    members: &Members,
    machine_of: &[usize],
) -> (Thread, BTreeMap<(ViewNumber, u64), Part>) {
    let (mut thread, mut parts) = (Thread::default(), BTreeMap::new());
    let is_remote = |view, peer| {
        members.get(&(view, peer)).is_none_or(|&it| machine_of[it] != machine_of[worker])
    };
    // The state machine tells what it did only afterwards, so its times are those at which it was called.
    let mut called = f64::NAN;
    // Only steps name their view.
    let (mut view, mut began) = (0, None);
    let mut applied = Vec::<(f64, (ViewNumber, u64))>::new();
    for &(micros, record) in &trace.records {
        let at = (micros as f64 - offset) / 1e3;
        let mut with = |key, note: &mut dyn FnMut(&mut Part)| {
            note(parts.entry(key).or_insert_with(|| Part::new(worker)))
        };
        match record {
            TraceRecord::Worked(stretch) => {
                thread.0.push((at, stretch));
                if stretch.work == Work::Computing {
                    called = at - f64::from(stretch.length) / 1e3;
                }
            }
            // Steps count from 1. Frames before those stay within a machine, and count for its first step.
            TraceRecord::Sent { step, .. } | TraceRecord::Received { step, .. }
                if step.step == 0 => {}
            TraceRecord::Began(epoch) => began = Some((epoch, called)),
            TraceRecord::Sent { step, to, .. } => with((step.view, step.epoch), &mut |part| {
                for first in
                    &mut part.step(step.step).sent[..=usize::from(is_remote(step.view, to))]
                {
                    *first = first.min(at);
                }
            }),
            TraceRecord::Received { step, from } if is_remote(step.view, from) => {
                with((step.view, step.epoch), &mut |part| {
                    let last = &mut part.step(step.step).received;
                    *last = last.max(at);
                })
            }
            TraceRecord::Received { .. } => {}
            TraceRecord::Delivered(step) => with((step.view, step.epoch), &mut |part| {
                view = step.view;
                part.step(step.step).delivered = called;
                if let Some((_, at)) = began.take().filter(|(epoch, _)| *epoch == step.epoch) {
                    part.began = at;
                }
            }),
            TraceRecord::Applied { epoch, runs } => {
                applied.push((called, (view, epoch)));
                with((view, epoch), &mut |part| (part.applied, part.runs) = (at, runs));
            }
            TraceRecord::Cut(epoch) => with((view, epoch), &mut |part| part.cut = part.cut.min(at)),
            TraceRecord::Confirmed { waited } => {
                let then = called - waited as f64 / 1e3;
                let next = applied.partition_point(|(at, _)| *at <= then);
                let near = applied[next.saturating_sub(1)..].iter().take(2);
                if let Some(&(_, key)) =
                    near.min_by(|a, b| (a.0 - then).abs().total_cmp(&(b.0 - then).abs()))
                {
                    with(key, &mut |part| part.confirmed = at);
                }
            }
        }
    }
    (thread, parts)
}
