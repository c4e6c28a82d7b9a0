//! The programming model's promises, on the real engine.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use epochwright::testing::{Kit, json};
use epochwright::{Result, abort, all, application, entity, functions, value};

#[value]
#[derive(Default)]
pub enum Mood {
    #[default]
    Calm,
    Cross {
        about: String,
    },
}

#[entity]
pub struct TallySheet {
    count: u64,
    log: Vec<u64>,
    moods: BTreeMap<String, Mood>,
}

#[functions]
impl TallySheet {
    pub fn add(&mut self, by: u64) -> u64 {
        self.count += by;
        self.count
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    #[internal]
    pub fn refuse(&mut self, code: &str) -> Result<()> {
        self.count += 1000;
        abort(code, "as asked")
    }

    #[internal]
    pub fn relay(&self, to: &str, by: u64) -> Result<()> {
        self.entity::<TallySheet>(to).add(by)?;
        Ok(())
    }

    /// Comes back to this entity through another, while holding a reference to the field.
    pub fn boomerang(&mut self, via: &str) -> Result<String> {
        self.count += 1;
        let before = &self.count;
        self.entity::<TallySheet>(via).relay(self.key(), 10)?;
        let between = &self.count;
        self.entity::<TallySheet>(via).relay(self.key(), 100)?;
        let seen = format!("{before} {between} {}", self.count);
        self.count *= 2;
        Ok(seen)
    }

    /// Passes the call along `path`, and counts on the way out and on the way back.
    pub fn walk(&mut self, path: &[String]) -> Result<u64> {
        self.count = self.count * 2 + 1;
        if let [next, rest @ ..] = path {
            self.count += self.entity::<TallySheet>(next).walk(rest)?;
        }
        Ok(self.count)
    }

    pub fn add_to_all(&self, keys: &[String]) -> Result<Vec<u64>> {
        all(keys.iter().map(|key| self.entity::<TallySheet>(key).add(1)))
    }

    pub fn swallow(&mut self, other: &str) {
        self.count += 1;
        let _ = self.entity::<TallySheet>(other).refuse("first");
        let _ = self.entity::<TallySheet>(other).refuse("second");
    }

    pub fn add_then_divide(&mut self, other: &str, by: u64) -> Result<u64> {
        Ok(self.entity::<TallySheet>(other).add(6)? / by)
    }

    pub fn stamp(&mut self) -> Vec<u64> {
        self.log.push(self.now());
        self.log.clone()
    }

    pub fn roll(&self) -> [u64; 2] {
        [self.random(), self.random()]
    }

    pub fn fill(&mut self, length: u64) {
        self.log = (0..length).collect();
    }

    pub fn swap(&mut self, index: usize, value: u64) -> u64 {
        std::mem::replace(&mut self.log[index], value)
    }

    pub fn feel(&mut self, who: String, mood: Option<Mood>) -> BTreeMap<String, Mood> {
        self.moods.insert(who, mood.unwrap_or_default());
        self.moods.clone()
    }

    pub fn leak(&mut self) {
        static AMBIENT: AtomicU64 = AtomicU64::new(0);
        self.count = AMBIENT.fetch_add(1, Ordering::Relaxed);
    }
}

fn kit() -> Kit {
    Kit::new(application!(TallySheet))
}

fn kits() -> [Kit; 3] {
    [1, 3, 8].map(|workers| Kit::with_workers(application!(TallySheet), workers))
}

fn count(kit: &Kit, key: &str) -> u64 {
    kit.entity::<TallySheet>(key).count().unwrap()
}

fn keys(keys: &str) -> Vec<String> {
    keys.split(' ').map(String::from).collect()
}

#[test]
fn a_call_that_comes_back_is_seen_and_old_references_stay_valid() {
    for kit in kits() {
        for (key, via) in [("a", "a"), ("b", "c"), ("d", "e"), ("f", "g")] {
            assert_eq!(kit.entity::<TallySheet>(key).boomerang(via).unwrap(), "1 11 111");
            assert_eq!(count(&kit, key), 222);
        }
    }
}

#[test]
fn concurrent_tangled_calls_match_a_serial_run_in_position_order() {
    fn walk(counts: &mut BTreeMap<String, u64>, key: &str, path: &[String]) -> u64 {
        let count = counts.entry(key.into()).or_default();
        *count = *count * 2 + 1;
        if let [next, rest @ ..] = path {
            *counts.get_mut(key).unwrap() += walk(counts, next, rest);
        }
        counts[key]
    }
    let paths = ["a b a", "b c d b", "c a", "d d d", "e", "a e c a", "f g", "g f"].map(keys);
    for kit in kits() {
        let mut calls: Vec<_> =
            paths.iter().map(|p| (p, kit.queue::<TallySheet>(&p[0]).walk(&p[1..]))).collect();
        calls.sort_by_key(|(_, call)| call.position());
        let mut counts = BTreeMap::new();
        for (path, call) in calls {
            assert_eq!(call.outcome(), Ok(walk(&mut counts, &path[0], &path[1..])));
        }
    }
}

#[test]
fn all_keeps_program_order() {
    for kit in kits() {
        let counts = kit.entity::<TallySheet>("a").add_to_all(&keys("b c b a c b"));
        assert_eq!(counts.unwrap(), [1, 1, 2, 1, 2, 3]);
    }
}

#[test]
fn a_swallowed_abort_still_undoes_everything() {
    for kit in kits() {
        for other in ["a", "b", "c", "d"] {
            assert_eq!(kit.entity::<TallySheet>("a").swallow(other).unwrap_err().code, "first");
            assert_eq!((count(&kit, "a"), count(&kit, other)), (0, 0));
        }
    }
}

#[test]
fn a_panic_aborts_its_own_transaction_only() {
    let kit = kit();
    let panics = kit.queue::<TallySheet>("a").add_then_divide("b", 0);
    let works = kit.queue::<TallySheet>("a").add_then_divide("b", 2);
    assert!(panics.outcome().unwrap_err().message.contains("divide by zero"));
    assert_eq!(works.outcome(), Ok(3));
    assert_eq!(count(&kit, "b"), 6);
}

#[test]
fn a_call_to_an_impossible_key_aborts() {
    let kit = kit();
    for key in [String::new(), "k".repeat(1025)] {
        assert!(kit.entity::<TallySheet>("a").add_to_all(&["b".into(), key]).is_err());
    }
    assert_eq!(count(&kit, "b"), 0);
}

#[test]
fn time_moves_only_when_the_test_says() {
    let kit = kit();
    let sheet = kit.entity::<TallySheet>("a");
    sheet.stamp().unwrap();
    kit.advance(Duration::from_secs(2));
    sheet.stamp().unwrap();
    assert_eq!(sheet.stamp().unwrap(), [0, 2_000_000, kit.now()]);
}

#[test]
fn random_numbers_all_differ_yet_repeat_on_any_number_of_workers() {
    let [mut one, three, eight] = kits().map(|kit| {
        let together = ["a", "a", "b"].map(|key| kit.queue::<TallySheet>(key).roll());
        let mut rolls = together.map(|roll| roll.outcome().unwrap()).concat();
        rolls.extend(kit.entity::<TallySheet>("a").roll().unwrap());
        rolls
    });
    assert_eq!((&one, &one), (&three, &eight));
    one.sort_unstable();
    one.dedup();
    assert_eq!(one.len(), 8);
}

#[test]
fn a_large_field_is_changed_in_turn_by_concurrent_calls() {
    for kit in kits() {
        kit.entity::<TallySheet>("a").fill(20_000).unwrap();
        let mut swaps: Vec<_> = (0..20)
            .map(|value| (value, kit.queue::<TallySheet>("a").swap(12_345, value)))
            .collect();
        swaps.sort_by_key(|(_, swap)| swap.position());
        let mut last = 12_345;
        for (value, swap) in swaps {
            assert_eq!(swap.outcome(), Ok(last));
            last = value;
        }
    }
}

#[test]
fn clients_see_snake_case_names_json_values_and_no_internal_functions() {
    let kit = kit();
    let call = |function, arguments| kit.call("tally_sheet", "a", function, arguments);
    let cross = json!({"Cross": {"about": "rain"}});
    call("feel", json!({"who": "ada", "mood": cross})).unwrap();
    assert_eq!(call("feel", json!({"who": "bo"})), Ok(json!({"ada": cross, "bo": "Calm"})));
    assert_eq!(call("add", json!({"by": -1})).unwrap_err().code, "bad_request");
    assert_eq!(call("refuse", json!({"code": "x"})).unwrap_err().code, "unknown_function");
}

#[test]
#[should_panic = "tally_sheet.leak is not deterministic"]
fn a_function_that_reads_ambient_state_fails_its_test() {
    let _ = kit().entity::<TallySheet>("a").leak();
}
