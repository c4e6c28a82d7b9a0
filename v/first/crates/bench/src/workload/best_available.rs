//! Fans ask a section for its best free seat. A seat in every ten is sold beforehand, and a
//! section that sells out is replaced by a new one.

use rand::Rng;
use rand::rngs::SmallRng;

use super::Traffic;
use crate::call::{Call, Span};

const SECTION_SEATS: u32 = 2_000;
const FREE_SEATS: u32 = SECTION_SEATS / 10 * 9;

pub(super) struct BestAvailable {
    pub fans: u32,
    /// On sale at a time. They take the calls in turn.
    pub sections: u32,
    pub calls: u64,
}

impl BestAvailable {
    /// Each section with its seats. The last ones have only as many as the run can sell.
    fn layout(&self) -> impl Iterator<Item = (u32, Span)> {
        let turns = self.calls.div_ceil(self.sections.into()) as u32;
        (0..turns.div_ceil(FREE_SEATS) * self.sections).map(move |section| {
            let wanted = (turns - section / self.sections * FREE_SEATS).min(FREE_SEATS);
            (section, Span::consecutive(section * SECTION_SEATS, wanted.div_ceil(9) as u16 * 10))
        })
    }
}

impl Traffic for BestAvailable {
    fn fans(&self) -> u32 {
        self.fans
    }

    fn call(&self, number: u64, dice: &mut SmallRng) -> Call {
        let (turn, place) = (number as u32 / self.sections, number as u32 % self.sections);
        let section = turn / FREE_SEATS * self.sections + place;
        Call::BestAvailable { section, fan: dice.random_range(0..self.fans) }
    }

    fn openings(&self) -> Vec<Call> {
        self.layout().map(|(section, seats)| Call::OpenSection { section, seats }).collect()
    }

    fn presales(&self, dice: &mut SmallRng) -> Vec<Call> {
        let tens = self.layout().flat_map(|(_, seats)| seats.iter().step_by(10));
        tens.map(|first| Call::Purchase {
            seat: first + dice.random_range(0..10),
            fan: dice.random_range(0..self.fans),
        })
        .collect()
    }
}
