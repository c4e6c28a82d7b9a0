//! The statements of a [random application](super::RandomApplication) that use sorted maps.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::SeededRng;
use crate::{Entries, FieldId, Scope, Span, Stop};

const MAPS: [FieldId; 2] = [FieldId(100), FieldId(101)];
/// A map has at most so many keys, so that lookups and removals often find one.
const KEYS: u64 = 200;

#[derive(Clone, Copy, Debug)]
pub(super) struct MapStatement {
    field: FieldId,
    operation: Operation,
}

#[derive(Clone, Copy, Debug)]
enum Operation {
    /// Writes so many entries without reading any.
    Insert(u64),
    Remove,
    /// Looks up so many keys. If they are chained, each depends on the value of the one before.
    Get {
        count: u64,
        is_chained: bool,
    },
    Range {
        is_descending: bool,
    },
    /// Takes so many entries from one end, one at a time.
    Pop {
        count: u64,
        is_descending: bool,
    },
    /// Aborts if a key is there, and else inserts it.
    Claim,
    Count,
    /// For one value in ten.
    Clear,
    /// Reads every entry.
    Audit,
}

impl MapStatement {
    pub(super) fn audit() -> [Self; 2] {
        MAPS.map(|field| Self { field, operation: Operation::Audit })
    }

    /// One that writes without reading.
    pub(super) fn blind(rng: &mut SeededRng) -> Self {
        let operation = if rng.below(3) == 0 {
            Operation::Remove
        } else {
            Operation::Insert([1, 2, 16][rng.below(3) as usize])
        };
        Self { field: MAPS[usize::from(rng.below(4) == 0)], operation }
    }

    pub(super) fn claim() -> Self {
        Self { field: MAPS[0], operation: Operation::Claim }
    }

    pub(super) fn draw(rng: &mut SeededRng) -> Self {
        let (count, flag) = ([1, 1, 3, 12][rng.below(4) as usize], rng.below(2) == 0);
        let operation = match rng.below(16) {
            0..5 => Operation::Insert(count * 3),
            5..7 => Operation::Remove,
            7..9 => Operation::Get { count: count.min(4), is_chained: flag },
            9..12 => Operation::Range { is_descending: flag },
            12..14 => Operation::Pop { count, is_descending: flag },
            14 => Operation::Count,
            _ => Operation::Clear,
        };
        Self { field: MAPS[usize::from(rng.below(4) == 0)], operation }
    }

    /// Returns the function's next running value.
    pub(super) fn run(self, mut value: u64, scope: &mut dyn Scope) -> Result<u64, Stop> {
        let (field, rng) = (self.field, &mut SeededRng(value));
        let all = |is_descending, limit| Span { field, low: &[], high: None, is_descending, limit };
        match self.operation {
            Operation::Insert(count) => {
                for _ in 0..count {
                    let length = [0, 8, 40, 40, 40, 40, 200, 700][rng.below(8) as usize];
                    scope.put_entry(field, &key(rng.roll()), Some(&vec![value as u8; length]))?;
                }
            }
            Operation::Remove => scope.put_entry(field, &key(value), None)?,
            Operation::Get { count, is_chained } => {
                for _ in 0..count {
                    let key = key(if is_chained { value } else { rng.roll() });
                    let after = [&key[..], &[0]].concat();
                    value = mix(value, &scope.read_entries(Span::of_key(field, &after))?);
                }
            }
            Operation::Range { is_descending } => {
                let (low, high) = (key(rng.roll()), key(rng.roll()));
                let (low, high) = (&low[..], Some(&high[..]).filter(|_| rng.below(3) > 0));
                let span = Span { low, high, ..all(is_descending, rng.below(8) as u32) };
                value = mix(value, &scope.read_entries(span)?);
            }
            Operation::Pop { count, is_descending } => {
                for _ in 0..count {
                    let end = scope.read_entries(all(is_descending, 1))?;
                    end.iter().try_for_each(|(key, _)| scope.put_entry(field, key, None))?;
                    value = mix(value, &end);
                }
            }
            Operation::Claim => {
                let key = key(value);
                if !scope.read_entries(Span::of_key(field, &[&key[..], &[0]].concat()))?.is_empty()
                {
                    return Err(Stop::abort("taken", value.to_string()));
                }
                scope.put_entry(field, &key, Some(&[1]))?;
            }
            Operation::Count => value = (value + scope.count_entries(field)? as u64) % 1000,
            Operation::Clear if value.is_multiple_of(10) => scope.clear_entries(field)?,
            Operation::Clear => {}
            Operation::Audit => value = mix(value, &scope.read_entries(all(false, KEYS as u32))?),
        }
        Ok(value)
    }
}

/// Some keys are others followed by a zero, and so have no key in between. One is empty.
fn key(number: u64) -> Vec<u8> {
    let number = number % KEYS;
    [(number / 2) as u8, 0][..if number == 0 { 0 } else { 1 + number as usize % 2 }].into()
}

fn mix(value: u64, entries: &Entries) -> u64 {
    xxh3_64_with_seed(entries.packed(), value) % 1000
}
