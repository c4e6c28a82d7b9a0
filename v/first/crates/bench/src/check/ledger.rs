//! The promises of a sale, kept from the replies alone. A replay that matches implies them, but
//! only if the model is right; these books would also catch a mistake that it shared with Larkspur.

use fixedbitset::FixedBitSet;
use hashbrown::HashMap;

use super::model::Model;
use super::verdict::{Verdict, Violation};
use crate::call::{Answer, Call, Ticket};

#[derive(Default)]
pub(super) struct Ledger {
    seats_held: FixedBitSet,
    floor_tickets_held: HashMap<u32, FixedBitSet>,
    tickets_held: i64,
    deposited: i128,
}

impl Ledger {
    pub(super) fn enter(&mut self, id: u64, call: Call, answer: &Answer, verdict: &mut Verdict) {
        for &ticket in answer.tickets_bought() {
            self.tickets_held += 1;
            if self.set_held(ticket, true) {
                let details = format_args!("request {id} bought {ticket:?}, which was taken");
                verdict.flag(Violation::SoldTwice, details);
            }
        }
        match (call, answer) {
            (Call::Deposit { amount, .. }, Answer::Balance(_)) => {
                self.deposited += i128::from(amount);
            }
            (_, &Answer::Refunded(ticket)) => {
                self.tickets_held -= 1;
                if !self.set_held(ticket, false) {
                    let details = format_args!("request {id} was refunded for unsold {ticket:?}");
                    verdict.flag(Violation::TicketMismatch, details);
                }
            }
            _ => {}
        }
    }

    /// Compares the books with the final state, which the closing reads tie to the cluster's.
    pub(super) fn balance(&self, model: &Model, verdict: &mut Verdict) {
        let (deposited, money) = (self.deposited, model.money());
        if deposited != money {
            let details = format_args!("{deposited} cents were deposited, and {money} are left");
            verdict.flag(Violation::MoneyNotConserved, details);
        }
        let (tickets, sales) = (self.tickets_held, model.sales());
        if tickets != sales {
            let details = format_args!("fans hold {tickets} tickets for {sales} charges");
            verdict.flag(Violation::TicketMismatch, details);
        }
    }

    /// Returns whether the place was held before.
    fn set_held(&mut self, ticket: Ticket, held: bool) -> bool {
        let (places, place) = match ticket {
            Ticket::Seat { seat, .. } => (&mut self.seats_held, seat as usize),
            Ticket::Floor { floor, sale } => {
                (self.floor_tickets_held.entry(floor).or_default(), sale as usize)
            }
        };
        places.grow(place + 1);
        let before = places[place];
        places.set(place, held);
        before
    }
}
