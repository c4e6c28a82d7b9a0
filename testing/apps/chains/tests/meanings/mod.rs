//! Upgrades that keep every stored byte readable, and change what it means.

use super::*;

const CHANGES: &str = "would change its meaning";

impl Cluster {
    /// Follows the advice of the refusal.
    fn change_on_purpose(&mut self, next: impl Fn() -> Application) -> &mut Self {
        let advice = self.try_upgrade(next()).unwrap_err();
        let declaration = advice.split('"').find(|it| it.starts_with("meaning-")).expect(&advice);
        self.upgrade(next().same_types_as(declaration))
    }
}

/// A version with the conversion `convert`, in a plain field or in a sorted map.
macro_rules! converting {
    (map |$old:ident: $from:ty| -> $to:ty $body:block) => {{
        fn convert($old: $from) -> $to $body
        map_version!(#[field(convert = [convert])] it: u8 => $to)
    }};
    (|$old:ident: $from:ty| -> $to:ty $body:block) => {{
        fn convert($old: $from) -> $to $body
        version!(Purse() { #[field(convert = [convert])] it: $to })
    }};
}

#[test]
fn an_enum_keeps_its_numbers_while_it_is_an_integer() {
    let mut cluster = Cluster::new(version!(Purse() { it: Vec<Stage> }), "[1]");
    cluster
        .upgrade(version!(Purse() { it: Vec<u8> }))
        .upgrade(version!(Purse() { it: Vec<Count> }));
    cluster.refuse(version!(Purse() { it: Vec<ShiftedStage> }), "would be read as `Held`");
    cluster.upgrade(version!(Purse() { it: Vec<LongerStage> }));

    let mut cluster = Cluster::new(ringing!(ring(Stage), "1"), "1");
    cluster.upgrade(ringing!(ring(u8), "2")).refuse(ringing!(ring(ShiftedStage), "3"), CHANGES);
    cluster.upgrade(ringing!(ring(LongerStage), "4"));
}

#[test]
#[rustfmt::skip]
fn parts_keep_their_places_while_they_have_no_names() {
    #[value] struct Row(u8);
    #[value] struct Seat(u8);
    let mut cluster = Cluster::new(version!(Purse() { it: Option<(Row, Seat)> }), "[1,2]");
    cluster.upgrade(version!(Purse() { it: Option<(u8, u8)> }));
    cluster.refuse(version!(Purse() { it: Option<(Seat, Row)> }), CHANGES);
    cluster.upgrade(version!(Purse() { it: Option<(Row, Seat)> }));

    #[value] struct Place { row: u8, seat: u8 }
    #[value] struct Swapped { #[serde(rename = "seat")] row: u8, #[serde(rename = "row")] seat: u8 }
    let mut cluster = Cluster::new(version!(Purse() { it: Option<Place> }), r#"{"row":1,"seat":2}"#);
    cluster.upgrade(version!(Purse() { it: BTreeMap<String, u8> }));
    cluster.refuse(version!(Purse() { it: Option<Swapped> }), CHANGES);
}

#[test]
fn new_names_in_the_code_hide_no_exchange() {
    assert!(!may_redefine!(r#"{"row":1,"seat":2}"#,
        struct T { row: u8, seat: u8 } =>
        struct T { #[serde(rename = "seat")] line: u8, #[serde(rename = "row")] chair: u8 }));
    assert!(!may_redefine!(r#""Paid""#,
        enum T { Paid, Void } =>
        enum T { #[serde(rename = "Void")] Settled, #[serde(rename = "Paid")] Cancelled }));
    assert!(may_redefine!(r#"{"row":1,"seat":2}"#,
        struct T { row: u8, seat: u8 } =>
        struct T { #[serde(rename = "row")] line: u8, #[serde(rename = "seat")] chair: u8 }));
}

#[test]
fn an_edited_conversion_is_refused_while_a_value_needs_it() {
    let mended = || converting!(|it: u32| -> u64 { u64::from(it) * 1000 });
    let converted = || {
        let mut cluster = Cluster::new(version!(Purse() { it: u32 }), "5");
        cluster.upgrade(converting!(|it: u32| -> u64 { u64::from(it) * 100 }));
        cluster
    };
    assert_eq!(converted().change_on_purpose(mended).get(), "5000");

    let mut cluster = converted();
    cluster.upgrade(converting!(|it: u64| -> Option<f64> { Some(100.0 * it as f64) }));
    cluster.upgrade(converting!(|it: u64| -> u64 { it * 10 * 10 })).set("7");
    assert_eq!(cluster.upgrade(mended()).get(), "7");

    let mut cluster = Cluster::new(map_version!(it: u8 => String), r#"[0,"Bo"]"#);
    cluster.upgrade(converting!(map |it: String| -> String { it.to_lowercase() }));
    cluster.refuse(converting!(map |it: String| -> String { it.to_uppercase() }), CHANGES);
}

#[test]
#[rustfmt::skip]
fn the_result_of_a_conversion_may_grow_but_not_exchange_its_parts() {
    #[value] #[derive(Default)] struct Old { at: (u8, u8), kind: Option<Kind> }
    #[value] #[serde(tag = "t")] enum Kind { Seated { zone: String }, Standing }
    #[value] #[derive(Default)] struct Place { row: u8, seat: u8 }
    #[value] #[derive(Default)] struct Wider { row: u8, seat: u8, #[serde(default)] floor: u8 }
    let mut cluster = Cluster::new(version!(Purse() { it: Old }), r#"{"at":[1,2]}"#);
    cluster.upgrade(converting!(|it: Old| -> Place { Place { row: it.at.0, seat: it.at.1 } }));
    cluster.refuse(converting!(|it: Old| -> Place { Place { row: it.at.1, seat: it.at.0 } }), CHANGES);
    cluster.upgrade(converting!(|it: Old| -> Wider { Wider { row: it.at.0, seat: it.at.1, floor: 0 } }));
}

#[test]
fn an_enum_that_a_conversion_makes_by_number_keeps_its_variants() {
    macro_rules! making {
        ($enum:ty) => {
            converting!(|it: u8| -> Vec<$enum> { vec![(it % 2).into()] })
        };
    }
    let mut cluster = Cluster::new(version!(Purse() { it: u8 }), "1");
    cluster.upgrade(making!(Stage)).refuse(making!(ShiftedStage), "would be read as `Held`");
    cluster.upgrade(making!(LongerStage)).change_on_purpose(|| making!(ShiftedStage));
}

#[test]
fn a_conversion_keeps_its_keys_nulls_lengths_and_kinds() {
    use serde_json::{Value, json};
    let mut cluster = Cluster::new(version!(Purse() { it: u32 }), "5");
    cluster.upgrade(converting!(|it: u32| -> Value { json!({"USD": [it, null]}) }));
    cluster.refuse(converting!(|it: u32| -> Value { json!({"JPY": [it, null]}) }), CHANGES);
    cluster.refuse(converting!(|it: u32| -> Value { json!({"USD": [it, 7]}) }), CHANGES);
    cluster.refuse(converting!(|it: u32| -> Value { json!({"USD": [it, null, 7]}) }), CHANGES);
    cluster.refuse(
        converting!(|it: u32| -> Value { json!({"USD": [it.to_string(), null]}) }),
        CHANGES,
    );
}

#[test]
fn a_conversion_may_panic_or_hang_on_a_value_that_was_never_stored() {
    let mut cluster = Cluster::new(version!(Purse() { it: u32 }), "0");
    cluster.upgrade(converting!(|it: u32| -> u64 {
        if it > 3 {
            std::thread::park();
        }
        [9][it as usize]
    }));
    assert_eq!(cluster.get(), "9");
}

#[test]
fn a_type_that_decodes_itself_keeps_its_reading() {
    macro_rules! money {
        ($name:ident { $member:ident }, $unit:literal) => {
            #[value]
            #[serde(into = "u64", from = "u64")]
            struct $name {
                $member: u64,
            }
            impl From<$name> for u64 {
                fn from(it: $name) -> Self {
                    it.$member / $unit
                }
            }
            impl From<u64> for $name {
                fn from(it: u64) -> Self {
                    Self { $member: it * $unit }
                }
            }
        };
    }
    money!(Dollars { cents }, 100);
    money!(Renamed { pennies }, 100);
    money!(Dimes { cents }, 10);
    assert!(!is_accepted!(5, Dollars => Dimes));
    assert!(is_accepted!(5, Dollars => Renamed));
    assert!(is_accepted!("null", Option<Dollars> => Option<Dimes>));
    Cluster::new(ringing!(ring(Dollars), "1"), "5").refuse(ringing!(ring(Dimes), "2"), CHANGES);
    Cluster::new(version!(Purse() { it: Option<Dollars> }), "5")
        .upgrade(version!(Purse() { it: u64 }))
        .refuse(version!(Purse() { it: Option<Dimes> }), CHANGES);
}

/// A known issue: see journal/bugs/K12.md.
#[test]
#[should_panic = "it was accepted"]
fn an_edit_that_no_sample_shows_is_refused_too() {
    let mut cluster = Cluster::new(version!(Purse() { it: u32 }), "41");
    cluster.upgrade(converting!(|it: u32| -> bool { it > 40 }));
    let edited = converting!(|it: u32| -> bool { it > 41 });
    assert!(cluster.try_upgrade(edited).is_err(), "it was accepted");
}
