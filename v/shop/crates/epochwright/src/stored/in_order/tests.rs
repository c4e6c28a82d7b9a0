use std::collections::BTreeMap;
use std::fmt::Debug;
use std::net::IpAddr;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::read_in_order;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Seat {
    row: u32,
    number: u32,
}

#[derive(Debug, Serialize, Deserialize)]
struct Cents(i64);

#[derive(Debug, Serialize, Deserialize)]
enum State {
    Free,
    Held(Option<Cents>),
    Split(char, bool),
    Sold { seat: Seat, fee: f32 },
}

/// It reads the value. And with any one byte changed, or cut off there, it reads nothing else than the
/// general decoder does.
#[track_caller]
fn agrees<T: Debug + Serialize + DeserializeOwned>(value: T) {
    let bytes = rmp_serde::to_vec_named(&value).unwrap();
    assert_eq!(format!("{:?}", read_in_order::<T>(&bytes).unwrap()), format!("{value:?}"));
    for at in 0..bytes.len().min(100) {
        assert!(read_in_order::<T>(&bytes[..at]).is_none());
        for byte in 0..=u8::MAX {
            let changed = [&bytes[..at], &[byte], &bytes[at + 1..]].concat();
            if let Some(read) = read_in_order::<T>(&changed) {
                let expected: T = rmp_serde::from_slice(&changed).unwrap();
                assert_eq!(format!("{read:?}"), format!("{expected:?}"));
            }
        }
    }
}

#[test]
fn it_reads_what_the_general_decoder_would() {
    let sold = State::Sold { seat: Seat { row: 300, number: 70_000 }, fee: 0.5 };
    agrees(vec![
        State::Free,
        State::Held(None),
        State::Held(Some(Cents(-200))),
        State::Split('é', true),
        sold,
    ]);
    agrees((u64::MAX, 200_u8, [-1, -100, -70_000, i64::MIN], f64::NAN, ()));
    agrees(BTreeMap::from([((1, "a".repeat(40)), vec![0_u8; 16])]));
    agrees((Duration::MAX, IpAddr::from([1, 2, 3, 4]), 1..2, crate::Integer::from(5)));
    agrees("é".repeat(200));
}

#[test]
fn it_gives_up_on_members_that_were_reordered_added_or_removed() {
    let read = |names: &[&str]| {
        let members = names.iter().map(|name| ((*name).into(), name.len().into()));
        let mut bytes = Vec::new();
        rmpv::encode::write_value(&mut bytes, &rmpv::Value::Map(members.collect())).unwrap();
        read_in_order::<Seat>(&bytes)
    };
    assert_eq!(read(&["row", "number"]), Some(Seat { row: 3, number: 6 }));
    for names in [&["number", "row"][..], &["row"], &["row", "number", "tier"]] {
        assert_eq!(read(names), None);
    }
}
