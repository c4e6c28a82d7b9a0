use std::collections::BTreeMap;
use std::marker::PhantomData;

use epochwright_engine::Secret;

use super::*;
use crate::{ControlLog, InputRecord, Member, View, next_view};

/// The stored fields that have been deleted on purpose.
const RETIRED: &[&str] = &["strikes.struck", "shrank_at"];

fn sealed(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(crc_fast::crc32_iso_hdlc(&bytes).to_le_bytes());
    bytes
}

/// The records of some later release.
#[derive(Serialize)]
enum Later {
    #[serde(rename = "_0")]
    Cut {
        #[serde(rename = "_0")]
        view: u64,
        advice: String,
        #[serde(rename = "_1")]
        epoch: u64,
    },
    Verdict(u64),
}

fn later(features: &[&str], record: &Later) -> Vec<u8> {
    sealed(extend(postcard::to_stdvec(&(FORMAT, features)).unwrap(), record))
}

fn later_cut(advice: &str) -> Vec<u8> {
    later(&[], &Later::Cut { view: 1, advice: advice.into(), epoch: 7 })
}

#[test]
fn a_reader_that_skips_a_field_agrees_with_the_writer_on_the_hash() {
    let mut log = ControlLog::default();
    let view = next_view(None, vec![Member::default()], 4, Secret::PUBLIC);
    assert!(log.accept(0, &ControlRecord::View(view)));
    assert!(log.accept(1, &ControlRecord::decode(&later_cut("a")).unwrap()));
    assert_eq!(log.last_hash(), Cut::hash_of(&later_cut("a")));
    assert_ne!(log.last_hash(), Cut::hash_of(&later_cut("b")));
}

/// Postbag divides a value into blocks of 64 KiB.
#[test]
fn an_unknown_field_of_any_size_is_skipped() {
    for size in (0..200).chain(65_520..65_540).chain(131_055..131_075).chain([3 << 20]) {
        let record = ControlRecord::decode(&later_cut(&"a".repeat(size)));
        assert!(matches!(record, Ok(ControlRecord::Cut(Cut { view: 1, epoch: 7, .. }))), "{size}");
    }
}

#[test]
fn a_reader_stops_at_what_it_must_not_skip_and_names_it() {
    for (record, cause) in [
        (
            later(&["bans"], &Later::Cut { view: 1, advice: "".into(), epoch: 7 }),
            "unknown feature `bans`",
        ),
        (later(&[], &Later::Verdict(1)), "unknown variant `Verdict`"),
        (sealed(vec![200, 0]), "format 200"),
    ] {
        let error = ControlRecord::decode(&record).unwrap_err().to_string();
        assert!(
            error.contains(cause) && error.contains("run the release that wrote it"),
            "{error}"
        );
    }
}

/// Values by position, as in format 2.
macro_rules! old {
    ($($value:expr),*) => { [$(postcard::to_stdvec(&$value).unwrap()),*].concat() };
}

fn old_view() -> impl Serialize {
    (3u8, vec![("w", 4u8, "h:1", Some("m"), 5u8)], (1u8, vec![0u8; 2]), [6u8; 16])
}

fn old_schema() -> impl Serialize {
    let fields = vec![("f", "g", 0u8, vec!["p"]), ("h", "h", 2, vec![])];
    (vec![("t", "u", 1u8, fields)], vec![5u8])
}

/// It ends before the voters, as the cuts of the earliest builds do.
fn old_cut(bad_calls: usize) -> Vec<u8> {
    let request = vec![7u8; 16];
    let suspects = vec![(&request, ("w", 3u8, Some(1u8), (2u8, 9u8), 1u8, true, 99u8)); bad_calls];
    let strikes = (vec![(&request, ([1u8, 2, 3, 4], Some(5u8))); bad_calls], [6u8, 7, 8, 9]);
    let quarantine = (suspects, vec![&request], 50u8, true, strikes);
    let inputs = vec![(1u8, 2u8, (0u8, 8u8, Some((2u8, 4u8))), (1u8, "late"))];
    let events = (vec![("t", 9u8)], vec![("t", vec![2u8])]);
    let metadata =
        (quarantine, 1u8, old_schema(), vec![("t", vec![2u8], 3u8)], 4u8, vec![[5u8, 6]]);
    let middle = (vec![0u8, 9], [70u8, 71], "plan", [72u8, 5, 2, 73], true, true);
    old!([3u8, 10, 11], inputs, middle, events, Some((8u8, old_view())), metadata)
}

