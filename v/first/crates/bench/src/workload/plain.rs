//! The workloads that make one kind of call over and over.

use rand::Rng;
use rand::rngs::SmallRng;
use rand_distr::Zipf;

use super::{AMPLE_FUNDS, TOP_PRICE, Traffic};
use crate::call::{Call, Span};
use crate::options::Scale;

/// Every call buys a fresh seat.
pub(super) struct AllBuy {
    pub fans: u32,
}

impl Traffic for AllBuy {
    fn fans(&self) -> u32 {
        self.fans
    }

    fn call(&self, number: u64, dice: &mut SmallRng) -> Call {
        Call::Purchase { seat: number as u32, fan: dice.random_range(0..self.fans) }
    }
}

/// Every call buys the next numbered ticket for one floor.
pub(super) struct Floor {
    pub fans: u32,
    pub capacity: u32,
}

impl Traffic for Floor {
    fn fans(&self) -> u32 {
        self.fans
    }

    fn call(&self, _number: u64, dice: &mut SmallRng) -> Call {
        Call::PurchaseFloor { floor: 0, fan: dice.random_range(0..self.fans) }
    }

    fn openings(&self) -> Vec<Call> {
        vec![Call::OpenFloor { floor: 0, capacity: self.capacity, price: TOP_PRICE, promoter: 0 }]
    }
}

/// Transfers of 1 to 100 cents, with payer and payee drawn alike.
pub(super) struct Transfer {
    wallets: u32,
    ranks: Zipf<f64>,
    funds: i64,
}

impl Transfer {
    pub(super) fn new(scale: &Scale) -> Self {
        let wallets = scale.fans.unwrap_or(10_000);
        let ranks = Zipf::new(wallets.into(), scale.zipf).expect("the options were validated");
        Self { wallets, ranks, funds: if scale.tight_funds { 100 } else { AMPLE_FUNDS } }
    }
}

impl Traffic for Transfer {
    fn fans(&self) -> u32 {
        self.wallets
    }

    fn call(&self, _number: u64, dice: &mut SmallRng) -> Call {
        let [wallet, to] = [(); 2].map(|()| dice.sample(self.ranks) as u32 - 1);
        Call::Transfer { wallet, to, amount: dice.random_range(1..=100) }
    }

    fn funds(&self, _wallet: u32) -> i64 {
        self.funds
    }
}

/// Very long transactions: each reads the same many wallets.
pub(super) struct Reports {
    pub wallets: u16,
}

impl Traffic for Reports {
    fn fans(&self) -> u32 {
        self.wallets.into()
    }

    fn call(&self, _number: u64, _dice: &mut SmallRng) -> Call {
        Call::Report { wallets: Span::consecutive(0, self.wallets), promoters: Span::default() }
    }
}
