//! What a type's declaration lets an upgrade see, and how it compares with the shapes of commit cd38d0cb.

#![allow(dead_code)]

mod accepted;

use std::net::IpAddr;
use std::time::Duration;

use epochwright::glue::value::Type;
use epochwright::{Opaque, Value};

use super::*;

pub(super) fn shape<T: Value>() -> String {
    without_outline(&epochwright::glue::shape(Type::of::<T>(), None))
}

/// So only the comparison of values counts, as in the first upgrade from an earlier release.
fn without_outline(shape: &str) -> String {
    shape.lines().next().unwrap().into()
}

/// Those of a field that is a list of `T`, and of a function that takes one.
fn shapes<T: Value>() -> [String; 2] {
    let arguments = epochwright::glue::arguments_shape(&["_value"], vec![Type::of::<Vec<T>>()]);
    [shape::<Vec<T>>(), without_outline(&arguments)]
}

/// Whether a version of the `new` shape may take over what a version of the `old` one has `stored`.
fn check(
    any: fn() -> Application,
    stored: BTreeMap<Vec<u8>, Vec<u8>>,
    [old, new]: [&str; 2],
) -> Result<(), String> {
    let first = any().with_version("1");
    let version = epochwright_engine::Application::version(&first).to_owned();
    let history = SchemaHistory::default().with(&WithShape(first, old.into()));
    let check = |next: Application| {
        let check =
            SchemaCheck::new(Arc::new(WithShape(next.with_version("2"), new.into())), &history);
        stored
            .iter()
            .try_for_each(|(key, value)| check.check(key, value))
            .map_err(|it| it.to_string())
    };
    let result = check(any());
    let mut vouched = check(any().same_types_as(&version));
    if result.as_ref().is_err_and(|it| it.contains("would be misread")) {
        assert_eq!(vouched, result, "vouching for one type's gaps must not hide another's change");
    }
    if let Some(pair) = vouched.as_ref().err().and_then(|it| it.split_once("same_types_as(\"")) {
        vouched = check(any().same_types_as(pair.1.split('"').next().unwrap()));
    }
    if result.as_ref().is_err_and(|advice| advice.contains("same_types_as")) {
        vouched.expect("the advice works");
    }
    result
}

