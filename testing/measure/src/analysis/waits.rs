//! What the owners' engine threads did, and what they waited for.

use super::{Timeline, max};

/// A thread that sleeps in a step waits for the first of the next four that has not yet happened.
pub(crate) const USES: [&str; 10] = [
    "computing",
    "receiving frames, input and feeds",
    "sending frames and replies",
    "blocked: disk, page fault or lock",
    "runnable, but without a core",
    "waiting for its own machine to send",
    "waiting for another machine to send",
    "waiting for frames on the wire, and for their reader to wake",
    "waiting for its hub to hand them out, and to wake",
    "waiting for the next epoch",
];
const FIRST_WAIT: usize = 5;

/// The sums over all workers, by [use](USES).
#[derive(Debug, Default)]
pub(crate) struct TimeSpent {
    /// Until 90% of the machines had done each phase's work.
    pub(crate) until_most: [f64; USES.len()],
    /// From then until the last one had.
    pub(crate) in_tails: [f64; USES.len()],
}

impl TimeSpent {
    pub(crate) fn new(timeline: &Timeline) -> Self {
        let (mut spent, tails) = (Self::default(), tails(timeline));
        let mut add = |worker: usize, mut from: f64, until: f64, wait: usize| {
            while from < until {
                let edge = tails.partition_point(|edge| *edge <= from);
                let end = tails.get(edge).map_or(until, |edge| edge.min(until));
                let sums = if edge % 2 == 0 { &mut spent.until_most } else { &mut spent.in_tails };
                let time = timeline.threads[worker].between(from, end);
                let own =
                    [time.computing, time.receiving, time.sending, time.blocked, time.starved];
                sums.iter_mut().zip(own).for_each(|(sum, time)| *sum += time);
                sums[FIRST_WAIT + wait] += time.asleep;
                from = end;
            }
        };
        for (index, attempt) in timeline.attempts.iter().enumerate() {
            let next = timeline.attempts.get(index + 1).filter(|next| next.follows(attempt));
            let steps = Vec::from_iter((0..attempt.steps).map(|step| {
                let sent = attempt.by_machine(|part| part.steps[step].sent());
                (
                    max(sent.iter().copied()),
                    sent,
                    attempt.by_machine(|part| part.steps[step].received()),
                )
            }));
            for (place, (machine, parts)) in attempt.machines.iter().enumerate() {
                for (own, part) in parts.iter().enumerate() {
                    let mut at = part.began;
                    let mut wait_until = |end: f64, wait| {
                        add(part.worker, at, end, wait);
                        at = at.max(end);
                    };
                    for (times, (all_sent, sent, received)) in part.steps.iter().zip(&steps) {
                        let ends = [sent[place], *all_sent, received[place], times.delivered];
                        for (wait, end) in ends.into_iter().enumerate() {
                            wait_until(end.min(times.delivered), wait);
                        }
                    }
                    wait_until(
                        next.map_or(part.applied, |next| next.machines[machine][own].began),
                        4,
                    );
                }
            }
        }
        spent
    }
}

/// The times at which each phase's tail began and ended, in order. The phases are the steps and the applying.
fn tails(timeline: &Timeline) -> Vec<f64> {
    let mut edges = Vec::new();
    for attempt in &timeline.attempts {
        let steps = (0..attempt.steps).map(|step| attempt.marks(|part| part.steps[step].sent()));
        for marks in steps.chain([attempt.marks(|part| part.applied)]) {
            let after = edges.last().copied().unwrap_or(f64::NAN);
            edges.extend([marks.most.max(after), marks.last.max(after)]);
        }
    }
    edges
}
