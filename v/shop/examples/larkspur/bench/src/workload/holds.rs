//! The workloads of holds, which use timers, events and deletion.

use rand::Rng;
use rand::rngs::SmallRng;

use super::{Duplicate, Traffic};
use crate::call::Call;
use crate::options::Scale;

/// A new hold begins with every so many calls.
const CALLS_PER_HOLD: u64 = 3;

/// Everything that can happen to a hold, for runs with faults.
///
/// Calls go to holds of every age up to just beyond the longest, so confirmations race with timers, and
/// a hold is placed again while its first timer would still be pending. Payouts keep the promoter nearly
/// empty, so some timers abort.
pub(super) struct Holds {
    fans: u32,
    promoters: u32,
    max_seconds: u32,
    /// How many holds begin in a second more than that.
    window: u32,
}

impl Holds {
    pub(super) fn new(scale: &Scale, rate: u64) -> Self {
        let window = (u64::from(scale.hold_seconds + 1) * rate / CALLS_PER_HOLD) as u32;
        let (fans, promoters) = (scale.fans.unwrap_or(10_000), scale.promoters);
        Self { fans, promoters, max_seconds: scale.hold_seconds, window }
    }
}

impl Traffic for Holds {
    fn fans(&self) -> u32 {
        self.fans
    }

    fn call(&self, number: u64, rng: &mut SmallRng) -> Call {
        let newest = (number / CALLS_PER_HOLD) as u32;
        let hold = newest - rng.random_range(0..=self.window.min(newest));
        let (seat, fan) = (hold, hold % self.fans);
        let seconds = match rng.random_range(0..50) {
            0 => [0, 86_401][rng.random_range(0..2)],
            _ => rng.random_range(1..=self.max_seconds),
        };
        if number.is_multiple_of(CALLS_PER_HOLD) {
            return Call::PlaceHold {
                hold: newest,
                fan: newest % self.fans,
                seat: newest,
                seconds,
            };
        }
        match rng.random_range(0..100) {
            0..30 => Call::ConfirmHold { hold },
            30..50 => Call::PlaceHold { hold, fan, seat: seat + rng.random_range(0..2), seconds },
            50..65 => Call::GetHold { hold },
            65..77 => Call::Refund { seat, fan },
            77..82 => Call::Purchase { seat, fan },
            82..87 => Call::GetSeat { seat },
            87..90 => Call::GetWallet { wallet: fan },
            _ => {
                let (promoter, amount) = (hold % self.promoters, rng.random_range(1..60_000));
                Call::Payout { promoter, to: fan, amount }
            }
        }
    }

    fn duplicate(&self, rng: &mut SmallRng) -> Option<Duplicate> {
        rng.random_ratio(1, 20).then_some(Duplicate::Repeat)
    }

    fn funds(&self, wallet: u32) -> i64 {
        if wallet.is_multiple_of(20) { 1 } else { super::AMPLE_FUNDS }
    }
}

/// Every call holds a fresh seat, and every hold lapses.
pub(super) struct Lapses {
    pub fans: u32,
    pub seconds: u32,
    /// If the holds are to lapse together, the calls of one second.
    pub together: Option<u64>,
}

impl Traffic for Lapses {
    fn fans(&self) -> u32 {
        self.fans
    }

    fn call(&self, number: u64, rng: &mut SmallRng) -> Call {
        let elapsed = self.together.map_or(0, |rate| (number / rate) as u32);
        let (hold, seconds) = (number as u32, self.seconds.saturating_sub(elapsed).max(1));
        Call::PlaceHold { hold, fan: rng.random_range(0..self.fans), seat: hold, seconds }
    }
}
