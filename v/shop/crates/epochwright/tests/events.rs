//! What `emit` promises, seen through the test kit.

use std::time::Duration;

use epochwright::testing::{Kit, Value, json};
use epochwright::{Result, abort, application, entity, functions};

#[entity]
pub struct Account {
    balance: u64,
}

#[functions]
impl Account {
    pub fn deposit(&mut self, amount: u64) {
        self.balance += amount;
        self.emit("ledger", json!({"balance": self.balance}));
    }

    pub fn transfer(&mut self, to: &str, amount: u64) -> Result<()> {
        self.emit("audit", "begun");
        self.entity::<Account>(to).deposit(amount)?;
        if self.balance < amount {
            return abort("insufficient_funds", "");
        }
        self.balance -= amount;
        self.emit("ledger", json!({"balance": self.balance}));
        Ok(())
    }

    pub fn shout(&mut self, topic: &str, bytes: usize, times: u32) {
        self.balance += 1;
        (0..times).for_each(|_| self.emit(topic, "x".repeat(bytes)));
    }

    pub fn shout_later(&self, topic: &str) {
        self.after(Duration::from_secs(1)).shout(topic, 1, 1);
    }

    pub fn relay(&self, to: &str, topic: &str) -> Result<()> {
        self.entity::<Account>(to).shout(topic, 1, 1)?;
        Ok(())
    }

    #[read_only]
    pub fn peek(&self, is_loud: bool) -> u64 {
        if is_loud {
            self.emit("audit", "peeked");
        }
        self.balance
    }
}

fn events(kit: &Kit, topic: &str) -> Vec<(u32, String, Value)> {
    let events = kit.events(topic).into_iter();
    events.map(|event| (event.index, event.key.clone(), event.value().unwrap())).collect()
}

#[test]
fn events_are_numbered_in_program_order_across_entities_and_topics() {
    for workers in 1..5 {
        let kit = Kit::with_workers(application!(Account), workers);
        kit.entity::<Account>("ada").deposit(10).unwrap();
        let transfer = kit.queue::<Account>("ada").transfer("b\"o", 3);
        transfer.outcome().unwrap();
        let balance = |index, key: &str, n| (index, key.to_owned(), json!({"balance": n}));
        assert_eq!(events(&kit, "audit"), [(0, "ada".into(), json!("begun"))]);
        assert_eq!(
            events(&kit, "ledger"),
            [balance(0, "ada", 10), balance(1, "b\"o", 3), balance(2, "ada", 7)]
        );
        let (last, position) = (kit.events("ledger").remove(2), transfer.position().unwrap());
        assert_eq!(
            (&*last.entity, last.position),
            ("account", vec![position.epoch as i64, position.rank])
        );
    }
}

#[test]
fn concurrent_calls_emit_what_a_serial_run_does() {
    let kit = Kit::new(application!(Account));
    let payers = Vec::from_iter((0..30).map(|n| format!("payer-{n}")));
    payers.iter().step_by(2).for_each(|it| kit.entity::<Account>(it).shout("none", 0, 0).unwrap());
    let calls =
        Vec::from_iter(payers.iter().map(|it| kit.queue::<Account>(it).transfer("shop", 1)));
    assert_eq!(calls.iter().filter(|call| call.outcome().is_ok()).count(), 15);
    let shop = events(&kit, "ledger").into_iter().filter(|(_, key, _)| key == "shop");
    assert!(shop.map(|(.., value)| value["balance"].clone()).eq((1..=15).map(|n| json!(n))));
    assert_eq!(kit.events("audit").len(), 15);
}

#[test]
fn bad_input_aborts_and_changes_nothing() {
    let kit = Kit::new(application!(Account));
    let ada = kit.entity::<Account>("ada");
    for topic in ["", "a b", "../a", "_a", "é", &"a".repeat(101)] {
        assert_eq!(ada.shout(topic, 1, 1).unwrap_err().code, "bad_topic");
        for from in ["a", "b", "c", "d"] {
            assert_eq!(
                kit.entity::<Account>(from).relay("ada", topic).unwrap_err().code,
                "bad_topic"
            );
        }
    }
    assert_eq!(ada.shout("big", 512 << 10, 1).unwrap_err().code, "event_too_large");
    assert_eq!(ada.shout("big", 500 << 10, 140).unwrap_err().code, "transaction_too_large");
    assert_eq!(ada.peek(true).unwrap_err().code, "not_read_only");
    assert_eq!(ada.peek(false), Ok(0));
    assert!(kit.events("big").is_empty() && kit.events("audit").is_empty());

    ada.shout("big", (512 << 10) - 2, 3).unwrap();
    assert!(kit.events("big").iter().map(|event| event.index).eq(0..3));
}

#[test]
#[should_panic(expected = "more than 256 topics")]
fn a_topic_for_each_call_is_refused() {
    let kit = Kit::with_workers(application!(Account), 1);
    for n in 0..=256 {
        kit.entity::<Account>("ada").shout(&n.to_string(), 1, 1).unwrap();
    }
}

#[test]
#[should_panic(expected = "more than 256 topics")]
fn a_topic_for_each_timer_is_refused() {
    let kit = Kit::with_workers(application!(Account), 1);
    for n in 0..=256 {
        kit.entity::<Account>("ada").shout_later(&n.to_string()).unwrap();
    }
    kit.advance(Duration::from_secs(1));
}
