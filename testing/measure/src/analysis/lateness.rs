//! Why the machine that sent last in a step was last.

use super::timeline::Part;
use super::{Timeline, max, mean};

pub(crate) const CAUSES: [&str; 4] = [
    "it read the step before's frames later",
    "its busiest thread ran for longer",
    "a thread of its was blocked or had no core",
    "its threads slept for longer, or woke later",
];

/// One step.
#[derive(Debug)]
pub(crate) struct Lateness {
    pub(crate) machine: usize,
    /// How much more of each [cause](CAUSES) it had than the mean machine. They add up to its lateness.
    pub(crate) causes: [f64; CAUSES.len()],
}

impl Lateness {
    pub(crate) fn of_each_step(timeline: &Timeline) -> Vec<Self> {
        let mut all = Vec::new();
        for (index, attempt) in timeline.attempts.iter().enumerate() {
            let earlier = timeline.attempts[..index].last().filter(|it| attempt.follows(it));
            let mut ready =
                earlier.map(|it| it.by_machine(|part| part.steps[it.steps - 1].received()));
            for step in 0..attempt.steps {
                let sent = attempt.by_machine(|part| part.steps[step].sent());
                let received = attempt.by_machine(|part| part.steps[step].received());
                let Some(ready) = ready.replace(received) else { continue };
                let machines = attempt.machines.values().zip(ready).zip(&sent);
                let causes = Vec::from_iter(
                    machines.map(|((parts, ready), &sent)| causes(timeline, parts, ready, sent)),
                );
                let last =
                    (0..sent.len()).max_by(|a, b| sent[*a].total_cmp(&sent[*b])).unwrap_or(0);
                all.push(Self {
                    machine: *attempt.machines.keys().nth(last).expect("each has a time"),
                    causes: std::array::from_fn(|it| {
                        causes[last][it] - mean(causes.iter().map(|of| of[it]))
                    }),
                });
            }
        }
        all
    }

    pub(crate) fn total(&self) -> f64 {
        self.causes.iter().sum()
    }
}

/// Splits the time at which a machine `sent`. It was `ready` once it had the frames of the step before.
fn causes(timeline: &Timeline, parts: &[Part], ready: f64, sent: f64) -> [f64; CAUSES.len()] {
    let times =
        Vec::from_iter(parts.iter().map(|it| timeline.threads[it.worker].between(ready, sent)));
    let ran = max(times.iter().map(|it| it.computing + it.receiving + it.sending));
    let held_up = max(times.iter().map(|it| it.blocked + it.starved)).min(sent - ready - ran);
    [ready, ran, held_up, sent - ready - ran - held_up]
}
