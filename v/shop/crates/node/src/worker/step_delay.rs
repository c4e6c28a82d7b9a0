//! Simulates network delay, so that benchmarks on one machine show what a step costs.
//!
//! A worker delays the frames that would have crossed a network. Half of the delay is fixed. The
//! other half is exponential, so one step in a hundred takes 2.8 times the mean. All workers draw
//! the same delay for a step, so the mean does not depend on the number of workers.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::mpsc::{Sender, channel};
use std::time::{Duration, Instant};
use std::{io, thread};

use epochwright_cluster::worker::{Event, PeerFrame};
use epochwright_cluster::{Hop, StepId};

use super::inbox::Inbox;

pub(super) struct StepDelay {
    mean: Duration,
    held: Sender<(Instant, PeerFrame)>,
}

impl StepDelay {
    /// Starts a thread that puts delayed frames in the inbox. The poll's timeout is too coarse,
    /// because it is rounded up to a millisecond.
    pub(super) fn start(mean: Duration, inbox: Inbox) -> io::Result<Self> {
        let (held, frames) = channel::<(Instant, PeerFrame)>();
        thread::Builder::new().name("step-delay".into()).spawn(move || {
            for (due, frame) in frames {
                thread::sleep(due.saturating_duration_since(Instant::now()));
                inbox.runtime().block_on(inbox.tell(Event::Frame(frame)));
            }
        })?;
        Ok(Self { mean, held })
    }

    /// Delays the frame, or returns it if it should not be delayed. Only one hop of each step is
    /// delayed.
    pub(super) fn hold(&self, frame: PeerFrame) -> Option<PeerFrame> {
        if frame.hop != Hop::Row {
            return Some(frame);
        }
        let due = Instant::now() + delay(self.mean, frame.step);
        self.held.send((due, frame)).expect("the thread lives as long as its sender");
        None
    }
}

fn delay(mean: Duration, step: StepId) -> Duration {
    let mut hasher = DefaultHasher::new();
    (step.view, step.epoch, step.step).hash(&mut hasher);
    let uniform = (hasher.finish() as f64 + 1.0) / u64::MAX as f64;
    mean.mul_f64((1.0 - uniform.ln()) / 2.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delays_have_the_given_mean_a_floor_and_a_tail() {
        let steps = (0..20_000).flat_map(|epoch| (1..=5).map(move |step| (epoch, step)));
        let mut millis = Vec::from_iter(steps.map(|(epoch, step)| {
            delay(Duration::from_millis(10), StepId { view: 1, epoch, step }).as_secs_f64() * 1e3
        }));
        millis.sort_by(f64::total_cmp);
        assert!((9.9..10.1).contains(&(millis.iter().sum::<f64>() / 1e5)));
        assert!(millis[0] >= 5.0 && (27.0..29.0).contains(&millis[99_000]));
    }
}
