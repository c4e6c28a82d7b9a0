//! What a type is proved to pass is never read back, so these tests do that in its place.

#![allow(unreachable_pub)]

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::net::IpAddr;
use std::num::NonZero;
use std::ops::Bound;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use epochwright::glue::Proof;
use epochwright::glue::value::Type;
use epochwright::testing::{Kit, json};
use epochwright::{Integer, Opaque, Result, Value, application, entity, functions, value};

#[value]
pub struct Nothing;

#[value]
#[derive(Eq, PartialOrd, Ord)]
pub enum Tier {
    #[serde(rename = "gold", alias = "first")]
    Gold,
    #[serde(other)]
    Other,
}

#[value]
#[derive(Eq, PartialOrd, Ord)]
pub struct Row(i128);

#[value]
pub enum Payment {
    #[serde(skip_serializing)]
    Retired,
    Free(Nothing),
    Split(u8, Option<char>),
    Card {
        #[serde(default, alias = "pan")]
        number: String,
        fee: f32,
    },
}

#[value]
#[serde(try_from = "u8")]
pub struct Even(u8);

impl TryFrom<u8> for Even {
    type Error = &'static str;

    fn try_from(number: u8) -> Result<Self, Self::Error> {
        number.is_multiple_of(2).then_some(Self(number)).ok_or("it is odd")
    }
}

fn passes<T: Value>() -> bool {
    Proof::of(Type::of::<T>()).passes
}

#[track_caller]
fn arrives<T: Value>(value: T) {
    assert!(passes::<T>());
    let (json, packed) = (serde_json::to_vec(&value), postcard::to_stdvec(&value));
    assert!(value.is_same_value(&serde_json::from_slice(&json.unwrap()).unwrap()));
    assert!(value.is_same_value(&postcard::from_bytes(&packed.unwrap()).unwrap()));
}

#[test]
fn a_proved_value_arrives_in_both_forms() {
    let card = Payment::Card { number: "\"é\0".into(), fee: 0.1 };
    arrives(vec![Payment::Free(Nothing), Payment::Split(255, Some('\n')), card]);
    arrives((u128::MAX, i128::MIN, -0.0_f64, f64::MIN_POSITIVE, f32::MAX, (), [true; 3]));
    arrives([i64::MIN, -1, i64::MAX].map(Integer::from));
    arrives(BTreeMap::from([(Tier::Gold, BTreeSet::from([1])), (Tier::Other, BTreeSet::new())]));
    arrives(BTreeMap::from([(Box::new(Row(i128::MIN)), Bound::Excluded(1..2))]));
    arrives(BTreeMap::from([(PathBuf::from("a/b"), BTreeMap::from([('"', Ok::<_, ()>(()))]))]));
    arrives((Duration::MAX, SystemTime::UNIX_EPOCH, NonZero::<i8>::MIN));
    arrives(["1.2.3.4", "::ffff:1.2.3.4"].map(|it| it.parse::<IpAddr>().unwrap()));
    arrives(BinaryHeap::from([3, 1, 4, 1, 5]));
}

#[test]
fn nothing_is_proved_of_a_type_that_json_may_change_or_that_checks_itself() {
    assert!(!passes::<Option<Box<Nothing>>>());
    assert!(!passes::<Option<Option<u8>>>());
    assert!(!passes::<BTreeMap<(u8, u8), u8>>());
    assert!(!passes::<BTreeMap<Option<String>, u8>>());
    assert!(!passes::<Vec<Even>>());
    assert!(!passes::<Opaque<u8>>());
    assert!(!passes::<serde_json::Value>());
}

#[entity]
pub struct Echo;

#[functions]
impl Echo {
    pub fn number(&self, number: Integer, also: u64, hops: u8) -> Result<(Integer, u64)> {
        match hops {
            0 => Ok((number, also)),
            _ => self.entity::<Echo>(&hops.to_string()).number(number, also, hops - 1),
        }
    }

    pub fn huge(&self) -> Integer {
        serde_json::from_str("1e30").unwrap()
    }

    pub fn ask_for_huge(&self) -> Result<Option<i64>> {
        Ok(self.entity::<Echo>("other").huge()?.within(..))
    }

    pub fn floats(&self, all: Vec<f64>) -> Vec<f64> {
        all
    }

    pub fn send_floats(&self, float: f64, count: usize) -> Result<usize> {
        Ok(self.entity::<Echo>("other").floats(vec![float; count])?.len())
    }
}

#[test]
fn a_huge_integer_stays_huge_from_one_function_to_the_next() {
    let kit = Kit::new(application!(Echo));
    for (number, also) in [(json!(u64::MAX), 0), (json!(i64::MIN), 0), (json!(5), u64::MAX)] {
        let arguments = json!({"number": number, "also": also, "hops": 3});
        assert_eq!(kit.call("echo", "a", "number", arguments), Ok(json!([number, also])));
    }
    assert_eq!(kit.entity::<Echo>("a").ask_for_huge(), Ok(None));
}

#[test]
fn a_value_is_too_large_only_if_it_is_so_in_both_forms() {
    let kit = Kit::with_workers(application!(Echo), 1);
    let send = |float| kit.entity::<Echo>("a").send_floats(float, 530_000).map_err(|it| it.code);
    assert_eq!(send(0.0), Ok(530_000));
    assert_eq!(send(0.123_456_789), Err("arguments_too_large".into()));
}
