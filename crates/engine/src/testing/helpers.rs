//! Helpers without processes, which are slow, busy and lost at random.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use super::SeededRng;
use crate::{Application, FunctionId, Heard, Helper, Helpers, Helping, Line, NoHelper};

/// Each function seems slow now and then, whatever it does.
#[derive(Clone)]
pub struct RandomHelpers {
    application: Arc<dyn Application>,
    shared: Arc<Mutex<Shared>>,
}

struct Shared {
    rng: SeededRng,
    idle: u64,
    /// One message in this many is slow.
    slow_one_in: u64,
    late_messages: u64,
    must_move: bool,
}

impl RandomHelpers {
    pub fn new(application: Arc<dyn Application>, seed: u64) -> Self {
        let mut rng = SeededRng(seed);
        let (idle, slow_one_in) = (1 + rng.below(12), [8, 30, 100, 400][rng.below(4) as usize]);
        let shared = Shared { rng, idle, slow_one_in, late_messages: 0, must_move: false };
        Self { application, shared: Arc::new(Mutex::new(shared)) }
    }

    /// How many messages have come only after a run had ended, since the last call.
    pub fn take_late_messages(&self) -> u64 {
        std::mem::take(&mut self.shared.lock().late_messages)
    }

    /// These three are for a [`Monitor`](crate::Monitor), to which a run in the step now and then seems slow.
    pub fn enter(&self) {
        let Shared { rng, slow_one_in, must_move, .. } = &mut *self.shared.lock();
        *must_move = rng.below(4 * *slow_one_in) == 0;
    }

    pub fn stay(&self) {
        self.shared.lock().must_move = false;
    }

    pub fn must_move(&self) -> bool {
        self.shared.lock().must_move
    }
}

impl Helpers for RandomHelpers {
    fn take(&mut self, _: FunctionId) -> Result<Box<dyn Helper>, NoHelper> {
        let shared = &mut *self.shared.lock();
        if shared.rng.below(2000) == 0 {
            return Err(NoHelper::Broken);
        }
        shared.idle = shared.idle.checked_sub(1).ok_or(NoHelper::Busy)?;
        let (received, silences, took) = Default::default();
        Ok(Box::new(RandomHelper { of: self.clone(), received, silences, took }))
    }
}

/// It has no thread to wait on, so for each message it runs its functions from the start.
struct RandomHelper {
    of: RandomHelpers,
    received: Vec<Vec<u8>>,
    silences: u64,
    took: Duration,
}

struct Rerun<'a> {
    received: std::slice::Iter<'a, Vec<u8>>,
    unanswered: Option<Vec<u8>>,
}

impl Line for Rerun<'_> {
    fn ask(&mut self, message: &[u8]) -> Option<Vec<u8>> {
        let reply = self.received.next();
        if reply.is_none() {
            self.unanswered.get_or_insert_with(|| message.into());
        }
        reply.cloned()
    }
}

impl Helper for RandomHelper {
    fn send(&mut self, message: &[u8]) {
        self.received.push(message.into());
        let Shared { rng, slow_one_in, late_messages, .. } = &mut *self.of.shared.lock();
        let is_slow = rng.below(*slow_one_in) == 0;
        self.silences = if is_slow { 1 + rng.below(4) } else { 0 };
        self.took = Duration::from_micros(rng.below(if is_slow { 30_000 } else { 400 }));
        *late_messages += u64::from(is_slow);
    }

    fn receive(&mut self, _: Duration) -> Heard {
        if let Some(fewer) = self.silences.checked_sub(1) {
            self.silences = fewer;
            return Heard::Nothing;
        }
        if self.of.shared.lock().rng.below(500) == 0 {
            return Heard::Lost;
        }
        let (first, rest) = self.received.split_first().expect("it has been started");
        let mut line = Rerun { received: rest.iter(), unanswered: None };
        let last = Helping::default().run(&*self.of.application, first, &mut line);
        Heard::Message(line.unanswered.unwrap_or(last), self.took)
    }

    fn finish(self: Box<Self>) {}
}

impl Drop for RandomHelper {
    fn drop(&mut self) {
        self.of.shared.lock().idle += 1;
    }
}
