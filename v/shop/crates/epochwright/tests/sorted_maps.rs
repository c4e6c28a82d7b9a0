//! Sorted maps as an application uses them, in the test kit.

#![allow(unreachable_pub)]

use epochwright::testing::{Kit, Outcome};
use epochwright::{Result, SortedMap, abort, application, entity, functions};

type End = Option<(i64, u64)>;

#[entity]
pub struct Directory {
    /// By last name and number.
    people: SortedMap<(String, u32), String>,
    numbers: SortedMap<i64, u64>,
    spare: SortedMap<i64, u64>,
}

#[functions]
impl Directory {
    pub fn add(&mut self, name: &str, number: u32, note: String) {
        self.people.insert((name, number), note);
    }

    #[read_only]
    pub fn named(&self, name: &str, after: u32, limit: usize) -> Vec<u32> {
        let page = self.people.prefix((name,)).after((name, after)).ascending(limit);
        page.into_iter().map(|((_, number), _)| number).collect()
    }

    pub fn fill(&mut self, from: i64, to: i64) {
        (from..to).for_each(|key| self.numbers.insert(key, key.unsigned_abs()));
    }

    pub fn ranges(&self) -> Vec<Vec<i64>> {
        let ranges = [
            self.numbers.range(-2..2).ascending(10),
            self.numbers.range(-2..=2).descending(10),
            self.numbers.range(..-997).descending(2),
            self.numbers.range(998..).ascending(10),
            self.numbers.all().after(5).before(8).before(9).descending(10),
            self.numbers.range(5..).before(3).ascending(10),
            self.numbers.all().ascending(0),
        ];
        ranges.map(|entries| entries.into_iter().map(|(key, _)| key).collect()).into()
    }

    pub fn summary(&self) -> (usize, End, End) {
        assert_eq!(self.numbers.is_empty(), self.numbers.first().is_none());
        (self.numbers.len(), self.numbers.first(), self.numbers.last())
    }

    pub fn trim(&mut self) -> (bool, Option<u64>) {
        self.numbers.pop_first();
        self.numbers.pop_last();
        self.numbers.remove(0);
        (self.numbers.contains_key(0), self.numbers.get(-7))
    }

    /// A call that comes back sees the caller's writes, and the caller sees the call's.
    pub fn around(&mut self, other: &str) -> Result<usize> {
        self.numbers.insert(5000, 1);
        self.entity::<Directory>(other).extend(self.key())?;
        Ok(self.numbers.range(5000..).ascending(10).len())
    }

    #[read_only]
    pub fn extend(&self, other: &str) -> Result<()> {
        let (last, _) = self.entity::<Directory>(other).summary()?.2.unwrap_or_default();
        self.entity::<Directory>(other).fill(last + 1, last + 3)
    }

    pub fn misbehave_at(&mut self, other: &str, how: &str) -> Result<usize> {
        self.entity::<Directory>(other).misbehave(how)
    }

    pub fn misbehave(&mut self, how: &str) -> Result<usize> {
        self.numbers.clear();
        match how {
            "abort" => return abort("refused", ""),
            "limit" => _ = self.numbers.all().ascending(10_001),
            "no limit" => _ = self.numbers.all().descending(usize::MAX),
            "key" => self.people.insert(("n".repeat(5000), 0), String::new()),
            "lookup" => _ = self.people.get(("n".repeat(5000), 0)),
            "value" => self.people.insert(("n", 0), "v".repeat(1 << 20)),
            "wide" => {
                (0..17).for_each(|n| self.people.insert(("n", n), "v".repeat(1_000_000)));
                _ = self.people.all().ascending(100);
            }
            "endless" => (0..i64::MAX).for_each(|key| self.numbers.remove(key)),
            "swap" => std::mem::swap(&mut self.numbers, &mut self.spare),
            "delete" => self.delete(),
            _ => {}
        }
        Ok(self.people.len())
    }
}

fn filled() -> Kit {
    let kit = Kit::new(application!(Directory));
    kit.entity::<Directory>("d").fill(-1000, 1000).unwrap();
    kit
}

#[test]
fn ranges_keep_their_bounds_and_limits_in_both_directions() {
    let expected: [&[i64]; 7] =
        [&[-2, -1, 0, 1], &[2, 1, 0, -1, -2], &[-998, -999], &[998, 999], &[7, 6], &[], &[]];
    assert_eq!(filled().entity::<Directory>("d").ranges().unwrap(), expected);
}

#[test]
fn entries_are_removed_from_both_ends_and_by_key() {
    let kit = filled();
    let directory = kit.entity::<Directory>("d");
    assert_eq!(directory.trim(), Ok((false, Some(7))));
    assert_eq!(directory.summary(), Ok((1997, Some((-999, 999)), Some((998, 998)))));
    assert_eq!(kit.entity::<Directory>("new").summary(), Ok((0, None, None)));
}

#[test]
fn a_prefix_is_read_in_pages() {
    let kit = Kit::new(application!(Directory));
    let directory = kit.entity::<Directory>("d");
    let names = ["ab", "a", "a\0", "", "a"].into_iter().cycle();
    (1..).zip(names).take(12).for_each(|(n, name)| directory.add(name, n, "".into()).unwrap());
    assert_eq!(directory.named("a", 0, 3).unwrap(), [2, 5, 7]);
    assert_eq!(directory.named("a", 7, 3).unwrap(), [10, 12]);
}

#[test]
fn a_call_that_comes_back_shares_the_map_with_its_caller() {
    for other in ["a", "b", "c", "d"] {
        assert_eq!(filled().entity::<Directory>("d").around(other), Ok(3));
    }
}

#[test]
fn bad_input_aborts_with_a_clear_code_and_changes_nothing() {
    let kit = filled();
    let code = |outcome: Outcome<usize>| outcome.unwrap_err().code;
    for (how, expected) in [
        ("abort", "refused"),
        ("limit", "range_too_large"),
        ("no limit", "range_too_large"),
        ("wide", "range_too_large"),
        ("key", "entry_too_large"),
        ("lookup", "entry_too_large"),
        ("value", "entry_too_large"),
        ("endless", "transaction_too_large"),
        ("swap", "panic"),
    ] {
        assert_eq!(code(kit.entity::<Directory>("d").misbehave(how)), expected, "{how}");
        for caller in ["a", "b", "c"].into_iter().filter(|_| how != "endless") {
            assert_eq!(code(kit.entity::<Directory>(caller).misbehave_at("d", how)), expected);
        }
        assert_eq!(kit.entity::<Directory>("d").summary().unwrap().0, 2000, "{how}");
    }
}

#[test]
fn clearing_empties_one_map_and_deleting_empties_all() {
    for (how, people_left) in [("clear", 1), ("delete", 0)] {
        let kit = filled();
        let directory = kit.entity::<Directory>("d");
        directory.add("ada", 1, "".into()).unwrap();
        assert_eq!(kit.entity::<Directory>("a").misbehave_at("d", how), Ok(people_left));
        assert_eq!(directory.summary(), Ok((0, None, None)));
    }
}

#[test]
fn a_read_may_not_write_an_entry() {
    assert_eq!(filled().entity::<Directory>("a").extend("d").unwrap_err().code, "not_read_only");
}
