//! Purchases that use the answer of one hot entity, or of the first of many that has seats left.

#![expect(unreachable_pub, reason = "clients can call only the functions that are `pub`")]

use std::num::NonZero;

use epochwright::{Entity, Result, SortedMap, abort, entity, functions};
use larkspur::{Promoter, Ticket};

use crate::Options;
use crate::cluster::{Suite, WARM_UP, Workload};

const TIERS: u64 = 100;

/// Gives out numbers.
#[entity]
pub struct Pool {
    taken: u64,
    size: u64,
}

#[functions]
impl Pool {
    pub fn open(&mut self, size: u64) {
        self.size = size;
    }

    pub fn take(&mut self) -> Option<u64> {
        if self.taken == self.size {
            return None;
        }
        self.taken += 1;
        Some(self.taken)
    }

    pub fn admits(&mut self) -> bool {
        self.take().is_some()
    }

    pub fn give_back(&mut self) {
        self.size += 1;
    }

    /// The sale of a number, with the pool as its root.
    pub fn sell(&mut self, card: &str) -> Result<Option<u64>> {
        let number = self.take();
        number.map(|number| settle(self, card, &number.to_string())).transpose()?;
        Ok(number)
    }
}

/// Gives out its best free seat.
#[entity]
pub struct Block {
    free: SortedMap<u64, ()>,
}

#[functions]
impl Block {
    pub fn open(&mut self, first: u64, count: u64) {
        (first..first + count).for_each(|seat| self.free.insert(seat, ()));
    }

    pub fn best(&mut self) -> Option<u64> {
        self.free.pop_first().map(|(seat, ())| seat)
    }
}

#[entity]
pub struct Card {
    spent: u64,
}

#[functions]
impl Card {
    pub fn pay(&mut self) -> Result<()> {
        if self.key().ends_with('!') {
            return abort("declined", "the card was declined");
        }
        self.spent += 100;
        Ok(())
    }
}

fn settle(seller: &impl Entity, card: &str, ticket: &str) -> Result<()> {
    seller.entity::<Card>(card).pay()?;
    seller.entity::<Promoter>("all").credit(100)?;
    seller.entity::<Ticket>(ticket).issue(card, 100)
}

#[entity]
pub struct Cart {
    ticket: String,
}

#[functions]
impl Cart {
    pub fn admit(&mut self, card: &str, show: &str) -> Result<()> {
        match self.entity::<Pool>(show).admits()? {
            true => self.keep(card, self.key().into()),
            false => abort("sold_out", "no ticket is left"),
        }
    }

    pub fn number(&mut self, card: &str, show: &str) -> Result<()> {
        let number = self.entity::<Pool>(show).take()?;
        self.keep(card, format!("{show}#{number:?}"))
    }

    /// It also takes a number for its receipt.
    pub fn two_numbers(&mut self, card: &str, show: &str) -> Result<()> {
        let number = self.entity::<Pool>(show).take()?;
        let receipt = self.entity::<Pool>("1").take()?;
        self.keep(card, format!("{show}#{number:?}/{receipt:?}"))
    }

    pub fn best_seat(&mut self, card: &str, show: &str) -> Result<()> {
        let seat = self.entity::<Block>(show).best()?;
        self.keep(card, format!("{show}#{seat:?}"))
    }

    /// Walks the pools from the first, until one has a number left.
    pub fn search(&mut self, card: &str, show: &str) -> Result<()> {
        for tier in 0..TIERS {
            if let Some(number) = self.entity::<Pool>(&tier.to_string()).take()? {
                return self.keep(card, format!("{show}/{tier}#{number}"));
            }
        }
        abort("sold_out", "no ticket is left")
    }

    fn keep(&mut self, card: &str, ticket: String) -> Result<()> {
        self.ticket = ticket;
        settle(self, card, &self.ticket)
    }
}

pub(crate) fn workloads(options: &Options) -> Vec<Workload> {
    let suite = |calls| Suite {
        application: || {
            let application = epochwright::Application::new("allocators").with::<Pool>();
            let application = application.with::<Block>().with::<Card>().with::<Cart>();
            application.with::<Promoter>().with::<Ticket>()
        },
        calls: options.calls.map_or(calls, NonZero::get),
    };
    let all_calls = |suite: Suite| suite.calls * (WARM_UP + options.epochs());
    let card = |card: u64, declined_one_in: u64| {
        let is_declined = (card + 1).is_multiple_of(declined_one_in);
        format!(r#""card":"{card}{}""#, if is_declined { "!" } else { "" })
    };
    let pools = |size: u64| {
        (0..TIERS).map(move |n| ("pool", n.to_string(), "open", format!(r#"{{"size":{size}}}"#)))
    };
    let carts = |name, function, shows: u64, declined_one_in| Workload {
        suite: suite(600),
        name,
        setup: Box::new(pools(u64::MAX)),
        call: Box::new(move |n, rng| {
            let (card, show) = (card(rng.below(100_000), declined_one_in), rng.below(shows));
            ("cart", n.to_string(), function, format!(r#"{{{card},"show":"{show}"}}"#))
        }),
    };
    let seats = (0..all_calls(suite(600))).step_by(5_000);
    let seats = seats.map(|n| ("block", "0".into(), "open", format!(r#"{{"first":{n},"count":5000}}"#)));
    let search = |name, given_back_one_in: u64| {
        let mut buy = carts(name, "search", 1, u64::MAX).call;
        Workload {
            suite: suite(60),
            name,
            setup: Box::new(pools(all_calls(suite(60)).div_ceil(TIERS))),
            call: Box::new(move |n, rng| match (n + 1).is_multiple_of(given_back_one_in) {
                true => ("pool", rng.below(TIERS).to_string(), "give_back", "{}".into()),
                false => buy(n, rng),
            }),
        }
    };
    let sell = move |_, rng: &mut epochwright_engine::testing::SeededRng| {
        ("pool", "0".into(), "sell", format!("{{{}}}", card(rng.below(100_000), 20)))
    };
    let mut from_cart = carts("", "number", 1, 20).call;
    vec![
        carts("admission", "admit", 1, 20),
        carts("numbers", "number", 1, 20),
        carts("numbers-all-pay", "number", 1, u64::MAX),
        carts("numbers-20-shows", "number", 20, 20),
        carts("two-numbers", "two_numbers", 1, u64::MAX),
        Workload { call: Box::new(sell), ..carts("numbers-at-pool", "", 1, 20) },
        Workload {
            call: Box::new(move |n, rng| if n % 4 == 0 { sell(n, rng) } else { from_cart(n, rng) }),
            ..carts("numbers-both-ways", "", 1, 20)
        },
        Workload { setup: Box::new(seats), ..carts("best-seats", "best_seat", 1, 20) },
        search("search", u64::MAX),
        search("search-with-returns", 100),
    ]
}
