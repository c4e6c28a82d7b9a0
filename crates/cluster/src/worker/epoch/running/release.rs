//! What a worker does once the log has accepted an epoch's cut.

use super::Running;
use crate::EpochAttempt;
use crate::worker::{Context, Effect, Halt, Observation};

impl Running {
    /// Releases the results of the epochs whose cuts have been read.
    pub(crate) fn confirm(&mut self, cx: &mut Context) -> Result<(), Halt> {
        while let Some(accepted) =
            self.unconfirmed.front().and_then(|(oldest, ..)| cx.history.accepted(oldest.epoch()))
        {
            assert!(self.membership.is_in(accepted.cut().view), "a phase outlived its view");
            let (outcome, finished, bytes) = self.unconfirmed.pop_front().expect("it has a front");
            self.unconfirmed_bytes -= bytes;
            let (attempt, results) =
                (EpochAttempt::of_cut(accepted.cut()), outcome.confirm(accepted)?);
            self.reply_route.confirm(cx, attempt);
            cx.effects.extend(results);
            self.publisher.confirm(attempt.epoch);
            let waited = cx.now.elapsed - finished;
            self.usual_wait = (self.usual_wait * 7 + waited) / 8;
            cx.effects.push_back(Effect::Observe(Observation::Confirmed { waited }));
        }
        Ok(())
    }
}
