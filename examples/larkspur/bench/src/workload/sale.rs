//! The main workload: shows open one after another, and most fans want the same few seats.
//!
//! Three calls in five pick a random seat in a window of 3% of a show's seats. The window slides
//! over the show's best seats, at a speed that gives each seat 2.5 attempts. So it leaves 92% of
//! them sold and never runs out. At the end of one show it slides into the next. The other two
//! calls in five take one of the remaining seats. So about 60% of the calls commit, in every second
//! of a run.

use rand::Rng;
use rand::rngs::SmallRng;

use super::{AMPLE_FUNDS, Duplicate, TOP_PRICE, Traffic};
use crate::call::{Call, Profile};
use crate::options::Scale;

/// A round is 25 calls. Its 15 hot ones move the window by 6 seats, and the rest take 10 seats.
const ROUND_CALLS: u64 = 25;
const ROUND_HOT_SEATS: u64 = 6;
const ROUND_QUIET_SEATS: u64 = 10;

pub(super) struct Sale {
    fans: u32,
    window: u64,
    /// The seats of each show that the window passes over, and the others.
    hot_seats: u64,
    quiet_seats: u64,
    scale: Scale,
}

impl Sale {
    pub(super) fn new(fans: u32, scale: &Scale) -> Self {
        let seats = u64::from(scale.seats);
        let hot_seats = seats * ROUND_HOT_SEATS / (ROUND_HOT_SEATS + ROUND_QUIET_SEATS);
        let (window, quiet_seats) = (seats * 3 / 100, seats - hot_seats);
        Self { fans, window, hot_seats, quiet_seats, scale: scale.clone() }
    }
}

impl Traffic for Sale {
    fn fans(&self) -> u32 {
        self.fans
    }

    fn call(&self, number: u64, rng: &mut SmallRng) -> Call {
        let (show, place) = match number % 5 {
            0 | 2 | 4 => {
                let window_start = number * ROUND_HOT_SEATS / ROUND_CALLS;
                let nth = window_start + rng.random_range(0..self.window);
                (nth / self.hot_seats, nth % self.hot_seats)
            }
            _ => {
                let nth = number * ROUND_QUIET_SEATS / ROUND_CALLS;
                (nth / self.quiet_seats, self.hot_seats + nth % self.quiet_seats)
            }
        };
        let seat = show * (self.hot_seats + self.quiet_seats) + place;
        let fan = rng.random_range(0..self.fans);
        // These are drawn last, so that the purchases that remain are the same for any share.
        let Scale { profile_share, profile_rewrites, profile_bytes, profile_copies, .. } =
            self.scale;
        if !rng.random_bool(profile_share) {
            Call::Purchase { seat: seat as u32, fan }
        } else if !rng.random_bool(profile_rewrites) {
            Call::GetProfile { wallet: fan }
        } else {
            let profile = Profile::new(rng.random(), profile_bytes, profile_copies);
            Call::SetProfile { wallet: fan, profile }
        }
    }

    fn duplicate(&self, rng: &mut SmallRng) -> Option<Duplicate> {
        rng.random_ratio(1, 100).then_some(Duplicate::Repeat)
    }

    /// Of a hundred fans, three cannot afford a seat, and two can afford about one.
    fn funds(&self, wallet: u32) -> i64 {
        match wallet % 100 {
            97.. => 100,
            95.. => TOP_PRICE.into(),
            _ => AMPLE_FUNDS,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use rand::SeedableRng;

    use super::*;
    use crate::options::Options;

    #[test]
    fn most_calls_can_commit_in_every_stretch_of_several_shows() {
        let sale = Sale::new(10_000, &Scale { seats: 140_000, ..Options::new(Vec::new()).scale });
        let mut rng = SmallRng::seed_from_u64(1);
        let mut sold = HashSet::new();
        for stretch in 0..100 {
            let sold_before = sold.len();
            for number in stretch * 10_000..(stretch + 1) * 10_000 {
                let Call::Purchase { seat, fan } = sale.call(number, &mut rng) else { panic!() };
                if sale.funds(fan) == AMPLE_FUNDS {
                    sold.insert(seat);
                }
            }
            let commits = sold.len() - sold_before;
            let most = if stretch < 2 { 8_000 } else { 6_500 };
            assert!((5_500..most).contains(&commits), "{commits} in stretch {stretch}");
        }
        assert!(sold.iter().any(|&seat| seat > 4 * 140_000));
    }
}