fn compare(value: &[u8], old: &str, new: &str) -> Result<(), String> {
    let any = || map_version!(it: u8 => String);
    let mut stored = Cluster::new(any(), r#"[0,"here"]"#).stored;
    *stored.values_mut().find(|it| *it == b"\0\xa4here").unwrap() = [&[0], value].concat();
    check(any, stored, [old, new])
}

fn compare_timers(json: &str, old: &str, new: &str) -> Result<(), String> {
    let any = || ringing!(ring(serde_json::Value), "");
    check(any, Cluster::new(any(), json).stored, [old, new])
}

/// Defines the names that the corpus uses, and the items of one case, with these attributes on each type.
macro_rules! define {
    ($mark:meta, [$($variant:ident)+], $usual:literal, $($item:item)+) => {
        #[$mark]
        #[derive(Copy, Eq, PartialOrd, Ord)]
        #[serde(into = "u8", try_from = "u8")]
        enum S { $($variant),+ }
        impl From<S> for u8 {
            fn from(it: S) -> Self { it as Self }
        }
        impl TryFrom<u8> for S {
            type Error = &'static str;
            fn try_from(at: u8) -> Result<Self, Self::Error> {
                [$(Self::$variant),+].get(usize::from(at)).copied().ok_or("no such variant")
            }
        }
        fn usual() -> u8 { $usual }
        fn is_usual(it: &u8) -> bool { *it == $usual }
        fn is_zero(it: &u128) -> bool { *it == 0 }
        $(#[$mark] $item)+
    };
}

struct Case {
    json: String,
    stored: Vec<u8>,
    shapes: [String; 2],
    changed: Option<[String; 2]>,
    /// The stored bytes, and the shapes with `#[value]` and without it.
    recorded: serde_json::Value,
}

impl Case {
    fn new<T: Value>(json: &str, changed: Option<[String; 2]>, recorded: &str) -> Self {
        let json = format!("[{json}]");
        let value: Vec<T> = serde_json::from_str(&json).unwrap();
        let (stored, json) = (rmp_serde::to_vec_named(&value), serde_json::to_string(&value));
        let (shapes, recorded) = (shapes::<T>(), serde_json::from_str(recorded).unwrap());
        Self { json: json.unwrap(), stored: stored.unwrap(), shapes, changed, recorded }
    }

    /// In a field, and in a timer.
    fn compare(&self, old: &[String; 2], new: &[String; 2]) -> [Result<(), String>; 2] {
        [compare(&self.stored, &old[0], &new[0]), compare_timers(&self.json, &old[1], &new[1])]
    }

    fn earlier_shapes(&self) -> impl Iterator<Item = [String; 2]> {
        let both = ["marked", "plain"].into_iter().filter_map(|it| self.recorded.get(it));
        both.map(|shapes| [0, 1].map(|at| shapes[at].to_string()))
    }
}

fn corpus() -> Vec<Case> {
    let (mut cases, mut recorded) = (Vec::new(), include_str!("cd38d0cb.ndjson").lines());
    macro_rules! library {
        ($json:expr, $type:ty) => {
            library!($json, $type, None)
        };
        ($json:expr, $type:ty, $changed:expr) => {
            cases.extend([Case::new::<$type>($json, $changed, recorded.next().unwrap())])
        };
    }
    macro_rules! steady {
        ($json:expr, $($item:item)+) => {{
            define!(value, [New Paid], 0, $($item)+);
            library!($json, T)
        }};
    }
    macro_rules! changing {
        ($json:expr, $($item:item)+) => {{
            define!(value, [New Paid], 0, $($item)+);
            library!($json, T, Some({
                define!(value, [New Held Paid], 5, $($item)+);
                shapes::<T>()
            }))
        }};
    }
    include!("corpus.rs");
    cases
}

#[test]
fn a_changed_number_or_default_is_found_wherever_it_is() {
    for case in corpus() {
        assert!(!case.shapes[0].contains("is_opaque"), "{}", case.json);
        for result in case.changed.iter().flat_map(|new| case.compare(&case.shapes, new)) {
            let error = result.expect_err(&case.shapes[0]);
            assert!(error.contains("read as `Held`") || error.contains("its default"), "{error}");
        }
    }
}

#[test]
fn a_type_that_is_only_marked_opens_the_data_of_an_earlier_release() {
    let mut in_need_of_a_declaration = Vec::new();
    for (line, case) in (1..).zip(corpus()) {
        assert_eq!(case.recorded["stored"], serde_json::json!(case.stored));
        let results = case.earlier_shapes().flat_map(|old| case.compare(&old, &case.shapes));
        for error in results.filter_map(Result::err) {
            assert!(error.contains("be compared") && error.contains("same_types_as"), "{error}");
            in_need_of_a_declaration.push(line);
        }
    }
    in_need_of_a_declaration.dedup();
    // That release found 15, 17, 38 and 39 opaque. It missed a part of each of the others.
    assert_eq!(in_need_of_a_declaration, [13, 15, 17, 23, 24, 25, 26, 27, 28, 35, 38, 39]);
}

#[test]
fn no_change_passes_in_the_upgrade_that_marks_or_wraps_a_type() {
    for case in corpus() {
        let wrapped = shapes::<Opaque<u8>>();
        for new in case.changed.iter().chain([&wrapped]) {
            for old in case.earlier_shapes() {
                assert!(case.compare(&old, new).iter().all(Result::is_err), "{}", old[0]);
            }
        }
    }
}

#[test]
#[rustfmt::skip]
fn a_type_that_lacked_debug_needs_a_declaration_unless_its_bytes_say_all() {
    #[value] struct Plain { a: u8 }
    #[value] struct Renaming { #[serde(rename = "a")] seat: u8 }
    #[value] struct Skipping { a: u8, #[serde(skip)] fee: u8 }
    #[value] #[serde(rename_all = "lowercase")] enum Spelled { A }
    #[value] enum Coded { #[serde(rename = "a")] Paid }

    let record = r#"[{"observed":[{"records":[{"members":[{"name":"a","node":1}]}]},{}]}]"#;
    let with_source = record.replacen('{', r#"{"definition":[7,true],"#, 1);
    let variant = r#"[{"observed":[{"tags":[{"code":"a"}]}]}]"#;
    compare(b"\x81\xa1a\x01", record, &shape::<Plain>()).unwrap();
    compare(b"\xa1a", variant, &shape::<Spelled>()).unwrap();
    for (result, gap) in [
        (compare(b"\x81\xa1a\x01", record, &shape::<Renaming>()), "how `seat`"),
        (compare(b"\x81\xa1a\x01", record, &shape::<Skipping>()), "a skipped member"),
        (compare(b"\x81\xa1a\x01", &with_source, &shape::<Plain>()), "every part"),
        (compare(b"\xa1a", variant, &shape::<Coded>()), "how `Paid`"),
    ] {
        assert!(result.expect_err(gap).contains(gap), "{gap}");
    }
}

#[test]
#[rustfmt::skip]
fn the_types_of_variants_and_members_keep_their_places() {
    #[value] struct Row { n: u8 }
    #[value] struct Seat { n: u8 }
    #[value] struct Line { n: u8 }
    macro_rules! check {
        ($value:tt, $item:item) => {{
            $item
            let value = rmp_serde::to_vec(&serde_json::json!($value)).unwrap();
            let (old, swapped) = (shape::<T<Row, Seat>>(), shape::<T<Seat, Row>>());
            assert!(compare(&value, &old, &swapped).expect_err(&old).contains("has changed its place"));
            compare(&value, &old, &shape::<T<Line, Seat>>()).unwrap();
            compare(&value, &old, &shape::<T<Line, Row>>()).unwrap();
        }};
    }
    check!({"Ok": {"n": 1}}, type T<A, B> = Result<A, B>;);
    check!({"Err": [{"n": 1}]}, type T<A, B> = Option<Result<Vec<A>, Vec<B>>>;);
    check!({"a": {"n": 1}, "b": {"n": 2}}, #[value] struct T<A, B> { a: A, b: B });
    check!({"t": "A", "n": 1}, #[value] #[serde(tag = "t")] enum T<A, B> { A(A), B(B) });
    check!({"t": "A", "c": {"n": 1}}, #[value] #[serde(tag = "t", content = "c")] enum T<A, B> { A(A), B(B) });
    check!({"n": 1}, #[value] #[serde(untagged)] enum T<A, B> { A(A), B(B) });
}

#[test]
#[rustfmt::skip]
fn a_value_whose_meaning_is_not_declared_needs_a_declaration() {
    #[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
    struct Foreign { a: u8 }
    #[value] struct Flattening { #[serde(flatten)] rest: Opaque<Foreign> }
    #[value] #[serde(into = "u8", from = "u8")] enum Numbered { New, Paid(bool) }
    impl From<Numbered> for u8 {
        fn from(it: Numbered) -> Self { if let Numbered::Paid(flag) = it { 1 + Self::from(flag) } else { 0 } }
    }
    impl From<u8> for Numbered {
        fn from(it: u8) -> Self { if it == 0 { Self::New } else { Self::Paid(it == 2) } }
    }

    fn check(version: fn(&str) -> Application, harmless: &str, unknown: &str) {
        let first = epochwright_engine::Application::version(&version("1")).to_owned();
        Cluster::new(version("1"), harmless).upgrade(version("2"));
        let mut cluster = Cluster::new(version("1"), unknown);
        cluster.refuse(version("2"), "cannot be compared");
        cluster.upgrade(version("2").same_types_as(&first)).upgrade(version("1"));
    }
    check(|it| version!(Purse() { it: Option<Opaque<Foreign>> }).with_version(it), "null", r#"{"a":1}"#);
    check(|it| version!(Purse() { it: Option<Flattening> }).with_version(it), "null", r#"{"a":1}"#);
    check(|it| map_version!(it: u8 => Vec<Opaque<u8>>).with_version(it), "[0,[]]", "[0,[1]]");
    check(|it| ringing!(ring(Vec<Opaque<u8>>), it), "[]", "[1]");
    check(|it| version!(Purse() { it: Option<Numbered> }).with_version(it), "0", "1");

    Cluster::new(version!(Purse() { it: Option<Stage> }), "1")
        .refuse(version!(Purse() { it: Option<Opaque<ShiftedStage>> }), "cannot be compared");
}

/// A known issue: see journal/bugs/K13.md.
#[test]
#[should_panic = "it was accepted"]
#[rustfmt::skip]
fn two_renamings_that_an_earlier_release_did_not_record_cannot_be_removed() {
    // It had `#[serde(rename = "seat")]` on `row`, and the reverse.
    #[value] struct Place { row: u8, seat: u8 }
    let members = r#"[{"name":"seat","node":1},{"name":"row","node":1}]"#;
    let old = format!(r#"[{{"observed":[{{"records":[{{"members":{members}}}]}},{{}}]}}]"#);
    assert!(compare(b"\x82\xa4seat\x01\xa3row\x02", &old, &shape::<Place>()).is_err(), "it was accepted");
}
