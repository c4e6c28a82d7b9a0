//! "An abort cannot be caught: the transaction aborts even if you ignore the error."

#![allow(unreachable_pub)]

use epochwright::testing::Kit;
use epochwright::{Result, abort, application, entity, functions};

#[entity]
pub struct Meter {
    readings: u64,
}

#[functions]
impl Meter {
    pub fn mean(&mut self) -> f64 {
        self.readings += 1;
        f64::NAN
    }

    pub fn refuse(&self) -> Result<()> {
        abort("refused", "")
    }

    pub fn ignore_refusal(&self) -> bool {
        self.entity::<Meter>("other").refuse().is_ok()
    }

    pub fn ignore_unreadable_result(&self) -> f64 {
        self.entity::<Meter>("other").mean().unwrap_or(0.0)
    }

    pub fn ignore_unlisted_entity(&self) -> bool {
        self.entity::<Unlisted>("other").charge().is_ok()
    }
}

#[entity]
pub struct Unlisted;

#[functions]
impl Unlisted {
    pub fn charge(&self) {}
}

#[test]
fn control() {
    let kit = Kit::new(application!(Meter));
    assert_eq!(kit.entity::<Meter>("m").ignore_refusal().unwrap_err().code, "refused");
}

#[test]
fn an_ignored_unreadable_result_aborts() {
    let kit = Kit::new(application!(Meter));
    let outcome = kit.entity::<Meter>("m").ignore_unreadable_result();
    assert_eq!(outcome.map_err(|refusal| refusal.code), Err("unreadable_result".into()));
}

#[test]
fn an_ignored_unlisted_entity_aborts() {
    let kit = Kit::new(application!(Meter));
    let outcome = kit.entity::<Meter>("m").ignore_unlisted_entity();
    assert_eq!(outcome.map_err(|refusal| refusal.code), Err("unlisted_entity".into()));
}
