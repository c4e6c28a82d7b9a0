//! A stored type may gain members, and any other change must be declared.

use super::*;

const CHANGED: &str = "may only gain members";
const UNSEEN: &str = "cannot be seen in full";

impl Cluster {
    #[track_caller]
    fn needs_declaration(&mut self, next: Application, reason: &str) -> &mut Self {
        let error = self.try_as_it_is(Arc::new(next)).unwrap_err();
        assert!(error.contains(reason) && error.contains("same_types_as"), "{error}");
        self
    }

    #[track_caller]
    fn take(&mut self, next: Application) -> &mut Self {
        self.try_as_it_is(Arc::new(next)).unwrap();
        self
    }
}

/// A version with the conversion `convert`, which is inside a function.
macro_rules! converting {
    (|$old:ident: $from:ty| -> $to:ty $body:block) => {{
        fn convert($old: $from) -> $to $body
        version!(Purse() { #[field(convert = [convert])] it: $to })
    }};
}

/// What the second definitions are refused for, in a field, in a sorted map and in a timer.
macro_rules! refusals {
    ($value:expr, [$($old:item)+] => [$($new:item)+]) => {{
        let clusters = {
            $($old)+
            [
                Cluster::new(version!(Purse() { it: Option<T> }), $value),
                Cluster::new(map_version!(it: u8 => T), &format!("[0,{}]", $value)),
                Cluster::new(ringing!(ring(T), "1"), $value),
            ]
        };
        $($new)+
        let next = [version!(Purse() { it: Option<T> }), map_version!(it: u8 => T), ringing!(ring(T), "2")];
        Vec::from_iter(clusters.into_iter().zip(next).filter_map(|(mut it, next)| it.try_as_it_is(Arc::new(next)).err()))
    }};
}

#[track_caller]
fn all_say(refusals: Vec<String>, reason: &str) {
    assert!(refusals.len() == 3 && refusals.iter().all(|it| it.contains(reason)), "{refusals:#?}");
}

#[test]
#[rustfmt::skip]
fn a_type_may_gain_members() {
    let refusals = refusals!(r#"{"lines":[{"Seat":{"row":1}}],"next":null}"#,
        [#[value] struct T { lines: Vec<Line>, next: Option<Box<T>> }
        #[value] enum Line { Seat { row: u8 } }] =>
        [#[value] struct T { first: Option<Line>, next: Option<Box<T>>, lines: Vec<Line> }
        #[value] enum Line { Fee, Seat { #[serde(default)] zone: String, row: u8 } }]);
    assert_eq!(refusals, [""; 0]);
}

#[test]
#[rustfmt::skip]
fn any_other_change_is_named() {
    all_say(refusals!(r#"{"n":1}"#, [#[value] struct T { n: u8 }] => [#[value] struct T { n: u64 }]),
        "`T.n` was `u8`, and is now `u64`");
    all_say(refusals!(r#""A""#, [#[value] enum T { A, B }] => [#[value] enum T { A }]), "`T::B` is gone");
    all_say(refusals!("1", [#[value] struct Row(u8); type T = Row;] => [#[value] struct Seat(u8); type T = Seat;]),
        "is now `Seat`");
    all_say(refusals!("[1,2]",
        [#[value] struct Row(u8); #[value] struct Seat(u8); type T = (Row, Seat);] =>
        [#[value] struct Row(u8); #[value] struct Seat(u8); type T = (Seat, Row);]), "has changed its place");
    all_say(refusals!(r#"{"row":1}"#, [#[value] struct T { row: u8 }] => [type T = BTreeMap<String, u8>;]), CHANGED);
    all_say(refusals!(r#"{"row":1}"#, [type T = BTreeMap<String, u8>;] => [#[value] struct T { row: u8 }]), CHANGED);
    all_say(refusals!("1", [type T = u8;] => [type T = ShiftedStage;]), CHANGED);
    all_say(refusals!("1", [type T = Stage;] => [type T = u8;]), CHANGED);
    all_say(refusals!(r#""A""#, [type T = String;] => [#[value] enum T { A, #[serde(other)] B }]), CHANGED);
    all_say(refusals!(r#"{"a":1}"#,
        [#[value] struct T { #[serde(flatten)] rest: BTreeMap<String, u8> }] =>
        [#[value] struct T { b: Option<u8>, #[serde(flatten)] rest: BTreeMap<String, u8> }]), "`T.b` is new");
}

#[test]
fn a_declaration_covers_only_its_change_and_lets_the_last_version_return() {
    let (first, wider) = (|| version!(Purse() { it: u8 }), || version!(Purse() { it: u64 }));
    let mut cluster = Cluster::new(first(), "7");
    let advice = cluster.try_as_it_is(Arc::new(wider())).unwrap_err();
    let name = advice.split('"').nth(1).unwrap();
    cluster.needs_declaration(version!(Purse() { it: f64 }).same_types_as(name), CHANGED);
    assert_eq!(cluster.take(wider().same_types_as(name)).take(first()).get(), "7");
}

#[test]
fn a_return_does_not_undo_a_change_that_needed_no_declaration() {
    let mut cluster = Cluster::new(ringing!(ring(u8), "0"), "1");
    let mut input = Input { shards: vec![Vec::new()], ..Input::default() };
    input.stamp.time = 61_000_000;
    cluster.engines.run(&input);
    cluster.save();
    let first = || ringing!(ring(Stage), "1");
    cluster.take(first()).take(ringing!(ring(Count), "2")).set("1");
    cluster.needs_declaration(first(), CHANGED);
}

#[test]
#[rustfmt::skip]
fn nothing_may_change_in_an_untagged_enum() {
    const NO_TAGS: &str = "without tags in a union";
    all_say(refusals!("5",
        [#[value] #[serde(untagged)] enum T { Paid(u8) }] =>
        [#[value] #[serde(untagged)] enum T { Paid(u8), Note(String) }]), NO_TAGS);
    all_say(refusals!(r#"{"n":5}"#,
        [#[value] #[serde(untagged)] enum T { Paid(Fee) } #[value] struct Fee { n: u8 }] =>
        [#[value] #[serde(untagged)] enum T { Paid(Fee) } #[value] struct Fee { n: u8, why: Option<u8> }]), NO_TAGS);
    assert_eq!(refusals!("5",
        [#[value] #[serde(untagged)] enum T { Paid(u8) }] =>
        [#[value] #[serde(untagged)] enum T { Paid(u8) }]), [""; 0]);
}

#[value]
#[serde(untagged)]
enum OldBooking {
    Refund { cents: u32, why: String },
    Charge { cents: u32 },
}

#[value]
enum Booking {
    Refund(u32),
    Charge(u32),
}

fn with_tags(old: Option<OldBooking>) -> Option<Booking> {
    old.map(|it| match it {
        OldBooking::Refund { cents, .. } => Booking::Refund(cents),
        OldBooking::Charge { cents } => Booking::Charge(cents),
    })
}

#[test]
fn an_untagged_enum_gets_tags_through_a_conversion() {
    let mut cluster = {
        #[value]
        #[serde(untagged)]
        enum Booking {
            Refund { cents: u32, why: String },
            Charge { cents: u32 },
        }
        Cluster::new(version!(Purse() { it: Option<Booking> }), r#"{"cents":5}"#)
    };
    let tagged = || version!(Purse() { #[field(convert = [with_tags])] it: Option<Booking> });
    assert_eq!(cluster.take(tagged()).get(), r#"{"Charge":5}"#);
    // The conversion is as it was.
    assert_eq!(cluster.take(tagged()).take(tagged().with_version("2")).get(), r#"{"Charge":5}"#);
}

#[test]
fn an_edit_that_few_values_show_is_refused_while_a_value_needs_the_conversion() {
    let edited = || converting!(|it: u32| -> bool { it > 41 });
    let mut cluster = Cluster::new(version!(Purse() { it: u32 }), "41");
    cluster.take(converting!(|it: u32| -> bool { it > 40 })).needs_declaration(edited(), UNSEEN);
    cluster.set("true");
    assert_eq!(cluster.take(edited()).get(), "true");
}

#[test]
fn an_edit_of_a_sorted_maps_conversion_is_refused_too() {
    macro_rules! converting_with {
        ($method:ident) => {{
            fn convert(it: String) -> String {
                it.$method()
            }
            map_version!(#[field(convert = [convert])] it: u8 => String)
        }};
    }
    Cluster::new(map_version!(it: u8 => String), r#"[0,"Bo"]"#)
        .take(converting_with!(to_lowercase))
        .needs_declaration(converting_with!(to_uppercase), UNSEEN);
}

#[test]
fn a_type_that_decodes_itself_keeps_its_reading() {
    macro_rules! money {
        ($unit:literal) => {
            #[value]
            #[serde(into = "u64", from = "u64")]
            struct T {
                cents: u64,
            }
            impl From<T> for u64 {
                fn from(it: T) -> Self {
                    it.cents / $unit
                }
            }
            impl From<u64> for T {
                fn from(it: u64) -> Self {
                    Self { cents: it * $unit }
                }
            }
        };
    }
    all_say(refusals!("5", [money!(100);] => [money!(10);]), "same_types_as");
}

/// As if the code that reads the stored value had been another.
fn with_other_code(cluster: &mut Cluster) -> &mut Cluster {
    let history = serde_json::to_string(&cluster.history).unwrap();
    cluster.history =
        serde_json::from_str(&history.replace(r#"code\":\""#, r#"code\":\"0"#)).unwrap();
    cluster
}

#[test]
fn an_edit_of_a_conversion_or_a_from_must_be_declared() {
    let converted = || version!(Purse() { #[field(convert = [to_cents])] it: u64 });
    let mut cluster = Cluster::new(version!(Purse() { it: u64 }), "5");
    with_other_code(cluster.take(converted()).take(converted().with_version("2")))
        .needs_declaration(converted().with_version("3"), "`purse.it's conversion` has other code");
    assert_eq!(cluster.upgrade(converted().with_version("3")).get(), "500");

    let mut cluster = Cluster::new(ringing!(ring(Stage), "1"), "1");
    with_other_code(cluster.take(ringing!(ring(Stage), "2")))
        .needs_declaration(ringing!(ring(Stage), "3"), "`Stage` has other code");
}

#[test]
fn the_type_that_a_conversion_makes_follows_the_rule_too() {
    macro_rules! making {
        ($enum:ty) => {
            converting!(|it: u8| -> Vec<$enum> { vec![it.into()] })
        };
    }
    let mut cluster = Cluster::new(version!(Purse() { it: u8 }), "1");
    let stage = making!(Stage);
    let last = epochwright_engine::Application::version(&stage).to_owned();
    cluster.take(stage);
    let shifted = making!(ShiftedStage).same_types_as(&last);
    cluster.needs_declaration(shifted, "`Stage::Paid` was 1, and is now 2");
}

#[test]
fn what_the_last_release_checked_by_samples_needs_one_declaration() {
    let old = r#"[{"is_declared":true,"converted":{"0a0b0c0d":100}}]"#;
    let converted = || version!(Purse() { #[field(convert = [to_cents])] it: u64 });
    let mut cluster = Cluster::new(version!(Purse() { it: u64 }), "5");
    cluster.take(converted()).history =
        SchemaHistory::default().with(&WithShape(converted(), old.into()));
    cluster.needs_declaration(converted().with_version("2"), "the last release");
    cluster.upgrade(converted().with_version("2")).take(converted().with_version("3"));
    assert_eq!(cluster.get(), "500");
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
fn no_conversion_runs_on_a_value_that_was_never_stored() {
    let mut cluster = Cluster::new(version!(Purse() { it: u32 }), "0");
    cluster.take(converting!(|it: u32| -> u64 { if it == 0 { 9 } else { std::process::abort() } }));
    assert_eq!(cluster.get(), "9");
}
