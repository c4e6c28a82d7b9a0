//! Puts each transaction's [diagnostics](crate::model::diagnostic) together, on the owner of its ID.

use super::dedup::{Disposition, Requests};
use crate::model::diagnostic::SizeLimit;
use crate::model::transaction::Order;
use crate::{Answer, CallReport, Detail, Diagnostic, Origin, WorkerIndex, limits};

/// `received` is what all workers sent, each with its sender.
pub(crate) fn assemble(
    mut received: Vec<(Order, WorkerIndex, Diagnostic)>,
    dispositions: &mut [(Order, Disposition)],
    requests: &Requests,
) -> Vec<CallReport> {
    if received.iter().all(|(.., diagnostic)| diagnostic.detail == Detail::Aborted) {
        return Vec::new();
    }
    dispositions.sort_by_key(|(order, _)| *order);
    received.sort_by_key(|(order, _, diagnostic)| (*order, diagnostic.tick));
    let report = |of_one: &[(Order, WorkerIndex, Diagnostic)]| {
        let order = of_one[0].0;
        // A call that was not admitted has no disposition, although it may have run.
        let at = dispositions.binary_search_by_key(&order, |(order, _)| *order).ok()?;
        let (position, abort_code) = outcome(&dispositions[at].1);
        let abort = of_one.iter().find(|(.., diagnostic)| diagnostic.detail == Detail::Aborted);
        let last_tick = abort.map_or(u32::MAX, |(.., abort)| abort.tick);
        let counts = |diagnostic: &Diagnostic| match diagnostic.detail {
            Detail::Slow(_) => true,
            Detail::Aborted => false,
            _ => position.is_some() && diagnostic.tick <= last_tick,
        };
        let mut limit = SizeLimit::new(limits::DIAGNOSTIC_BYTES);
        let counted = of_one.iter().filter(|(.., diagnostic)| counts(diagnostic));
        let diagnostics = Vec::from_iter(
            counted.filter_map(|(_, from, it)| Some((*from, limit.apply(it.clone())?))),
        );
        if diagnostics.is_empty() {
            return None;
        }
        let (origin, tracers) = match requests.sender(order) {
            Some((id, tracers)) => (Origin::Request(id), tracers),
            None => (Origin::Timer, Vec::new()),
        };
        Some(CallReport { origin, position, abort_code, tracers, diagnostics })
    };
    received.chunk_by(|a, b| a.0 == b.0).filter_map(report).collect()
}

/// The position of a transaction that has finished, and its code if it aborted.
fn outcome(disposition: &Disposition) -> (Option<crate::Position>, Option<String>) {
    let Disposition::Finished(answer) = disposition else { return (None, None) };
    let (position, ending) = Answer::decode_finished(answer);
    (Some(position), ending.err().map(|(code, _)| code.into()))
}
