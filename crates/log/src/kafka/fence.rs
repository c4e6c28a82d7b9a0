//! Keeps a worker that has missed its eviction from writing what a purge has since deleted.
//!
//! Kafka cannot refuse such a worker, so its own client does. A fenced record is sent only on a recent answer
//! about where the control log starts, and a stream's producer sends no record that it has had for long.
//! A purge trims the control log, and then waits [until both times have passed](closed_after).
//!
//! A busy worker renews that answer in the background, so only one that was idle or away waits for it.

use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use nix::time::ClockId;
use parking_lot::Mutex;

use crate::tuning::TUNING;
use crate::{LogError, Offset};

/// This long after a trim of the control log, workers no longer pass the fence that it has moved.
pub(super) fn closed_after() -> Duration {
    TUNING.kafka.fence_lease + TUNING.kafka.record_lifetime
}

type Start = Result<Offset, LogError>;

pub(super) struct Fence {
    /// Asks where the control log starts. It blocks.
    ask: Box<dyn Fn() -> Start + Send + Sync>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The last answer, and when it was asked for.
    known: Option<(Offset, Duration)>,
    is_asking: bool,
    /// Oldest first.
    waiting: Vec<Box<dyn FnOnce(Start) + Send>>,
}

/// It also advances while the machine is suspended.
fn now() -> Duration {
    ClockId::CLOCK_BOOTTIME.now().expect("Linux has that clock").into()
}

impl Fence {
    pub(super) fn new(ask: impl Fn() -> Start + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self { ask: Box::new(ask), state: Mutex::default() })
    }

    /// Runs `send`, unless the control log is trimmed beyond `read`. They run in the order of these calls.
    pub(super) fn pass<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
        self: &Arc<Self>,
        read: Offset,
        send: F,
    ) -> impl Future<Output = Result<T, LogError>> + use<T, F> {
        let (out, outcome) = oneshot::channel();
        let decide = move |start: Start| {
            let fenced = || LogError::unavailable("this worker has missed trimmed control records");
            let _ = out.send(start.and_then(|it| (it <= read).then(send).ok_or_else(fenced)));
        };
        let mut state = self.state.lock();
        match state.start_within(TUNING.kafka.fence_lease) {
            Some(start) => decide(Ok(start)),
            None => state.waiting.push(Box::new(decide)),
        }
        if !state.is_asking && state.start_within(TUNING.kafka.fence_lease / 4).is_none() {
            state.is_asking = true;
            let fence = Arc::clone(self);
            std::thread::spawn(move || fence.renew());
        }
        async { outcome.await.map_err(LogError::unavailable)? }
    }

    fn renew(&self) {
        let (asked, answer) = (now(), (self.ask)());
        let mut state = self.state.lock();
        state.is_asking = false;
        let start = answer.and_then(|start| {
            state.known = Some((start, asked));
            let paused = || LogError::unavailable("this process was paused");
            state.start_within(TUNING.kafka.fence_lease).ok_or_else(paused)
        });
        state.waiting.drain(..).for_each(|decide| decide(start.clone()));
    }
}

impl State {
    fn start_within(&self, age: Duration) -> Option<Offset> {
        self.known.filter(|(_, asked)| now() < *asked + age).map(|(start, _)| start)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn records_wait_in_order_for_an_answer_unless_a_recent_one_is_known() {
        let (answers, asked) = mpsc::channel();
        let asked = Mutex::new(asked);
        let (fence, sent) = (Fence::new(move || asked.lock().recv().unwrap()), mpsc::channel());
        let pass = |read| {
            let sent = sent.0.clone();
            fence.pass(read, move || sent.send(read).unwrap())
        };
        let outcomes = futures::future::join_all([7, 4, 5].map(pass));
        answers.send(Ok(5)).unwrap();
        assert_eq!(Vec::from_iter(outcomes.await.iter().map(Result::is_ok)), [true, false, true]);
        assert_eq!(pass(6).now_or_never(), Some(Ok(())));

        fence.state.lock().known = Some((5, now() - TUNING.kafka.fence_lease));
        for answer in [Err(LogError::unavailable("it is cut off")), Ok(9)] {
            let outcome = pass(8);
            answers.send(answer).unwrap();
            assert!(outcome.await.is_err());
        }
        assert_eq!(Vec::from_iter(sent.1.try_iter()), [7, 5, 6]);
    }
}
