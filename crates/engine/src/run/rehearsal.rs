//! Running the calls of one visit ahead of its transaction, for a [forecast](crate::commit::Forecast).

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::execution::{self, RunMode};
use super::{Runner, trace};
use crate::model::key::EntityKey;
use crate::model::row::Row;
use crate::model::transaction::{DeferralHistory, Order, PackedTransaction};
use crate::{Caller, RequestHash};

pub(crate) struct Rehearsal {
    /// The row that the visit leaves.
    pub(crate) after: Row,
    /// What it has read of sorted maps, encoded.
    pub(crate) spans: Vec<u8>,
    /// A hash of its results.
    pub(crate) answer: u64,
    pub(crate) output: usize,
}

impl Runner {
    /// Makes the calls that `trace` has for this entity, whatever they return now. `None` if one needs another
    /// entity's result, or is too slow or too suspect to run on a guess.
    pub(crate) fn rehearse(
        &mut self,
        key: &EntityKey,
        request: RequestHash,
        trace: &[u8],
        row: &Row,
    ) -> Option<Rehearsal> {
        let mut rehearsal = Rehearsal { after: row.clone(), spans: Vec::new(), answer: 0, output: 0 };
        let (caller, calls) = trace::outer_calls(trace);
        for (function, arguments) in calls {
            let mut prefixed = String::new();
            if caller != Caller::System {
                caller.write(&mut prefixed);
            }
            let arguments = [prefixed.as_bytes(), arguments].concat();
            let (name, history) = ((Order::new(0), request), DeferralHistory::default());
            let call = PackedTransaction::new(name, history, key.as_ref(), function, &arguments).unpack();
            if !self.may_guess(&call) || self.slow.suspects(function) {
                return None;
            }
            self.enter_step_only(request, function);
            self.note_guess();
            let source = &mut |other: &EntityKey| (other == key).then(|| rehearsal.after.clone());
            let mut run = execution::run(self, &call, RunMode::Optimistic, source);
            self.slow.end(false);
            self.monitor.leave();
            if let Some(Ok(_)) = run.outcome {
                rehearsal.after = run.touches[0].copy.take().expect("it has run").row;
            }
            if run.touches.len() > 0 {
                rehearsal.spans.extend_from_slice(run.touches[0].map_reads.spans().0);
            }
            rehearsal.output += run.output;
            match self.discard(run)? {
                Ok(result) => rehearsal.answer = xxh3_64_with_seed(&result, rehearsal.answer),
                Err(_) => return Some(Rehearsal { after: row.clone(), ..rehearsal }),
            }
        }
        Some(rehearsal)
    }
}
