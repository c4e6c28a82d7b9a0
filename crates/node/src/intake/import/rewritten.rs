//! Finds the rows whose own IDs may be those of earlier rows, as a spreadsheet has rewritten them.
//!
//! Several files may share a name if their rows have IDs, so a missing row proves nothing by itself. The ways to
//! rewrite a number or a date cannot be listed either. But they change an ID's *shape*, which is its length and
//! all but its digits. So a new ID is suspect if its shape is new too, and a row that made the same call has gone
//! from the file. Between two plain numbers there is no doubt: they are the same number or not.

use std::collections::{HashMap, HashSet};

/// IDs, each with a hash of its row's call if that is known.
pub(super) type Calls = HashMap<String, Option<u64>>;

/// A spreadsheet keeps these digits of a longer number, rounds the next, and makes the rest zeros.
const KEPT_DIGITS: usize = 14;
/// No number or date is longer.
pub(super) const MAX_BYTES: usize = 32;

/// Whether a spreadsheet may take it for a number, a date or a time. Only such IDs are noted.
pub(super) fn is_numeric(id: &str) -> bool {
    let plain = id.replacen(['E', 'e'], "", usize::from(!id.starts_with(['E', 'e'])));
    id.len() <= MAX_BYTES
        && id.ends_with(|it: char| it.is_ascii_digit())
        && plain.chars().all(|it| it.is_ascii_digit() || "+-.,/: ".contains(it))
}

fn shape(id: &str) -> String {
    id.replace(|it: char| it.is_ascii_digit(), "0")
}

/// The digits before and after the point of a plain number.
fn number(id: &str) -> Option<(&str, &str)> {
    let id = id.strip_prefix('+').unwrap_or(id);
    let (whole, fraction) = id.split_once('.').unwrap_or((id, ""));
    let is_plain = whole.bytes().chain(fraction.bytes()).all(|it| it.is_ascii_digit());
    is_plain.then(|| (whole.trim_start_matches('0'), fraction.trim_end_matches('0')))
}

/// What a spreadsheet keeps of a number that is too long for it.
fn kept_digits(id: &str) -> Option<&str> {
    number(id).filter(|it| it.0.len() > KEPT_DIGITS + 1).map(|it| &it.0[..KEPT_DIGITS])
}

/// The `present` IDs that may be `earlier` ones, each with that one.
pub(super) fn suspects(present: &Calls, earlier: &Calls) -> HashMap<String, String> {
    let shapes = HashSet::<String>::from_iter(earlier.keys().map(|it| shape(it)));
    let is_rounded = present.keys().all(|it| kept_digits(it).is_none() || it.ends_with('0'));
    let (mut numbers, mut long_numbers, mut calls) =
        (HashMap::new(), HashMap::new(), HashMap::new());
    for (old, call) in earlier.iter().filter(|(it, _)| !present.contains_key(*it)) {
        numbers.extend(number(old).map(|it| (it, old)));
        long_numbers.extend(kept_digits(old).filter(|_| is_rounded).map(|it| ((*call, it), old)));
        calls.insert((*call, number(old).is_some()), old);
    }
    let original = |new: &str, call: Option<u64>| {
        let reshaped = calls
            .get(&(call, false))
            .or_else(|| calls.get(&(call, true)).filter(|_| number(new).is_none()));
        (number(new).and_then(|it| numbers.get(&it).copied()))
            .or_else(|| long_numbers.get(&(call, kept_digits(new)?)).copied())
            .or_else(|| {
                reshaped.copied().filter(|_| may_be_rewritten(new) && !shapes.contains(&shape(new)))
            })
    };
    let new = present.iter().filter(|(it, _)| !earlier.contains_key(*it));
    new.filter_map(|(new, call)| {
        Some((new.clone(), original(new, *call).or_else(|| original(new, None))?.clone()))
    })
    .collect()
}

/// A spreadsheet writes letters only as words, such as a month's, or as an exponent.
fn may_be_rewritten(id: &str) -> bool {
    let is_mixed =
        |word: &str| word.contains(char::is_alphabetic) && word.contains(char::is_numeric);
    !id.replace("E+", "+").split(|it: char| !it.is_alphanumeric()).any(is_mixed)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count(earlier: &[&str], present: &[&str]) -> usize {
        let calls = |ids: &[&str]| Calls::from_iter(ids.iter().map(|it| ((*it).into(), Some(1))));
        assert!(earlier.iter().all(|it| is_numeric(it)));
        suspects(&calls(present), &calls(earlier)).len()
    }

    #[test]
    fn a_rewritten_id_is_suspect_and_its_neighbour_is_not() {
        for (old, rewritten, neighbour) in [
            ("007", "7", "1000"),
            ("1.010", "1.01", "1.1"),
            ("+4912345", "4912345", "+491234567"),
            ("1234", "1,234", "12af"),
            ("12E3", "1.20E+04", "13E3"),
            ("1234567890123456", "1234567890123460", "1234567890123457"),
            ("1234567890123", "1.2346E+12", "1234567890000"),
            ("2027-01-10", "1/10/27", "2027-10-01"),
            ("2027-01-02", "46389", "2027-02-01"),
            ("2027-01-02 10:00:00", "1/2/2027 10:00", "2027-01-02 10:00:01"),
            ("1-2", "2-Jan", "2-1"),
        ] {
            assert_eq!(
                [&[rewritten][..], &[neighbour], &[old, rewritten]].map(|it| count(&[old], it)),
                [1, 0, 0],
                "{old}"
            );
        }
        assert_eq!(count(&["2027010900000001"], &["2027010900000000", "2027010900000002"]), 0);
    }
}
