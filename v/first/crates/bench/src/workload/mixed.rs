//! Every function and every abort, crowded onto few entities, for runs with faults.
//!
//! Wallets and promoters last for the whole run. Seats would end up sold for good, so every few
//! hundred calls the load moves to a new *show*: some seats, a floor and a section.

use rand::Rng;
use rand::rngs::SmallRng;

use super::{Echo, Traffic, price};
use crate::call::{Call, Profile, Span, Ticket};
use crate::options::Scale;

const SHOW_CALLS: u64 = 500;
const SHOW_SEATS: u32 = 64;
const FLOOR_CAPACITY: u32 = 15;

pub(super) struct Mixed {
    fans: u32,
    promoters: u32,
    shows: u32,
}

impl Mixed {
    pub(super) fn new(scale: &Scale, calls: u64) -> Self {
        let shows = calls.div_ceil(SHOW_CALLS) as u32;
        Self { fans: scale.fans.unwrap_or(200), promoters: scale.promoters, shows }
    }

    fn open_floor(&self, floor: u32, capacity: u32) -> Call {
        Call::OpenFloor { floor, capacity, price: price(floor), promoter: floor % self.promoters }
    }

    fn open_section(section: u32) -> Call {
        Call::OpenSection {
            section,
            seats: Span { first: section * SHOW_SEATS, count: 20, step: 3 },
        }
    }
}

impl Traffic for Mixed {
    fn fans(&self) -> u32 {
        self.fans
    }

    fn call(&self, number: u64, dice: &mut SmallRng) -> Call {
        let show = (number / SHOW_CALLS) as u32;
        let seat = show * SHOW_SEATS + dice.random_range(0..SHOW_SEATS);
        let [wallet, to] = [(); 2].map(|()| dice.random_range(0..self.fans));
        // Two fans compete for each seat, so that a refund often comes from its owner.
        let fan = (seat + dice.random_range(0..2)) % self.fans;
        let promoter = dice.random_range(0..self.promoters);
        let amount = match dice.random_range(0..40) {
            0 => [0, -5, 1_000_000_000_001][dice.random_range(0..3)],
            _ => dice.random_range(1..20_000),
        };
        let sale = dice.random_range(1..=3);
        match dice.random_range(0..100) {
            0..20 => Call::Purchase { seat, fan },
            20..34 => Call::Refund { seat, fan },
            34..44 => Call::Transfer { wallet, to, amount },
            44..46 => Call::Transfer { wallet, to: wallet, amount },
            46..48 => Call::Deposit { wallet, amount },
            // Large enough to empty a promoter now and then, which makes refunds abort half-way.
            48..55 => Call::Payout { promoter, to, amount: amount * 3 },
            55..60 => Call::PurchaseFloor { floor: show, fan: wallet },
            60..65 => Call::BestAvailable { section: show, fan: wallet },
            65..70 => {
                let (count, step) = (dice.random_range(0..=4), dice.random_range(0..4));
                Call::Order { fan, seats: Span { first: seat, count, step } }
            }
            70..73 => {
                let count = dice.random_range(0..=(self.fans - wallet).min(30)) as u16;
                let promoters = Span::consecutive(0, self.promoters.min(4) as u16);
                Call::Report { wallets: Span::consecutive(wallet, count), promoters }
            }
            73..76 => {
                let most = if dice.random_ratio(1, 200) { 256 * 1024 + 1 } else { 2_000 };
                let bytes = most - dice.random_range(0..2) * dice.random_range(0..2_000);
                Call::SetProfile { wallet, profile: Profile { seed: dice.random(), bytes } }
            }
            76..78 => Call::GetProfile { wallet },
            78..82 => Call::GetWallet { wallet },
            82..84 => Call::GetPromoter { promoter },
            84..87 => Call::GetSeat { seat },
            87..90 => Call::GetTicket { ticket: Ticket::Seat { seat, sale } },
            90 => Call::GetTicket { ticket: Ticket::Floor { floor: show, sale: sale * 5 } },
            91 => Call::GetFloor { floor: show },
            92 => Call::GetSection { section: show },
            93 => self.open_floor(show, dice.random_range(0..FLOOR_CAPACITY)),
            94 => Self::open_section(show),
            _ => Call::List { seat, price: dice.random_range(0..10) * 500, promoter },
        }
    }

    fn echo(&self, dice: &mut SmallRng) -> Option<Echo> {
        match dice.random_range(0..100) {
            0..5 => Some(Echo::Repeat),
            5..7 => Some(Echo::Lookup),
            7 => Some(Echo::Reuse),
            _ => None,
        }
    }

    fn funds(&self, wallet: u32) -> i64 {
        1 + i64::from(wallet % 10) * 5_000
    }

    fn lists(&self, seat: u32) -> bool {
        !seat.is_multiple_of(50)
    }

    /// Every third show is left for the load to open.
    fn openings(&self) -> Vec<Call> {
        let shows = (0..self.shows).filter(|show| show % 3 != 1);
        shows
            .flat_map(|show| [self.open_floor(show, FLOOR_CAPACITY), Self::open_section(show)])
            .collect()
    }
}
