//! The transactions with invalid visits, as announced to every worker.
//!
//! Transactions with the same root form a *chain*, starting with the first that writes the root.
//! Each has read what the previous one wrote, so when one fails, all later ones are left out. That
//! needs no extra step.

use hashbrown::HashTable;

use crate::model::transaction::Order;
use crate::step::failure::{Cause, Chain, Failure};

const FILTER_WORDS: usize = 64;

pub(super) struct Failures {
    by_order: HashTable<(Order, Cause)>,
    /// The first of each chain.
    by_chain: HashTable<Failure>,
    /// A bit for each order and each chain in those tables, which spares most lookups.
    filter: [u64; FILTER_WORDS],
    /// No transaction from here on finishes.
    pub(super) end: Order,
}

impl Default for Failures {
    fn default() -> Self {
        Self {
            by_order: HashTable::new(),
            by_chain: HashTable::new(),
            filter: [0; _],
            end: Order::END,
        }
    }
}

impl Failures {
    /// Records all that the workers have announced in one step.
    pub(super) fn note_all(&mut self, failures: &[Failure]) {
        self.by_order.reserve(failures.len(), |it| of_order(it.0));
        self.by_chain.reserve(failures.len(), |it| of_chain(it.chain));
        failures.iter().for_each(|failure| self.note(*failure));
    }

    /// Records a failure. An abort must be recorded only once, since with two it is unknown which
    /// came first.
    pub(super) fn note(&mut self, failure: Failure) {
        self.note_alone(failure.order, failure.cause);
        self.mark(of_chain(failure.chain));
        let is_it = |other: &Failure| other.chain == failure.chain;
        let entry = self.by_chain.entry(of_chain(failure.chain), is_it, |it| of_chain(it.chain));
        let first = entry.or_insert(failure).into_mut();
        if failure.order < first.order {
            *first = failure;
        }
    }

    /// Records a failure that does not affect the rest of the transaction's chain.
    pub(super) fn note_alone(&mut self, order: Order, cause: Cause) {
        self.mark(of_order(order));
        let entry = self.by_order.entry(of_order(order), |it| it.0 == order, |it| of_order(it.0));
        entry
            .and_modify(|(_, known)| *known = cause.max(*known).max(Cause::Conflict))
            .or_insert((order, cause));
    }

    /// Why a transaction that has visited other workers is known to fail, if it is.
    #[inline(always)]
    pub(super) fn against(&self, order: Order, chain: Chain) -> Option<Cause> {
        let is_marked = |hash| self.filter[word_of(hash)] >> (hash % 64) & 1 == 1;
        let may_fail =
            is_marked(of_order(order)) || is_marked(of_chain(chain)) || order >= self.end;
        if may_fail { self.look_up(order, chain) } else { None }
    }

    fn mark(&mut self, hash: u64) {
        self.filter[word_of(hash)] |= 1 << (hash % 64);
    }

    #[inline(never)]
    fn look_up(&self, order: Order, chain: Chain) -> Option<Cause> {
        let own = self.by_order.find(of_order(order), |it| it.0 == order).map(|it| it.1);
        let first = self.by_chain.find(of_chain(chain), |it| it.chain == chain);
        let inherited = first.filter(|first| first.order < order).map(|first| match first.cause {
            Cause::Aborts | Cause::Cold => Cause::Behind,
            Cause::TooLong | Cause::Overloaded | Cause::Crowded => Cause::Busy,
            cause => cause,
        });
        own.max(inherited).max((order >= self.end).then_some(Cause::Conflict))
    }
}

fn word_of(hash: u64) -> usize {
    hash as usize / 64 % FILTER_WORDS
}

fn of_order(order: Order) -> u64 {
    (order.0 as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32)
}

fn of_chain(chain: Chain) -> u64 {
    of_order(Order(u32::from_le_bytes(chain).into()))
}
