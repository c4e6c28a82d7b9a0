//! The hooks through which a worker times application code and survives its crashes, which the
//! engine cannot do itself.

use std::time::Duration;

use crate::{Function, FunctionId, Helpers, RequestHash, TimerRun};

/// The request whose code is running.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Running {
    pub request: RequestHash,
    /// The one that its client called. An owner that checks a visit knows only the visited one.
    pub function: Option<FunctionId>,
    /// The request is in quarantine, so it runs alone, on validated state.
    pub suspect: bool,
    /// It is a suspect outside a replay, so it can still be set aside.
    pub is_isolated_retry: bool,
}

/// Watches application code from outside. `enter` and `leave` are on the hot path.
pub trait Monitor: Send {
    /// A monotonic clock. It steers only decisions that go into the epoch's [`Plan`](crate::Plan).
    fn elapsed(&self) -> Duration {
        Duration::ZERO
    }

    /// The wall clock, for the spans of traced calls.
    fn unix_micros(&self) -> u64 {
        0
    }

    /// A run or a check that takes longer than this is reported. It is asked once.
    fn slow_time(&self) -> Duration {
        Duration::MAX
    }

    /// How much of the limit on one run's time `request` has used since this was last asked, in thousandths,
    /// but no more than `took` can account for. Unlike [`elapsed`](Self::elapsed), it leaves out the time
    /// in which the worker was starved or frozen. It is asked only after a slow or a metered run.
    fn take_time_used(&self, _request: RequestHash, _took: Duration) -> u16 {
        0
    }

    /// The same for time that was spent in a helper.
    fn share_of_limit(&self, _time: Duration) -> u16 {
        0
    }

    /// Where slow functions can run. It is asked once.
    fn helpers(&self) -> Option<Box<dyn Helpers>> {
        None
    }

    /// The run cannot move to a helper, so it must not be interrupted for being slow.
    fn stays(&self) {}

    /// Whether a run that [is interrupted](Self::is_interrupted) is to move to a helper.
    fn must_move(&self) -> bool {
        false
    }

    /// The next run is of a request that has had many, so it must use some time however short it is.
    fn meter(&self) {}

    /// A request at the entity `key` has taken so long that an operator should be able to see it.
    fn found_slow(&self, _request: RequestHash, _function: FunctionId, _key: &str) {}

    fn enter(&self, _running: Running) {}

    fn leave(&self) {}

    /// The running transaction has made this many calls and reads of maps. It is told only of many.
    fn reached(&self, _reach: u32) {}

    /// The run only [looks for the entities](crate::CoolDown::safe_reach) that an isolated retry needs.
    fn looks_ahead(&self) {}

    /// The running transaction has been given a predicted row or a guess, so even correct code may not end.
    /// From now on the run may be [interrupted](crate::Application::interrupt).
    fn predicted(&self) {}

    /// The running code may have rows or arguments that an earlier transaction then changes, so even correct code
    /// may not end. That is much rarer than on a guess, so it is interrupted only near its limit.
    fn may_be_stale(&self) {}

    /// Whether the run is to stop. It then has no outcome, whatever its functions make of that.
    fn is_interrupted(&self) -> bool {
        false
    }

    /// Called on the owner of a call's ID when the call has its final answer. Both are encoded. The
    /// simulator uses it to learn of calls whose IDs expire before any client hears the answer.
    fn finished(&self, _id: &[u8], _call: &[u8], _answer: &[u8]) {}

    /// A timer has run, on the owner of its entity. The simulator learns so, since no client does.
    fn timer_ran(&self, _describe: &dyn Fn() -> TimerRun) {}

    /// One run in this many is made twice, to catch non-deterministic code. Zero for none.
    fn repeat_one_in(&self) -> u32 {
        0
    }

    /// Two runs of a call to `function` on the same state differed.
    fn diverged(&self, _function: &Function) {}
}

/// Watches nothing.
#[derive(Clone, Copy, Debug)]
pub struct Unmonitored;

impl Monitor for Unmonitored {}
