//! The latest [diagnostics](crate::model::diagnostic) of each visit to this worker's entities.
//!
//! A run or a check replaces what earlier ones left for its entities. So when the epoch closes, what
//! is here comes from the states that the serial order gives. Most epochs have none, and then each
//! run or check costs one test.

use std::collections::BTreeMap;
use std::slice::from_ref;
use std::time::Duration;

use super::visits::VisitHeader;
use crate::model::diagnostic::{Detail, Diagnostic, Recording, SizeLimit};
use crate::model::key::EntityKey;
use crate::model::transaction::Order;
use crate::step::failure::Chain;
use crate::tuning::TUNING;
use crate::{FunctionId, RequestHash};

/// A transaction, by its order and its request.
type Name = (Order, RequestHash);

#[derive(Default)]
pub(crate) struct Diagnostics {
    /// By transaction, and by the hash of the entity's key.
    visits: BTreeMap<(Name, u64), OfVisit>,
    bytes: usize,
    /// Where other workers' visits abort. One that later stops aborting is left out.
    aborts: BTreeMap<Name, (Chain, Diagnostic)>,
    slow: BTreeMap<Name, Diagnostic>,
}

#[derive(Default)]
struct OfVisit {
    /// Set by a check, if the transaction has visits on several workers.
    chain: Option<Chain>,
    diagnostics: Vec<Diagnostic>,
}

impl Diagnostics {
    /// Keeps what a run has recorded on the entities whose hashes pass `is_final_here`. The owners
    /// of the others will run their visits again.
    #[inline]
    pub(super) fn note_run(
        &mut self,
        name: Name,
        recording: &mut Recording,
        is_final_here: impl Fn(u64) -> bool,
    ) {
        if !(self.visits.is_empty() && recording.is_empty()) {
            let mut recorded = recording.take();
            recorded.retain(|(entity, _)| is_final_here(*entity));
            self.replace(name, [0, u64::MAX], None, recorded);
        }
    }

    #[inline]
    pub(super) fn note_check(
        &mut self,
        name: Name,
        entity: u64,
        chain: Option<Chain>,
        recording: &mut Recording,
    ) {
        if !(self.visits.is_empty() && recording.is_empty()) {
            self.replace(name, [entity; 2], chain, recording.take());
        }
    }

    pub(super) fn note_abort(&mut self, header: &VisitHeader, function: FunctionId, tick: u32) {
        let abort = Diagnostic::new(tick, function, "", Detail::Aborted);
        self.aborts.insert((header.order, header.request), (header.chain, abort));
    }

    #[cold]
    pub(super) fn note_slow(
        &mut self,
        name: Name,
        function: FunctionId,
        entity: &EntityKey,
        took: Duration,
    ) {
        self.slow.insert(name, Diagnostic::new(0, function, entity.name(), Detail::Slow(took)));
    }

    fn replace(
        &mut self,
        name: Name,
        [first, last]: [u64; 2],
        chain: Option<Chain>,
        recorded: Vec<(u64, Diagnostic)>,
    ) {
        for (_, stale) in self.visits.extract_if((name, first)..=(name, last), |_, _| true) {
            self.bytes -= stale.diagnostics.iter().map(Diagnostic::bytes).sum::<usize>();
        }
        let mut limit = SizeLimit::new(TUNING.diagnostics.epoch_bytes.saturating_sub(self.bytes));
        for (entity, diagnostic) in recorded {
            if let Some(kept) = limit.apply(diagnostic) {
                self.bytes += kept.bytes();
                let visit = self.visits.entry((name, entity)).or_default();
                visit.chain = chain;
                visit.diagnostics.push(kept);
            }
        }
    }

    /// All but those of the visits that the last pass has left out. Such a transaction
    /// may still have finished, by a later run that no longer made the visit.
    pub(super) fn current(
        &self,
        is_left_out: impl Fn(Order, Chain) -> bool,
    ) -> impl Iterator<Item = (Name, &[Diagnostic])> {
        let visits =
            self.visits.iter().map(|((name, _), it)| (name, it.chain, &it.diagnostics[..]));
        let aborts =
            self.aborts.iter().map(|(name, (chain, it))| (name, Some(*chain), from_ref(it)));
        let slow = self.slow.iter().map(|(name, slow)| (name, None, from_ref(slow)));
        visits.chain(aborts).chain(slow).filter_map(move |(name @ (order, _), chain, some)| {
            (!chain.is_some_and(|chain| is_left_out(*order, chain))).then_some((*name, some))
        })
    }
}
