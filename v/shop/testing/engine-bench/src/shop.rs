//! The purchase of `examples/shop`, in Rust. It reads the terms of a show to which every purchase
//! also adds, and goes through two entities that check their state, call on and emit.

#![expect(unreachable_pub, reason = "clients can call only the functions that are `pub`")]

use std::num::NonZero;
use std::time::Duration;

use epochwright::{Result, SortedMap, abort, entity, functions, value};

use crate::Options;
use crate::cluster::{Suite, Workload};

const SECTIONS: u64 = 100;

#[value]
pub struct Terms {
    price: u64,
    limit: u64,
}

#[value]
pub struct Receipt {
    show: String,
    section: u64,
    seats: Vec<u64>,
    total: u64,
}

#[entity]
pub struct Show {
    price: u64,
    limit: u64,
    tickets: u64,
    revenue: u64,
    orders: SortedMap<String, u64>,
}

#[functions]
impl Show {
    pub fn offer(&mut self, price: u64) {
        (self.price, self.limit) = (price, 100);
    }

    pub fn terms(&self) -> Result<Terms> {
        match self.limit {
            0 => abort("not_on_sale", "this show is not on sale"),
            limit => Ok(Terms { price: self.price, limit }),
        }
    }

    pub fn record_sale(&mut self, order: &str, tickets: u64, total: u64) {
        self.tickets += tickets;
        self.revenue += total;
        self.orders.insert(order, total);
        self.emit("sales", (order, total));
    }
}

#[entity]
pub struct Section {
    taken: SortedMap<u64, String>,
}

#[functions]
impl Section {
    pub fn take(&mut self, order: &str, seats: &[u64]) -> Result<()> {
        for &seat in seats {
            if self.taken.contains_key(seat) {
                return abort("seat_taken", "this seat is taken");
            }
            self.taken.insert(seat, order.to_owned());
        }
        self.emit("seats", seats);
        Ok(())
    }
}

#[entity]
pub struct Order {
    receipt: Option<Receipt>,
    is_held: bool,
}

#[functions]
impl Order {
    pub fn hold(&mut self, receipt: Receipt) -> Result<()> {
        let section = format!("{}/{}", receipt.show, receipt.section);
        self.entity::<Section>(&section).take(self.key(), &receipt.seats)?;
        self.after(Duration::from_secs(600)).named("expire").expire();
        self.emit("holds", &receipt);
        (self.receipt, self.is_held) = (Some(receipt), true);
        Ok(())
    }

    pub fn confirm(&mut self) -> Result<()> {
        let Some(receipt) = self.receipt.clone().filter(|_| self.is_held) else {
            return abort("not_held", "this order is not held");
        };
        self.is_held = false;
        self.cancel("expire");
        let tickets = receipt.seats.len() as u64;
        self.entity::<Show>(&receipt.show).record_sale(self.key(), tickets, receipt.total)?;
        self.emit("orders", &receipt);
        Ok(())
    }

    pub fn expire(&mut self) {
        self.is_held = false;
    }
}

#[entity]
pub struct Fan {
    orders_made: u64,
    tickets: SortedMap<String, u64>,
}

#[functions]
impl Fan {
    pub fn buy(&mut self, show: &str, section: u64, seats: Vec<u64>) -> Result<Receipt> {
        let terms = self.entity::<Show>(show).terms()?;
        let count = self.tickets.get(show).unwrap_or(0) + seats.len() as u64;
        if count > terms.limit {
            return abort("over_limit", "this fan has too many tickets");
        }
        self.tickets.insert(show, count);
        self.orders_made += 1;
        let order = format!("{}/{}", self.key(), self.orders_made);
        let total = terms.price * seats.len() as u64;
        let receipt = Receipt { show: show.into(), section, seats, total };
        self.entity::<Order>(&order).hold(receipt.clone())?;
        self.entity::<Order>(&order).confirm()?;
        self.emit("emails", &order);
        Ok(receipt)
    }
}

/// In each, one buyer in fifty wants a seat that has been sold.
pub(crate) fn workloads(options: &Options) -> [Workload; 3] {
    let suite = Suite {
        application: || {
            let application =
                epochwright::Application::new("shop").with::<Show>().with::<Section>();
            application.with::<Order>().with::<Fan>()
        },
        calls: options.calls.map_or(1_000, NonZero::get),
    };
    let offer = |show: u64, price: u64| {
        ("show", show.to_string(), "offer", format!(r#"{{"price":{price}}}"#))
    };
    let workload = |name, shows, calls_per_price: u64| Workload {
        suite,
        name,
        setup: Box::new((0..shows).map(move |show| offer(show, 100))),
        call: Box::new(move |n, rng| {
            if n % calls_per_price == calls_per_price / 2 {
                return offer(rng.below(shows), n);
            }
            let n = if rng.below(50) == 0 { rng.below(n + 1) } else { n };
            let (show, section, seat) = (n % shows, n / shows % SECTIONS, 2 * n);
            let wish =
                format!(r#"{{"show":"{show}","section":{section},"seats":[{seat},{}]}}"#, seat + 1);
            ("fan", rng.below(1_000_000).to_string(), "buy", wish)
        }),
    };
    [
        workload("shop", 1, u64::MAX),
        workload("shop-1000", 1000, u64::MAX),
        workload("shop-repriced", 1, 10 * suite.calls + 37),
    ]
}
