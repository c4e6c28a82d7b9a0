//! The standard's random values (clauses 2.1.6 and 4.3.2).

use std::ops::RangeInclusive;

use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};

use crate::warehouse::Address;

pub(crate) struct Random(pub(crate) SmallRng);

impl Random {
    pub(crate) fn new(seed: u64) -> Self {
        Self(SmallRng::seed_from_u64(seed))
    }

    pub(crate) fn within(&mut self, range: RangeInclusive<u32>) -> u32 {
        self.0.random_range(range)
    }

    pub(crate) fn percent(&mut self, chance: u32) -> bool {
        self.within(1..=100) <= chance
    }

    /// NURand, where `mask` is its A and `shift` its C.
    pub(crate) fn skewed(&mut self, mask: u32, shift: u32, range: RangeInclusive<u32>) -> u32 {
        let (first, count) = (*range.start(), range.end() - range.start() + 1);
        ((self.within(0..=mask) | self.within(range)) + shift) % count + first
    }

    pub(crate) fn letters(&mut self, length: RangeInclusive<u32>) -> String {
        self.text(length, b'a', 26)
    }

    pub(crate) fn digits(&mut self, length: u32) -> String {
        self.text(length..=length, b'0', 10)
    }

    /// I_DATA or S_DATA, of which one in ten says that the item is an original.
    pub(crate) fn description(&mut self) -> String {
        let mut text = self.letters(26..=50);
        if self.percent(10) {
            let at = self.within(0..=text.len() as u32 - 8) as usize;
            text.replace_range(at..at + 8, "ORIGINAL");
        }
        text
    }

    pub(crate) fn address(&mut self) -> Address {
        Address {
            street_1: self.letters(10..=20),
            street_2: self.letters(10..=20),
            city: self.letters(10..=20),
            state: self.letters(2..=2),
            zip: self.digits(4) + "11111",
        }
    }

    fn text(&mut self, length: RangeInclusive<u32>, first: u8, choices: u8) -> String {
        let mut bytes = vec![0; self.within(length) as usize];
        self.0.fill_bytes(&mut bytes);
        bytes.iter_mut().for_each(|byte| *byte = first + *byte % choices);
        String::from_utf8(bytes).expect("it is ASCII")
    }
}

/// The last name with this number, from 0 to 999.
pub(crate) fn last_name(number: u32) -> String {
    const SYLLABLES: [&str; 10] =
        ["BAR", "OUGHT", "ABLE", "PRI", "PRES", "ESE", "ANTI", "CALLY", "ATION", "EING"];
    [number / 100, number / 10 % 10, number % 10].map(|digit| SYLLABLES[digit as usize]).concat()
}
