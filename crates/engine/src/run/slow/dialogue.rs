//! What one request's functions have done in helpers, and the helper in which some are still running.

use std::time::Duration;

use bytes::Bytes;

use super::messages;
use crate::{FunctionId, Heard, Helper};

/// One function's messages, each with the reply that it got.
///
/// Invariant: it is what that function really did, whether or not the replies came from a real state.
pub(super) struct Dialogue {
    pub(super) function: FunctionId,
    start: Vec<u8>,
    messages: Vec<Bytes>,
    /// As many, or one fewer.
    replies: Vec<Vec<u8>>,
    pub(super) state: State,
    /// For how long the function has computed or slept.
    pub(super) took: Duration,
    /// A run has ended while the function was computing.
    pub(super) was_left: bool,
    /// It has had a guess for a reply, so no later run would follow it.
    pub(super) has_guess: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum State {
    /// With the number of functions below it on its helper's stack.
    Running(usize),
    Ended,
    /// After its last reply, it passed a limit.
    OverLimit,
    Abandoned,
}

impl Dialogue {
    pub(super) fn message(&self, number: usize) -> Option<Bytes> {
        self.messages.get(number).cloned()
    }

    pub(super) fn reply(&self, number: usize) -> Option<&[u8]> {
        self.replies.get(number).map(Vec::as_slice)
    }
}

#[derive(Default)]
pub(super) struct Dialogues {
    /// The present run has come to the first `used` of these, whose places then stay the same.
    all: Vec<Dialogue>,
    used: usize,
    helper: Option<Box<dyn Helper>>,
    /// How many functions are on its stack.
    pub(super) depth: usize,
}

/// What became of the function that the helper was running.
pub(super) enum News {
    /// With its place, and the time since its last message.
    Spoke(usize, Duration),
    Computing(usize),
    OverLimit(usize),
    Lost,
}

impl Dialogues {
    pub(super) fn iter(&self) -> impl Iterator<Item = &Dialogue> {
        self.all.iter()
    }

    /// The place of the first with this start that the present run has not yet come to.
    pub(super) fn find(&mut self, start: &[u8]) -> Option<usize> {
        let skipped = self.all[self.used..].iter().position(|it| it.start == start)?;
        self.all[self.used..=self.used + skipped].rotate_right(1);
        self.used += 1;
        Some(self.used - 1)
    }

    pub(super) fn lend(&mut self, helper: Box<dyn Helper>) {
        assert!(self.helper.replace(helper).is_none(), "a request has one helper");
    }

    /// Starts a function on top of the helper's stack, and returns its place.
    pub(super) fn start(&mut self, function: FunctionId, start: Vec<u8>) -> usize {
        self.helper.as_mut().expect("it was lent one").send(&start);
        let (messages, replies, took, was_left, has_guess) = Default::default();
        let state = State::Running(self.depth);
        let dialogue =
            Dialogue { function, start, messages, replies, state, took, was_left, has_guess };
        self.all.insert(self.used, dialogue);
        (self.used, self.depth) = (self.used + 1, self.depth + 1);
        self.used - 1
    }

    /// Whether this function is the one that the helper runs, or that it waits in.
    pub(super) fn is_on_top(&self, at: usize) -> bool {
        self.depth > 0 && self.all[at].state == State::Running(self.depth - 1)
    }

    pub(super) fn answer(&mut self, at: usize, reply: Vec<u8>) {
        let Dialogue { messages, replies, .. } = &self.all[at];
        assert!(self.is_on_top(at) && replies.len() + 1 == messages.len(), "nothing was asked");
        self.helper.as_mut().expect("a function is running").send(&reply);
        self.all[at].replies.push(reply);
    }

    /// Waits for the function that is computing, if one is.
    pub(super) fn listen(&mut self, patience: Duration) -> Option<News> {
        let at = (0..self.all.len()).rev().find(|at| self.is_on_top(*at))?;
        let top = Some(&mut self.all[at]).filter(|it| it.replies.len() == it.messages.len())?;
        Some(match self.helper.as_mut().expect("a function is running").receive(patience) {
            Heard::Message(message, took) => {
                if messages::is_last(&message) {
                    (top.state, self.depth) = (State::Ended, self.depth - 1);
                    self.helper.take_if(|_| self.depth == 0).into_iter().for_each(Helper::finish);
                }
                top.took += took;
                top.messages.push(message.into());
                News::Spoke(at, took)
            }
            Heard::Nothing => News::Computing(at),
            Heard::OverLimit => {
                top.state = State::OverLimit;
                self.abandon();
                News::OverLimit(at)
            }
            Heard::Lost => {
                self.abandon();
                News::Lost
            }
        })
    }

    /// Gives up the functions that have not ended.
    pub(super) fn abandon(&mut self) {
        (self.helper, self.depth) = (None, 0);
        let running = self.all.iter_mut().filter(|it| matches!(it.state, State::Running(_)));
        running.for_each(|it| it.state = State::Abandoned);
    }

    /// Also gives up this function, and all that would come after it.
    pub(super) fn abandon_from(&mut self, at: usize) {
        self.abandon();
        self.all[at..].iter_mut().for_each(|it| it.state = State::Abandoned);
    }

    /// Follows each run. Keeps those that are running or that `is_wanted`, and returns the time of those that
    /// were spoilt by a guess.
    pub(super) fn tidy(&mut self, is_wanted: impl Fn(&Dialogue) -> bool) -> Duration {
        let is_running = |it: &Dialogue| matches!(it.state, State::Running(_));
        if self.all.iter().any(|it| it.has_guess && is_running(it)) {
            self.abandon();
        }
        let wasted = self.all.iter().filter(|it| it.has_guess && it.was_left).map(|it| it.took);
        let wasted = wasted.sum();
        let is_of_use = |it: &Dialogue| !it.has_guess && it.state != State::Abandoned;
        self.all.retain(|it| is_running(it) || is_of_use(it) && is_wanted(it));
        self.used = 0;
        wasted
    }
}

impl std::ops::Index<usize> for Dialogues {
    type Output = Dialogue;

    fn index(&self, at: usize) -> &Dialogue {
        &self.all[at]
    }
}

impl std::ops::IndexMut<usize> for Dialogues {
    fn index_mut(&mut self, at: usize) -> &mut Dialogue {
        &mut self.all[at]
    }
}
