//! A type that forbids some values does so in every argument and in everything that is stored.

use std::num::NonZeroU64;
use std::time::Duration;

use epochwright::testing::Kit;
use epochwright::{Result, SortedMap, application, entity, functions, value};
use serde_json::json;

#[value]
#[derive(Default)]
#[serde(into = "i64", try_from = "i64")]
pub struct Cents(i64);

impl From<Cents> for i64 {
    fn from(cents: Cents) -> Self {
        cents.0
    }
}

impl TryFrom<i64> for Cents {
    type Error = &'static str;

    fn try_from(cents: i64) -> std::result::Result<Self, Self::Error> {
        if cents < 0 { Err("a negative amount") } else { Ok(Self(cents)) }
    }
}

#[entity]
pub struct Till {
    total: Cents,
    history: Vec<Option<Cents>>,
    sales: SortedMap<u64, Cents>,
}

#[functions]
impl Till {
    pub fn take(&mut self, amount: Cents) {
        self.total.0 += amount.0.abs();
    }

    pub fn share(&self, among: NonZeroU64) -> u64 {
        self.total.0.unsigned_abs() / among
    }

    pub fn pass(&self, amount: i64) -> Result<()> {
        self.entity::<Till>("other").take(Cents(amount))
    }

    pub fn schedule(&mut self, amount: i64) {
        self.after(Duration::from_secs(1)).take(Cents(amount));
    }

    pub fn change(&mut self, amount: i64) {
        self.total.0 = amount;
    }

    pub fn push(&mut self, amount: i64) {
        self.history.push(Some(Cents(amount)));
    }

    pub fn insert(&mut self, amount: i64) {
        self.sales.insert(1, Cents(amount));
    }
}

#[test]
fn a_value_that_its_type_forbids_never_commits() {
    let kit = Kit::new(application!(Till));
    for (function, code) in [
        ("take", "bad_request"),
        ("pass", "unreadable_arguments"),
        ("schedule", "unreadable_arguments"),
        ("change", "bad_field"),
        ("push", "bad_field"),
        ("insert", "bad_field"),
    ] {
        let call = |amount: i64| kit.call("till", "a", function, json!({ "amount": amount }));
        call(1).unwrap();
        assert_eq!(call(-1).unwrap_err().code, code, "{function}");
    }
    assert_eq!(
        kit.call("till", "a", "share", json!({"among": 0})).unwrap_err().code,
        "bad_request"
    );
}
