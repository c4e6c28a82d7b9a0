//! Which epochs are [recorded](crate::control::output).
//!
//! Every epoch is, with one exception. Under heavy load, outputs cost each call one more append and the
//! log most of its bytes. So they are left out while all of these hold, and a recovery may then have to
//! run those epochs again. journal/recorded-outputs.md has the figures.
//!
//! - The load is heavy.
//! - No worker has ever had a reason to doubt that this version is deterministic. An application that no
//!   guard watches is always in doubt. Cuts carry the doubt to later views.
//! - The last checkpoint is recent, so a replay would be short.
//!
//! The workers vote in every step, and the last step's votes count. No call runs after those are sent.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::tuning::TUNING;
use crate::worker::Context;

/// Each field is true if it is for any worker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RecordingVote {
    is_load_heavy: bool,
    pub(crate) doubts_determinism: bool,
    is_checkpoint_late: bool,
}

impl RecordingVote {
    pub(crate) fn merge(&mut self, other: Self) {
        self.is_load_heavy |= other.is_load_heavy;
        self.doubts_determinism |= other.doubts_determinism;
        self.is_checkpoint_late |= other.is_checkpoint_late;
    }

    pub(crate) fn records(self) -> bool {
        !self.is_load_heavy || self.doubts_determinism || self.is_checkpoint_late
    }
}

/// It outlives views, so that a recovery under heavy load does not also have to record its backlog.
#[derive(Default)]
pub(crate) struct RecordingRule {
    /// The transactions that finish in a second, as a moving average, and the time of that figure.
    rate: f64,
    measured_at: Duration,
    is_load_heavy: bool,
    /// From when the running epoch would make a replay too long.
    late_at: Duration,
}

impl RecordingRule {
    /// `unsaved` is how long the epochs since the checkpoint have taken.
    pub(crate) fn epoch_begins(cx: &mut Context, unsaved: Duration) {
        let limit = cx.settings.unsaved_time / TUNING.outputs.replay_divisor;
        cx.recording.late_at = cx.now.elapsed + limit.saturating_sub(unsaved);
    }

    pub(crate) fn vote(cx: &Context) -> RecordingVote {
        let last_cut = cx.history.last_cut().filter(|cut| cut.application == cx.application);
        let was_doubted = last_cut.is_some_and(|cut| cut.doubts_determinism);
        RecordingVote {
            is_load_heavy: cx.recording.is_load_heavy,
            doubts_determinism: was_doubted || !cx.engine.seems_deterministic(),
            is_checkpoint_late: cx.now.elapsed >= cx.recording.late_at,
        }
    }

    pub(crate) fn epoch_finished(cx: &mut Context, finished: u64) {
        let (rule, window) = (&mut cx.recording, TUNING.outputs.load_window.as_secs_f64());
        let passed = cx.now.elapsed - std::mem::replace(&mut rule.measured_at, cx.now.elapsed);
        rule.rate = rule.rate * (-passed.as_secs_f64() / window).exp() + finished as f64 / window;
        // Each change of kind among its epochs makes a recovery open the shards again.
        let margin = if rule.is_load_heavy { 0.5 } else { 1.0 };
        rule.is_load_heavy = rule.rate >= cx.settings.heavy_load * margin;
    }
}
