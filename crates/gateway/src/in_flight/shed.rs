//! Tells clients of the calls that were shed, once it is known whether they may still run.
//!
//! `overloaded` promises that this attempt has no effect. A worker's answer shows that only for one copy of
//! the call, and only in one view: a gateway may have appended the call twice, a cut may have a late preview as well,
//! and a new view reads again each record that no cut has finished. So the reply waits until cuts have finished
//! the call's only copy, in the view that it was sent in. In every other case the client gets `unavailable`.
//! So does one that has waited long already, since a cut finishes a record only with all that are before it.

use std::time::Instant;

use epochwright_cluster::ViewNumber;
use epochwright_cluster::overload::Tuning;
use epochwright_engine::{Answer, Epoch};

use super::{Pending, Stage};
use crate::metrics::Metrics;
use crate::outcome::Refusal;
use crate::refusals::Refused;
use crate::throttle::Throttle;

/// What to tell the client if this answer is the call's last, unless it is not about overload.
pub(super) fn refusal(answer: Answer) -> Option<&'static Refusal> {
    match answer {
        Answer::Overloaded(_) => Some(const { &Refusal::THROTTLED }),
        Answer::Shed => Some(const { &Refusal::OVERLOADED }),
        Answer::ShortOfMemory => Some(const { &Refusal::SHORT_OF_MEMORY }),
        _ => None,
    }
}

impl Pending {
    /// Replies for the calls that were shed, unless it is too early. `view` is that of the newest cut.
    pub(super) fn tell_of_shed_calls(
        &mut self,
        (view, inline_until): (ViewNumber, Epoch),
        (throttle, metrics): (&Throttle, &Metrics),
        now: Instant,
    ) {
        let is_late = now - self.arrived >= Tuning::DEFAULT.hopeless_wait;
        let is_certain = match (self.copies, &self.stage) {
            _ if self.shed.is_empty() => return,
            (0, _) => true,
            (1, Stage::Executed(_)) => self.view == view && inline_until <= self.epoch,
            (1, Stage::Appending | Stage::Logged(_)) if !is_late => return,
            _ => false,
        };
        for (index, refusal) in std::mem::take(&mut self.shed) {
            let (id, flows, place) = self.submission.calls.as_waiter(index);
            if *refusal == Refusal::THROTTLED {
                throttle.keep_place(id, flows, place, self.arrived);
            }
            let function = self.submission.calls.function(index);
            let whose = Refused { function, client: flows.client, priority: flows.priority() };
            throttle.refusals.count(whose, 1, now - self.arrived);
            let refusal = if is_certain { refusal } else { &Refusal::MAY_STILL_RUN };
            self.submission.refuse_one(index, refusal, metrics);
        }
        self.submission.client.flush(metrics);
    }
}
