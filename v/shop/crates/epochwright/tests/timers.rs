//! What timers promise, seen through the test kit.

use std::time::Duration;

use epochwright::testing::{Kit, json};
use epochwright::{Result, abort, application, entity, functions};

const SECOND: Duration = Duration::from_secs(1);

#[entity]
pub struct Bell {
    /// The time in seconds and the label of each ring.
    rings: Vec<(u64, String)>,
    count: u64,
}

#[functions]
impl Bell {
    pub fn set(&self, seconds: u64, name: Option<String>, label: &str) {
        let timer = self.after(Duration::from_secs(seconds));
        match &name {
            Some(name) => timer.named(name).ring(label),
            None => timer.ring(label),
        }
    }

    pub fn set_at(&self, time: u64) {
        self.at(time).ring("at");
    }

    pub fn set_other(&self, key: &str, label: &str) {
        self.after(SECOND).named(label).entity::<Bell>(key).ring(label);
    }

    pub fn set_and_abort(&self) -> Result<()> {
        self.cancel("kept");
        self.after(SECOND).ring("aborted");
        abort("no", "")
    }

    pub fn unset(&self, name: &str) {
        self.cancel(name);
    }

    pub fn remove(&mut self) {
        self.delete();
    }

    #[internal]
    pub fn ring(&mut self, label: &str) -> Result<()> {
        self.rings.push((self.now() / 1_000_000, label.into()));
        if let Some(name) = label.strip_prefix("cancel ") {
            self.cancel(name);
        }
        if label == "fail" { abort("cracked", "the bell is cracked") } else { Ok(()) }
    }

    pub fn tick(&mut self, micros: u64) {
        self.count += 1;
        self.after(Duration::from_micros(micros)).named("tick").tick(micros);
    }

    pub fn set_many(&self, timers: u32, keys: u32) {
        for n in 0..timers {
            self.after(SECOND).entity::<Bell>(&(n % keys).to_string()).add(n % 10 == 0);
        }
    }

    pub fn add(&mut self, fails: bool) -> Result<()> {
        self.count += 1;
        if fails { abort("no", "") } else { Ok(()) }
    }

    #[read_only]
    pub fn get(&self, sets_timer: bool) -> (Vec<(u64, String)>, u64) {
        if sets_timer {
            self.after(SECOND).ring("read");
        }
        (self.rings.clone(), self.count)
    }
}

fn rings(kit: &Kit, key: &str) -> String {
    let (rings, _) = kit.entity::<Bell>(key).get(false).unwrap();
    Vec::from_iter(rings.iter().map(|(second, label)| format!("{second} {label}"))).join(", ")
}

fn count(kit: &Kit, key: &str) -> u64 {
    kit.entity::<Bell>(key).get(false).unwrap().1
}

#[test]
fn each_timer_runs_once_at_its_time() {
    let kit = Kit::new(application!(Bell));
    let bell = kit.entity::<Bell>("a");
    for seconds in [30, 10, 10, 20] {
        bell.set(seconds, None, "x").unwrap();
    }
    kit.advance(10 * SECOND - Duration::from_micros(1));
    assert_eq!(rings(&kit, "a"), "");
    kit.advance(100 * SECOND);
    assert_eq!(rings(&kit, "a"), "10 x, 10 x, 20 x, 30 x");

    let bell = kit.entity::<Bell>("b");
    bell.set_at(200_000_000).unwrap();
    bell.set_at(5).unwrap();
    assert_eq!(rings(&kit, "b"), "");
    kit.advance(100 * SECOND);
    assert_eq!(rings(&kit, "b"), "110 at, 200 at");
}

#[test]
fn a_name_replaces_and_cancels_only_within_its_entity() {
    let kit = Kit::new(application!(Bell));
    let [a, b] = ["a", "b"].map(|key| kit.entity::<Bell>(key));
    a.set(1, Some("n".into()), "replaced").unwrap();
    a.set(2, Some("n".into()), "kept").unwrap();
    b.set(1, Some("n".into()), "cancelled").unwrap();
    b.set_other("a", "from b").unwrap();
    b.unset("n").unwrap();
    a.unset("from b").unwrap();
    kit.advance(9 * SECOND);
    assert_eq!((rings(&kit, "a"), rings(&kit, "b")), ("1 from b, 2 kept".into(), "".into()));
}

#[test]
fn an_abort_undoes_setting_and_cancelling() {
    let kit = Kit::new(application!(Bell));
    kit.entity::<Bell>("a").set(1, Some("kept".into()), "kept").unwrap();
    kit.entity::<Bell>("a").set_and_abort().unwrap_err();
    kit.advance(9 * SECOND);
    assert_eq!(rings(&kit, "a"), "1 kept");
}

