//! Finds the rows whose own IDs may be those of earlier rows, as a spreadsheet has rewritten them.
//!
//! Several files may share a name if their rows have IDs, so a missing row proves nothing by itself. But a row
//! is refused if its ID is new, and an ID that has gone from the file is the same number or date.

use std::collections::{HashMap, HashSet};

use super::history::History;

/// The digits that a spreadsheet keeps of a number.
const KEPT_DIGITS: usize = 15;
/// It shows a longer number with an exponent.
const SHOWN_DIGITS: usize = 11;

/// Whether a spreadsheet may take it for a number or a date.
pub(super) fn is_numeric(id: &str) -> bool {
    let plain = id.replace("E+", "");
    id.len() <= 2 * KEPT_DIGITS
        && plain.contains(|it: char| it.is_ascii_digit())
        && plain.chars().all(|it| it.is_ascii_digit() || "+-.,/:".contains(it))
}

/// Whether it may also write it in another way. Such IDs are noted.
pub(super) fn is_fragile(id: &str) -> bool {
    id.len() > SHOWN_DIGITS || id.parse::<u64>().map_or(true, |it| it.to_string() != id)
}

/// What every spelling of a number or a date has: its groups of digits, in any order.
fn digits(id: &str) -> String {
    let groups = id.split(|it: char| !it.is_ascii_digit()).map(|it| it.trim_start_matches('0'));
    let mut groups = Vec::from_iter(groups);
    match groups[..] {
        [whole, ""] if id.contains(['.', ',']) => return whole.into(),
        ["", whole] if id.starts_with('+') => return whole.into(),
        // A date's parts are in another order only in another format, which `is_rewriting` checks.
        [_, _, _] => groups.sort_unstable(),
        _ => {}
    }
    groups.join(" ")
}

/// The ways in which a spreadsheet shortens a long number.
fn shortened(id: &str) -> Vec<String> {
    let whole = digits(id);
    let Some(number) = whole.parse::<f64>().ok().filter(|_| whole.len() > SHOWN_DIGITS) else {
        return Vec::new();
    };
    let cut = format!("{:0<1$}", &whole[..whole.len().min(KEPT_DIGITS)], whole.len());
    let rounded = [2, 5].map(|places| format!("{number:.places$e}").parse().unwrap_or(number));
    [cut].into_iter().chain(rounded.map(|it| format!("{it:e}"))).collect()
}

fn likeness(id: &str) -> String {
    let number = id.replace(',', ".").parse::<f64>().ok().filter(|_| id.contains("E+"));
    number.map_or_else(|| digits(id), |it| format!("{it:e}"))
}

/// `2027-01-02` and `2027-02-01` have one format, so they are two IDs.
fn is_rewriting(old: &str, new: &str) -> bool {
    let format = |id: &str| id.replace(|it: char| it.is_ascii_digit(), "");
    let unpadded = |id: &str| id.replace('0', "");
    format(old).len() != 2 || format(old) != format(new) || unpadded(old) == unpadded(new)
}

/// Each ID of `present` with the `earlier` ID that it may have been.
fn pairs<'a>(
    present: &'a HashSet<String>,
    earlier: &'a HashSet<String>,
) -> HashMap<String, String> {
    let mut gone = HashMap::<String, Vec<&str>>::new();
    for old in earlier.difference(present) {
        for form in shortened(old).into_iter().chain([likeness(old)]) {
            gone.entry(form).or_default().push(old);
        }
    }
    let original = |new: &String| {
        let old = gone.get(&likeness(new))?.iter().filter(|old| is_rewriting(old, new)).min()?;
        Some((new.clone(), (*old).to_owned()))
    };
    present.difference(earlier).filter_map(original).collect()
}

/// Takes the file's numeric IDs, and returns those that must not run, each with the ID that it may have been.
pub(super) async fn suspects(
    history: &History,
    present: &HashSet<String>,
) -> anyhow::Result<HashMap<String, String>> {
    let plain = present.iter().filter(|it| !history.fragile_ids.contains(*it)).map(|it| digits(it));
    let mut earlier =
        history.used_own(plain.filter(|it| !is_fragile(it) && !present.contains(it))).await?;
    earlier.extend(history.fragile_ids.iter().cloned());
    let mut suspects = pairs(present, &earlier);
    let finished = history.used_own(suspects.keys().cloned()).await?;
    suspects.retain(|id, _| !finished.contains(id));
    Ok(suspects)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_suspect(old: &str, new: &str) -> bool {
        assert!(is_numeric(old) && is_numeric(new) && is_fragile(old));
        !pairs(&[new.into()].into(), &[old.into()].into()).is_empty()
    }

    #[test]
    fn a_rewritten_id_is_suspect_and_its_neighbour_is_not() {
        for (old, rewritten, neighbour) in [
            ("007", "7", "070"),
            ("007", "7.00", "7.01"),
            ("+4912345", "4912345", "-4912345"),
            ("1234567890123456", "1234567890123450", "1234567890123457"),
            ("1234567890123", "1.23457E+12", "1234567890124"),
            ("1200000000001", "1,2E+12", "1200000000000"),
            ("2027-01-02", "1/2/2027", "2027-02-01"),
        ] {
            assert!(is_suspect(old, rewritten) && !is_suspect(old, neighbour), "{old}");
        }
    }
}
