//! Generated values of many types: what commits is read back as it was written, in a field and in a
//! sorted map. Any other write aborts with `bad_field`, and leaves the earlier value.

#![allow(unreachable_pub)]

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use epochwright::testing::Kit;
use epochwright::{Opaque, SortedMap, application, entity, functions, value};
use serde::{Deserialize, Serialize};

/// Makes a value from a seed, so that the value need not pass through JSON.
trait Generated {
    fn generate(seed: &mut u64) -> Self;
}

fn draw(seed: &mut u64, bound: u64) -> u64 {
    *seed = xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes());
    *seed % bound
}

fn any<T: Generated>(seed: &mut u64) -> T {
    T::generate(seed)
}

macro_rules! generated {
    ($($(<$($part:ident),+>)? for $type:ty: |$seed:ident| [$($choice:expr),+];)+) => {$(
        impl$(<$($part: Generated),+>)? Generated for $type {
            fn generate($seed: &mut u64) -> Self {
                let choices: &[fn(&mut u64) -> Self] = &[$(|#[allow(unused)] $seed| $choice),+];
                choices[draw($seed, choices.len() as u64) as usize]($seed)
            }
        }
    )+};
}

#[value]
pub enum External<T> {
    Empty,
    One(T),
    Two(T, u8),
    Named { part: T },
}

#[value]
#[serde(tag = "kind")]
pub enum Internal<T> {
    Empty,
    Named { part: T },
}

#[value]
#[serde(tag = "kind", content = "data")]
pub enum Adjacent<T> {
    Empty,
    One(T),
}

#[value]
#[serde(untagged)]
pub enum Untagged<T> {
    First(u64),
    Second(T),
}

#[value]
pub struct Plain<T> {
    part: T,
}

#[value]
pub struct Flattened<T> {
    #[serde(flatten)]
    inner: Plain<T>,
}

#[value]
pub struct Sparse<T> {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    parts: Vec<T>,
}

#[value]
pub struct Cached<T> {
    part: T,
    #[serde(skip)]
    cache: u8,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Undeclared<T>(T);

type Foreign<T> = Opaque<Undeclared<T>>;

#[value]
pub struct Newtype<T>(T);

#[value]
pub struct Unit;

#[value]
pub enum Hollow {
    Tuple(),
    Named {},
    Array([u8; 0]),
}

#[value]
pub enum Misnamed {
    First,
    #[serde(rename(serialize = "First"))]
    Second,
}

/// It refuses the tag that it writes.
#[value]
#[serde(tag = "kind", deny_unknown_fields)]
pub struct Labelled {
    part: u8,
}

generated! {
    for (): |seed| [()];
    for u8: |seed| [0, 7, 255];
    for u64: |seed| [0, 7, u64::MAX];
    for i128: |seed| [0, -1, i128::MAX];
    for f32: |seed| [0.1, -0.0, f32::NAN];
    for f64: |seed| [0.1, 7.0, f64::NAN, f64::INFINITY];
    for String: |seed| [String::new(), "7".into(), "é".repeat(600)];
    for IpAddr: |seed| [[10, 0, 0, 1].into(), [1u16; 8].into()];
    for BTreeSet<u64>: |seed| [BTreeSet::new(), [any(seed), any(seed)].into()];
    <T> for Option<T>: |seed| [None, Some(any(seed)), Some(any(seed))];
    <T> for Vec<T>: |seed| [vec![], vec![any(seed)], vec![any(seed), any(seed)]];
    <T> for BTreeMap<(u8, String), T>: |seed| [BTreeMap::new(), [any(seed), any(seed)].into()];
    <A, B> for (A, B): |seed| [(any(seed), any(seed))];
    <T> for External<T>: |seed|
        [Self::Empty, Self::One(any(seed)), Self::Two(any(seed), 1), Self::Named { part: any(seed) }];
    <T> for Internal<T>: |seed| [Self::Empty, Self::Named { part: any(seed) }];
    <T> for Adjacent<T>: |seed| [Self::Empty, Self::One(any(seed))];
    <T> for Untagged<T>: |seed| [Self::First(any(seed)), Self::Second(any(seed))];
    <T> for Plain<T>: |seed| [Self { part: any(seed) }];
    <T> for Flattened<T>: |seed| [Self { inner: any(seed) }];
    <T> for Sparse<T>: |seed| [Self { parts: any(seed) }];
    <T> for Cached<T>: |seed| [Self { part: any(seed), cache: any(seed) }];
    <T> for Foreign<T>: |seed| [Self(Undeclared(any(seed)))];
    <T> for Newtype<T>: |seed| [Self(any(seed))];
    <T> for Box<T>: |seed| [Self::new(any(seed))];
    for Labelled: |seed| [Self { part: any(seed) }];
    for Unit: |seed| [Self];
    for Hollow: |seed| [Self::Tuple(), Self::Named {}, Self::Array([])];
    for Misnamed: |seed| [Self::First, Self::Second];
}

/// Writes generated values of a type, and returns how many were refused.
macro_rules! refusals {
    ($type:ty) => {{
        #[entity]
        struct Holder {
            field: Vec<$type>,
            map: SortedMap<u8, $type>,
        }

        #[functions]
        impl Holder {
            pub fn write(&mut self, seed: u64, in_map: bool) -> String {
                let value: $type = any(&mut { seed });
                let text = format!("{value:?}");
                if in_map {
                    self.map.insert(0, value)
                } else {
                    self.field = vec![value]
                }
                text
            }

            pub fn read(&self, in_map: bool) -> Option<String> {
                let value = if in_map { self.map.get(0) } else { self.field.first().cloned() };
                value.map(|value| format!("{value:?}"))
            }
        }

        let kit = Kit::new(application!(Holder));
        let holder = kit.entity::<Holder>("h");
        count_refusals(
            stringify!($type),
            &|seed, in_map| holder.write(seed, in_map).map_err(|refusal| refusal.code),
            &|in_map| holder.read(in_map).map_err(|refusal| refusal.message),
        )
    }};
}

fn count_refusals(
    name: &str,
    write: &dyn Fn(u64, bool) -> Result<String, String>,
    read: &dyn Fn(bool) -> Result<Option<String>, String>,
) -> usize {
    let mut refusals = 0;
    for in_map in [false, true] {
        let mut committed = None;
        for seed in 0..40 {
            match write(seed, in_map) {
                Ok(written) => committed = Some(written),
                Err(code) => {
                    assert_eq!(code, "bad_field", "{name}, seed {seed}");
                    refusals += 1;
                }
            }
            assert_eq!(read(in_map), Ok(committed.clone()), "{name}, seed {seed}");
        }
    }
    refusals
}

macro_rules! each {
    ($($type:ty),+ $(,)?) => { [$((stringify!($type), refusals!($type))),+] };
}

#[test]
fn a_type_that_serde_reads_back_is_never_refused() {
    for (name, refusals) in each![
        (f32, i128),
        Option<Vec<f64>>,
        BTreeMap<(u8, String), BTreeSet<u64>>,
        External<(IpAddr, i128)>,
        Internal<External<f32>>,
        Adjacent<Option<IpAddr>>,
        Untagged<String>,
        Flattened<Option<f64>>,
        Newtype<Plain<f64>>,
        Foreign<Plain<i128>>,
        Option<(Option<Unit>, Hollow)>,
    ] {
        assert_eq!(refusals, 0, "{name}");
    }
}

#[test]
fn a_value_that_would_change_is_refused() {
    for (name, refusals) in each![
        Option<Option<u8>>,
        Vec<Option<()>>,
        Foreign<Option<Option<String>>>,
        Internal<IpAddr>,
        Option<Flattened<i128>>,
        Untagged<u64>,
        (Untagged<u64>, f64),
        Foreign<Untagged<u8>>,
        External<Sparse<u8>>,
        Cached<f64>,
        Foreign<Cached<u8>>,
        Option<Box<Newtype<Option<u8>>>>,
        Misnamed,
        Option<Labelled>,
    ] {
        assert!((1..80).contains(&refusals), "{name}: {refusals}");
    }
}