#[test]
fn of_two_timers_that_cancel_each_other_in_one_epoch_one_runs() {
    let kit = Kit::new(application!(Bell));
    kit.entity::<Bell>("a").set(1, Some("x".into()), "cancel y").unwrap();
    kit.entity::<Bell>("a").set(1, Some("y".into()), "cancel x").unwrap();
    kit.advance(9 * SECOND);
    assert!(["1 cancel x", "1 cancel y"].contains(&&*rings(&kit, "a")));
}

#[test]
fn deleting_an_entity_cancels_the_timers_that_it_set_and_no_others() {
    let kit = Kit::new(application!(Bell));
    let [a, b] = ["a", "b"].map(|key| kit.entity::<Bell>(key));
    a.set(1, None, "own").unwrap();
    a.set_other("b", "from a").unwrap();
    b.set_other("a", "from b").unwrap();
    a.remove().unwrap();
    kit.advance(9 * SECOND);
    assert_eq!((rings(&kit, "a"), rings(&kit, "b")), ("1 from b".into(), "".into()));
}

#[test]
fn a_timer_that_aborts_is_spent_and_reported() {
    let kit = Kit::new(application!(Bell));
    kit.entity::<Bell>("a").set_other("b", "fail").unwrap();
    kit.advance(9 * SECOND);
    assert_eq!(rings(&kit, "b"), "");
    let [event] = &kit.events("failed_timers")[..] else { panic!("one failure") };
    assert_eq!((&*event.entity, &*event.key), ("bell", "a"));
    let target = json!({"entity": "bell", "key": "b"});
    let error = json!({"code": "cracked", "message": "the bell is cracked"});
    assert_eq!(
        event.value::<serde_json::Value>().unwrap(),
        json!({"function": "ring", "target": target, "args": {"label": "fail"}, "error": error})
    );
}

#[test]
fn a_timer_may_set_itself_again_even_at_once() {
    let kit = Kit::new(application!(Bell));
    kit.entity::<Bell>("slow").tick(100_000).unwrap();
    kit.advance(SECOND);
    assert_eq!(count(&kit, "slow"), 11);
    kit.entity::<Bell>("eager").tick(0).unwrap();
    kit.advance(SECOND / 10);
    assert_eq!(count(&kit, "eager"), 101);
}

#[test]
fn thousands_of_one_entity_fall_due_together_and_some_abort() {
    let kit = Kit::new(application!(Bell));
    kit.entity::<Bell>("a").set_many(5000, 7).unwrap();
    kit.advance(SECOND);
    assert_eq!((0..7).map(|key| count(&kit, &key.to_string())).sum::<u64>(), 4500);
    assert_eq!(kit.events("failed_timers").len(), 500);
}

#[test]
fn bad_input_aborts_and_sets_nothing() {
    let kit = Kit::new(application!(Bell));
    let (bell, days) = (kit.entity::<Bell>("a"), 86_400);
    let codes = [
        (bell.set(3661 * days, None, "x"), "bad_time"),
        (bell.set(u64::MAX, None, "x"), "bad_time"),
        (bell.set_at(u64::MAX), "bad_time"),
        (bell.set(1, Some(String::new()), "x"), "bad_timer_name"),
        (bell.set(1, Some("n".repeat(256)), "x"), "bad_timer_name"),
        (bell.unset(""), "bad_timer_name"),
        (bell.set(1, None, &"x".repeat(64 << 10)), "timer_too_large"),
        (bell.set_other("", "x"), "bad_key"),
        (bell.get(true).map(drop), "not_read_only"),
    ];
    for (outcome, code) in codes {
        assert_eq!(outcome.unwrap_err().code, code);
    }
    bell.set(3660 * days, Some("n".repeat(255)), "far").unwrap();
    kit.advance(Duration::from_secs(4000 * days));
    assert_eq!(rings(&kit, "a"), format!("{} far", 3660 * days));
}

#[entity]
pub struct Order {
    is_cancelled: bool,
}

#[functions]
impl Order {
    pub fn place(&self) {
        self.after(SECOND).named("expiry").cancel();
    }

    pub fn pay(&self) {
        epochwright::Entity::cancel(self, "expiry");
    }

    pub fn cancel(&mut self) {
        self.is_cancelled = true;
    }

    pub fn is_cancelled(&self) -> bool {
        self.is_cancelled
    }
}

#[test]
fn an_entity_may_have_a_function_of_its_own_called_cancel() {
    let kit = Kit::new(application!(Order));
    let orders = ["paid", "unpaid"].map(|key| kit.entity::<Order>(key));
    orders.iter().for_each(|order| order.place().unwrap());
    orders[0].pay().unwrap();
    kit.advance(SECOND);
    assert_eq!(orders.map(|order| order.is_cancelled().unwrap()), [false, true]);
}