#[test]
fn an_old_cut_keeps_its_contents_and_its_hash() {
    for stored in [old_cut(1), [old_cut(1), old!(3u8, Some(9u8))].concat()] {
        let record = sealed([&[2, 1], &stored[..]].concat());
        let Ok(ControlRecord::Cut(cut)) = ControlRecord::decode(&record) else { panic!("no cut") };
        assert_eq!(cut.hash().to_le_bytes(), blake3::hash(&stored).as_bytes()[..16]);
        let inputs = vec![InputRecord::At(8, Some(2..4)), InputRecord::Inline("late".into())];
        assert_eq!((cut.view, cut.epoch, cut.previous, cut.inputs), (3, 10, 11, vec![(1, inputs)]));
        assert_eq!((cut.stamp.time, cut.stamp.seed, cut.digest, cut.application), (70, 71, 72, 5));
        assert_eq!((&cut.plan.0[..], cut.ends), (&b"plan"[..], vec![0, 9]));
        assert_eq!(cut.events.unpublished, BTreeMap::from([("t".into(), 9)]));
        assert_eq!(cut.checkpoint.unwrap().view.members[0].machine(), "m");
        assert_eq!(cut.metadata.schema.last_version(), Some(5));
    }
}

#[test]
fn an_old_checkpoint_keeps_its_number_of_machines() {
    let record = sealed([vec![2, 1], old_cut(0), old!(3u8, Some(9u8))].concat());
    let Ok(ControlRecord::Cut(cut)) = ControlRecord::decode(&record) else { panic!("no cut") };
    let mut log = ControlLog::default();
    log.take_cut(0, &cut);
    assert_eq!(log.time().machines, 3);
}

#[test]
fn a_new_cut_follows_an_old_one() {
    let old = ControlRecord::decode(&sealed([vec![2, 1], old_cut(0)].concat())).unwrap();
    let ControlRecord::Cut(cut) = &old else { panic!("no cut") };
    let view = cut.checkpoint.clone().unwrap().view;
    let mut log = ControlLog { home: Some(view.clone()), ..ControlLog::default() };
    log.take_cut(0, cut);
    let stored = |record: ControlRecord| ControlRecord::decode(&record.encode()).unwrap();
    let next = |previous| stored(ControlRecord::Cut(Cut { view: 4, previous, ..Cut::default() }));
    assert!(log.accept(0, &stored(ControlRecord::View(View { number: 4, ..view }))));
    assert!(!log.accept(1, &old), "a late copy of the old cut");
    assert!(!log.accept(2, &next(Cut::hash_of(&old.encode()))), "the hash of other bytes");
    assert!(log.accept(3, &next(cut.hash())));
}

#[test]
fn damage_is_noticed_and_never_causes_a_panic() {
    let old = sealed([vec![2, 1], old_cut(1)].concat());
    let new = ControlRecord::decode(&old).unwrap().encode();
    for record in [old, new] {
        let flipped = (0..8 * record.len()).map(|bit| {
            let mut bytes = record.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            bytes
        });
        for bytes in flipped.chain((0..record.len()).map(|length| record[..length].to_vec())) {
            assert_eq!(ControlRecord::decode(&bytes), Err(UnreadableRecord::Damaged));
            // With a right checksum it may read as another record.
            let _ = ControlRecord::decode(&sealed(bytes));
        }
    }
}

/// Its fields have defaults, so a part of a cut could pass for a whole one.
#[test]
fn a_record_that_ends_early_is_refused_despite_its_checksum() {
    let old = sealed([vec![2, 1], old_cut(1)].concat());
    let record = ControlRecord::decode(&old).unwrap().encode();
    for length in 0..record.len() - 4 {
        assert!(ControlRecord::decode(&sealed(record[..length].to_vec())).is_err(), "{length}");
    }
}

/// The paths of the stored fields that a `T` does not have.
struct Skipped<T>(Vec<String>, PhantomData<T>);

impl<'de, T: DeserializeOwned> serde::Deserialize<'de> for Skipped<T> {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut skipped = Vec::new();
        let _: T = serde_ignored::deserialize(deserializer, |path| skipped.push(path.to_string()))?;
        Ok(Self(skipped, PhantomData))
    }
}

/// A field that is renamed in the code, and so in its encoding, would silently read as its default.
#[test]
fn no_field_of_an_old_record_is_skipped_unless_it_was_retired() {
    let request = vec![7u8; 16];
    let records = [
        old!(0u8, old_view()),
        [vec![1], old_cut(0)].concat(),
        old!(2u8, request, Some(1u8), 3u8, true, "w", 3u8),
        old!(3u8, old_view(), true),
        old!(4u8, 5u8),
        old!(5u8, [3u8, 0, 1], vec![&request]),
        old!(6u8, 9u8, 1u8, 8u8, old_view()),
        old!(7u8, [5u8, 6], Some(2u8), true),
        old!(8u8, 6u8, "why"),
    ];
    let point = old!([8u8, 70], [6u8; 16], 1u8, vec![0u8], old_schema(), 3u8);
    let (point, _) = legacy::translate_restore_point(&point).unwrap();
    let mut skipped = decode::<Skipped<RestorePoint>>(&point).unwrap().0;
    for record in records {
        let record = legacy::translate_record(&record).unwrap();
        skipped.extend(decode::<Skipped<ControlRecord>>(&record).unwrap().0);
    }
    skipped.retain(|field| !RETIRED.iter().any(|name| field.ends_with(name)));
    assert!(skipped.is_empty(), "restore their serde names, or list them as retired: {skipped:?}");
}
