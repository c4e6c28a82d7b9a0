//! Wallets that are closed and used again, over and over.
//!
//! All money moves in coins of one size, and there are as many coins as wallets. So about half of the
//! wallets are empty at any time. Profiles are of both stored forms, inside the row and apart from it.

use rand::Rng;
use rand::rngs::SmallRng;

use super::{Duplicate, Traffic};
use crate::call::{Call, Profile, Span};
use crate::options::Scale;

const COIN: i64 = 100;

pub(super) struct Closings {
    wallets: u32,
}

impl Closings {
    pub(super) fn new(scale: &Scale) -> Self {
        Self { wallets: scale.fans.unwrap_or(200) }
    }
}

impl Traffic for Closings {
    fn fans(&self) -> u32 {
        self.wallets
    }

    fn call(&self, _number: u64, rng: &mut SmallRng) -> Call {
        let [wallet, to] = [(); 2].map(|()| rng.random_range(0..self.wallets));
        match rng.random_range(0..100) {
            0..35 => Call::Transfer { wallet, to, amount: COIN },
            35..60 => Call::Close { wallet },
            60..75 => {
                let profile = Profile::new(rng.random(), rng.random_range(1..600), 1);
                Call::SetProfile { wallet, profile }
            }
            75..85 => Call::GetProfile { wallet },
            85..97 => Call::GetWallet { wallet },
            _ => {
                let wallets = Span::consecutive(wallet, (self.wallets - wallet).min(10) as u16);
                Call::Report { wallets, promoters: Span::default() }
            }
        }
    }

    /// A `close` that ran again would delete a later profile.
    fn duplicate(&self, rng: &mut SmallRng) -> Option<Duplicate> {
        rng.random_ratio(1, 20).then_some(Duplicate::Repeat)
    }

    fn funds(&self, _wallet: u32) -> i64 {
        COIN
    }
}
