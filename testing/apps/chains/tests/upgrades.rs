//! Chains of versions on one state, as workers take it over.

#![allow(unreachable_pub)]

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochwright::{Application, SortedMap, application, entity, functions, value};
use epochwright_engine::{
    Action, Answer, Batch, BatchWriter, Call, Engine, GatewayId, Input, Leftovers, Lockstep,
    Partition, Placement, Reply, Request, SchemaCheck, SchemaHistory, Secret, Unmonitored,
};

struct Cluster {
    engines: Lockstep,
    history: SchemaHistory,
    entity: String,
    /// What a snapshot would hold.
    stored: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl Cluster {
    /// Starts with one value stored.
    fn new(first: Application, value: &str) -> Self {
        let engines = Lockstep {
            engines: Vec::new(),
            epoch: 0,
            sent_bytes: 0,
            skips_openings: false,
            wants_opening: true,
            before_step: || {},
            disk: None,
        };
        let mut cluster = Self {
            engines,
            history: SchemaHistory::default(),
            entity: String::new(),
            stored: BTreeMap::new(),
        };
        cluster.upgrade(first).set(value);
        cluster
    }

    /// Declares each change, and vouches for all code. So it shows what is refused even then.
    fn try_upgrade(&mut self, next: Application) -> Result<(), String> {
        let next = Arc::new(next);
        let Err(refusal) = self.try_as_it_is(next.clone()) else { return Ok(()) };
        let reasons = ["may only gain members", "cannot be seen in full", "the last release"];
        let name =
            refusal.rsplit('"').nth(1).filter(|_| reasons.iter().any(|it| refusal.contains(it)));
        let next = Arc::into_inner(next).unwrap();
        let is_new = |it: &&str| {
            !epochwright_engine::Application::same_types_as(&next).contains(&(*it).into())
        };
        match name.filter(is_new) {
            Some(name) => self.try_upgrade(next.same_types_as(name)),
            None => Err(refusal),
        }
    }

    fn try_as_it_is(&mut self, next: Arc<Application>) -> Result<(), String> {
        let next = epochwright_engine::actions::install(next);
        // As workers do, it reads the state through only for another version.
        let is_other = |engine: &Engine| engine.application().version() != next.version();
        if self.engines.engines.iter().any(is_other) {
            let check = SchemaCheck::new(next.clone(), &self.history);
            let checked = self.stored.iter().try_for_each(|(key, value)| check.check(key, value));
            checked.map_err(|error| error.to_string())?;
        }
        let mut engines = Lockstep::new(&next, &Placement::even(8, 1), || Box::new(Unmonitored));
        for partition in self.engines.engines.iter_mut().flat_map(|engine| engine.leave()) {
            engines.engines[0].install(partition);
        }
        engines.epoch = self.engines.epoch;
        let entity = next.functions()[0].entity.clone();
        (self.engines, self.history, self.entity) = (engines, self.history.with(&*next), entity);
        Ok(())
    }

    #[track_caller]
    fn upgrade(&mut self, next: Application) -> &mut Self {
        self.try_upgrade(next).unwrap();
        self
    }

    #[track_caller]
    fn refuse(&mut self, next: Application, reason: &str) {
        let error = self.try_upgrade(next).unwrap_err();
        assert!(error.contains(reason), "{error}");
    }

    fn call(&mut self, function: &str, arguments: &str) -> String {
        self.call_at((&self.entity.clone(), "ada"), function, arguments)
    }

    fn call_at(&mut self, (entity, key): (&str, &str), function: &str, arguments: &str) -> String {
        let (mut batch, arguments) = (BatchWriter::new(GatewayId(0)), arguments.as_bytes());
        let action = Action::Run(Call { entity, key, function, arguments });
        batch.push(&Request { ticket: 0, id: &self.engines.epoch.to_string(), action });
        let shards = vec![vec![Batch::verify(batch.finish().into()).unwrap()]];
        let reports = self.engines.run(&Input { shards, ..Input::default() });
        self.save();
        match Reply::read_all(&reports[0].replies[0].1).next().unwrap().unwrap().answer {
            Answer::Committed { result, .. } => String::from_utf8(result.into()).unwrap(),
            other => panic!("{other:?}"),
        }
    }

    fn set(&mut self, value: &str) {
        self.call("set", &format!(r#"{{"value":{value}}}"#));
    }

    fn get(&mut self) -> String {
        self.call("get", "{}")
    }
}

/// An application whose one type, with the given options, can `get` and `set` its one field.
macro_rules! version {
    ($entity:ident($($options:tt)*) { $(#[$attribute:meta])* $field:ident: $type:ty }) => {{
        #[entity($($options)*)]
        struct $entity {
            $(#[$attribute])*
            $field: $type,
        }

        #[functions]
        impl $entity {
            pub fn get(&self) -> $type {
                self.$field.to_owned()
            }

            pub fn set(&mut self, value: $type) {
                self.$field = value;
            }
        }

        application!($entity)
    }};
}

fn first() -> Application {
    version!(Purse() { funds: u64 })
}

#[test]
fn a_renamed_field_keeps_its_data_through_a_chain_and_back() {
    let mut cluster = Cluster::new(first(), "7");
    let lost = "`purse/ada`: the data of the field `funds` would be lost";
    cluster.refuse(version!(Purse() { balance: u64 }), lost);
    cluster.refuse(version!(Purse() { #[field(stored_as = "fund")] balance: u64 }), lost);
    cluster.upgrade(version!(Purse() { #[field(stored_as = "funds")] balance: u64 }));
    assert_eq!(cluster.get(), "7");

    let advice =
        r#"`balance` would be lost. If it was renamed, give the new field `stored_as = "funds"`"#;
    cluster.refuse(version!(Purse() { #[field(stored_as = "balance")] cash: u64 }), advice);
    cluster.refuse(version!(Purse() { funds: u32 }), "the data of the earlier field `balance`");
    cluster.upgrade(version!(Purse() { #[field(stored_as = "funds")] cash: u64 })).set("8");
    assert_eq!(cluster.upgrade(first()).get(), "8");
}

#[test]
fn a_type_that_has_data_keeps_its_placement() {
    let by_dash = || version!(Purse(place_by_prefix = "-") { funds: u64 });
    let mut cluster = Cluster::new(first(), "7");
    cluster.refuse(by_dash(), "`purse/ada`: it was stored with no `place_by_prefix`");
    // A type that starts anew may be placed in any way, and going back finds the old data.
    assert_eq!(cluster.upgrade(by_dash().dropped(["purse"])).get(), "0");
    let back = version!(Purse(stored_as = "purse", place_by_prefix = "-") { funds: u64 });
    cluster.refuse(back, "no `place_by_prefix`");
    assert_eq!(cluster.upgrade(first()).get(), "7");

    let (mut cluster, was) = (Cluster::new(by_dash(), "7"), r#"with `place_by_prefix = "-"`"#);
    cluster.refuse(first(), was);
    cluster.refuse(version!(Purse(place_by_prefix = ":") { funds: u64 }), was);
    cluster.refuse(version!(Wallet(stored_as = "purse") { funds: u64 }), was);
    let renamed = version!(Wallet(stored_as = "purse", place_by_prefix = "-") { funds: u64 });
    assert_eq!(cluster.upgrade(renamed).get(), "7");
}

#[test]
fn a_type_keeps_its_placement_until_its_events_are_published() {
    macro_rules! bell {
        ($($options:tt)*) => {{
            #[entity($($options)*)]
            struct Bell {}

            #[functions]
            impl Bell {
                pub fn set(&mut self, value: u64) {
                    self.emit("rings", &value);
                }
            }

            application!(Bell)
        }};
    }
    let mut cluster = Cluster::new(bell!(), "7");
    for next in [|| bell!(place_by_prefix = "-"), || bell!(place_by_prefix = ":"), || bell!()] {
        cluster.refuse(next(), "`bell/ada`: one of its events may not be published");
        let epoch = cluster.engines.epoch;
        cluster.engines.engines[0].remove_published(epoch + 1, &BTreeMap::new());
        cluster.engines.run(&Input { shards: vec![Vec::new()], ..Input::default() });
        cluster.save();
        cluster.upgrade(next()).set("8");
    }
    cluster.upgrade(bell!().with_version("only the code differs"));
}

#[test]
fn a_renamed_type_keeps_its_data_and_its_fields_are_checked() {
    let mut cluster = Cluster::new(first(), "7");
    cluster.refuse(version!(Wallet() { funds: u64 }), "the data of the type `purse` would be lost");
    cluster.refuse(version!(Wallet(stored_as = "purse") { cash: u64 }), "the field `funds`");
    cluster.refuse(version!(Wallet(stored_as = "purse") { funds: String }), "does not fit");
    assert_eq!(cluster.upgrade(version!(Wallet(stored_as = "purse") { funds: u64 })).get(), "7");
    cluster.set("8");
    assert_eq!(cluster.upgrade(first()).get(), "8");
}

#[test]
fn a_dropped_field_comes_back_only_when_it_is_asked_for() {
    let mut cluster = Cluster::new(first(), "7");
    cluster.upgrade(version!(Purse(dropped = ["funds"]) { unused: u64 }));
    // The drop is remembered, and a field that was never written needs none.
    cluster.upgrade(version!(Purse() { spare: u64 }));
    cluster.refuse(version!(Purse() { funds: u32 }), "the data of the dropped field `funds`");
    assert_eq!(cluster.upgrade(first()).get(), "7");

    assert_eq!(cluster.upgrade(version!(Purse(dropped = ["funds"]) { funds: u32 })).get(), "0");
    cluster.set("1");
    cluster.refuse(first(), r#"add "funds'" to the dropped fields"#);
    cluster.refuse(version!(Purse(dropped = ["funds"]) { spare: u64 }), "`funds` would be lost");
    cluster.upgrade(version!(Purse(dropped = ["funds", "funds'"]) { funds: u32 }));
    assert_eq!(cluster.get(), "0");
    cluster.upgrade(version!(Purse() { #[field(stored_as = "funds")] funds: u32 }));
    assert_eq!(cluster.get(), "7");
}

#[test]
fn a_dropped_type_comes_back_only_when_it_is_asked_for() {
    let mut cluster = Cluster::new(first(), "7");
    cluster.upgrade(version!(Wallet() { funds: u64 }).dropped(["purse"]));
    cluster.upgrade(version!(Wallet() { cash: u64 }));
    cluster.refuse(version!(Purse() { funds: u32 }), "the data of the dropped type `purse`");
    assert_eq!(cluster.upgrade(version!(Purse() { funds: u32 }).dropped(["purse"])).get(), "0");
    assert_eq!(cluster.upgrade(first()).get(), "7");
}

fn to_cents(dollars: u64) -> u64 {
    dollars.checked_mul(100).unwrap()
}

fn to_text(cents: u64) -> String {
    format!("{cents}c")
}

#[test]
fn each_conversion_is_applied_once_and_cannot_be_forgotten() {
    let second = || version!(Purse() { #[field(convert = [to_cents])] funds: u64 });
    let third = || version!(Purse() { #[field(convert = [to_cents, to_text])] funds: String });
    let keep = "Keep `convert = [to_cents]`";
    let mut cluster = Cluster::new(first(), "7");
    assert_eq!(cluster.upgrade(second()).get(), "700");
    cluster.refuse(version!(Purse() { funds: u32 }), keep);
    cluster.refuse(version!(Purse() { #[field(convert = [to_text])] funds: String }), keep);
    assert_eq!(cluster.upgrade(third()).get(), r#""700c""#);
    // Nothing has been stored in a newer type yet.
    assert_eq!(cluster.upgrade(first()).get(), "7");

    cluster.upgrade(second()).set("0");
    assert_eq!(cluster.get(), "0");
    cluster.refuse(first(), keep);
    assert_eq!(cluster.upgrade(third()).get(), r#""0c""#);
    cluster.upgrade(version!(Purse(dropped = ["funds"]) { spare: u64 }));

    Cluster::new(first(), &u64::MAX.to_string()).refuse(second(), "its conversion panicked");
}

#[test]
fn a_large_value_is_converted_too() {
    fn length(text: String) -> usize {
        text.len()
    }
    let long = format!("{:?}", "x".repeat(1000));
    let mut cluster = Cluster::new(version!(Purse() { note: String }), &long);
    cluster.upgrade(version!(Purse() { #[field(convert = [length])] note: usize }));
    assert_eq!([cluster.get(), cluster.get()], ["1000", "1000"]);
}

#[test]
fn a_part_of_a_value_is_not_lost_either() {
    #[value]
    struct Old {
        town: Option<String>,
    }
    #[value]
    struct Renamed {
        city: Option<String>,
    }
    #[value]
    struct Declared {
        #[serde(alias = "town")]
        city: Option<String>,
    }
    let mut cluster = Cluster::new(version!(Purse() { home: Option<Old> }), r#"{"town":"Ely"}"#);
    cluster.refuse(version!(Purse() { home: Option<Renamed> }), "its part `town` would be lost");
    cluster.upgrade(version!(Purse() { home: Option<Declared> }));
    assert_eq!(cluster.get(), r#"{"city":"Ely"}"#);
}

#[test]
fn a_part_of_a_tagged_enum_is_not_lost_either() {
    #[value]
    #[serde(tag = "kind")]
    enum Old {
        Card { last_digits: Option<String> },
    }
    #[value]
    #[serde(tag = "kind")]
    enum New {
        Card { last_four: Option<String> },
    }
    let stored = r#"{"kind":"Card","last_digits":"4242"}"#;
    let mut cluster = Cluster::new(version!(Purse() { method: Option<Old> }), stored);
    let upgraded = cluster.try_upgrade(version!(Purse() { method: Option<New> }));
    assert!(upgraded.is_err(), "{stored} was stored, and {} is read", cluster.get());
}

#[test]
fn a_part_of_a_flattened_value_is_not_lost_either() {
    #[value]
    struct Street {
        street: String,
    }
    #[value]
    struct Old {
        #[serde(flatten)]
        street: Street,
        town: String,
    }
    #[value]
    struct New {
        #[serde(flatten)]
        street: Street,
    }
    let stored = r#"{"street":"Mill Lane","town":"Ely"}"#;
    let mut cluster = Cluster::new(version!(Purse() { home: Option<Old> }), stored);
    let upgraded = cluster.try_upgrade(version!(Purse() { home: Option<New> }));
    assert!(upgraded.is_err(), "{stored} was stored, and {} is read", cluster.get());
}

#[test]
fn assigning_a_default_stores_it() {
    #[value]
    struct Limit(u64);

    impl Default for Limit {
        fn default() -> Self {
            Self(5000)
        }
    }
    let mut cluster = Cluster::new(first(), "0");
    assert_eq!(cluster.upgrade(version!(Purse() { funds: Limit })).get(), "0");
}

#[test]
fn changed_fields_are_checked_although_the_version_was_set_to_the_same() {
    let mut cluster = Cluster::new(first().with_version("1"), "7");
    cluster.refuse(version!(Purse() { balance: u64 }).with_version("1"), "would be lost");
    cluster.refuse(version!(Purse() { funds: String }).with_version("1"), "does not fit");
}

/// The entity's own code is the same, as when the value comes from another crate.
#[test]
fn a_change_inside_the_type_of_a_field_is_checked() {
    macro_rules! with_part {
        ($(#[$doc:meta])* $part:ident) => {{
            #[value]
            struct Home {
                $(#[$doc])*
                $part: Option<String>,
            }
            version!(Purse() { home: Option<Home> }).with_version("1")
        }};
    }
    let mut cluster = Cluster::new(with_part!(town), r#"{"town":"Ely"}"#);
    cluster.refuse(with_part!(city), "its part `town` would be lost");
}

#[test]
fn a_list_with_repeats_becomes_a_set_only_by_a_conversion() {
    fn to_set(list: Vec<u64>) -> BTreeSet<u64> {
        list.into_iter().collect()
    }
    let list = || version!(Purse() { coins: Vec<u64> });
    let set = || version!(Purse() { coins: BTreeSet<u64> });
    let mut cluster = Cluster::new(list(), "[5,1,5]");
    cluster.refuse(set(), "repeated items would be lost");
    cluster.upgrade(version!(Purse() { #[field(convert = [to_set])] coins: BTreeSet<u64> }));
    assert_eq!(cluster.get(), "[1,5]");
    assert_eq!(Cluster::new(list(), "[5,1]").upgrade(set()).get(), "[1,5]");
}

#[test]
fn repeats_are_found_at_any_depth_and_behind_other_changes() {
    #[value]
    struct Old {
        coins: Vec<u64>,
    }
    #[value]
    struct Grown {
        coins: BTreeSet<u64>,
        #[serde(default)]
        spare: [u64; 4],
    }
    #[value]
    struct Renamed {
        #[serde(alias = "coins")]
        cash: BTreeSet<u64>,
    }
    let old = || version!(Purse() { bags: BTreeMap<u8, Vec<Old>> });
    let grown = || version!(Purse() { bags: BTreeMap<u8, Vec<Grown>> });
    let renamed = || version!(Purse() { bags: BTreeMap<u8, Vec<Renamed>> });
    let mut cluster = Cluster::new(old(), r#"{"1":[{"coins":[1,2,3]},{"coins":[4,4]}]}"#);
    cluster.refuse(grown(), "repeated items would be lost");
    cluster.refuse(renamed(), "repeated items would be lost");
    cluster.set(r#"{"1":[{"coins":[2,1]}]}"#);
    cluster.upgrade(grown()).upgrade(renamed());
}

/// An application whose one field is a sorted map. `set` takes one entry, and `get` returns all.
macro_rules! map_version {
    ($(#[$attribute:meta])* $field:ident: $key:ty => $value:ty) => {{
        #[entity]
        struct Purse {
            $(#[$attribute])*
            $field: SortedMap<$key, $value>,
        }

        #[functions]
        impl Purse {
            pub fn get(&self) -> Vec<($key, $value)> {
                self.$field.all().ascending(10)
            }

            pub fn set(&mut self, value: ($key, $value)) {
                self.$field.insert(value.0, value.1);
            }
        }

        application!(Purse)
    }};
}

#[test]
fn a_sorted_map_keeps_its_entries_through_a_renaming_and_wider_types() {
    let mut cluster = Cluster::new(map_version!(funds: u16 => u8), "[300, 7]");
    cluster.refuse(map_version!(coins: u16 => u8), "the data of the field `funds` would be lost");
    cluster.refuse(map_version!(funds: u8 => u8), "a key of its sorted map `funds` does not fit");
    cluster.refuse(map_version!(funds: (u16, u16) => u8), "a key of its sorted map");
    cluster.refuse(map_version!(funds: u16 => String), "its field `funds` does not fit");
    cluster.upgrade(map_version!(#[field(stored_as = "funds")] coins: i64 => i64)).set("[-1, -1]");
    assert_eq!(cluster.get(), "[[-1,-1],[300,7]]");
}

#[test]
fn a_field_cannot_turn_into_a_sorted_map_or_back() {
    let reason = "`funds` is a sorted map in only one of the two versions";
    Cluster::new(first(), "7").refuse(map_version!(funds: u64 => u64), reason);
    Cluster::new(map_version!(funds: u64 => u64), "[1, 7]").refuse(first(), reason);
}

#[test]
fn each_entry_of_a_sorted_map_is_converted_from_the_version_that_wrote_it() {
    fn doubled(number: u64) -> u64 {
        2 * number
    }
    fn spelled(number: u64) -> String {
        number.to_string()
    }
    let plain = || map_version!(funds: u8 => u64);
    let once = || map_version!(#[field(convert = [doubled])] funds: u8 => u64);
    let twice = map_version!(#[field(convert = [doubled, spelled])] funds: u8 => String);
    let mut cluster = Cluster::new(plain(), "[1, 5]");
    assert_eq!(cluster.upgrade(once()).get(), "[[1,10]]");
    assert_eq!(cluster.upgrade(plain()).get(), "[[1,5]]");
    cluster.upgrade(once()).set("[2, 5]");
    cluster.refuse(plain(), "a later version has converted it");
    cluster.upgrade(twice).set(r#"[3, "5"]"#);
    assert_eq!(cluster.get(), r#"[[1,"10"],[2,"5"],[3,"5"]]"#);
}

#[test]
fn an_entry_is_not_read_as_if_it_had_been_through_another_conversion() {
    fn to_mills(dollars: u64) -> u64 {
        dollars * 1000
    }
    let plain = || map_version!(funds: u8 => u64);
    let cents = || map_version!(#[field(convert = [to_cents])] funds: u8 => u64);
    let mills = || map_version!(#[field(convert = [to_mills])] funds: u8 => u64);
    let mut cluster = Cluster::new(plain(), "[1, 5]");
    cluster.upgrade(cents()).upgrade(plain()).upgrade(mills());
    assert_eq!(cluster.upgrade(cents()).get(), "[[1,500]]");
    cluster.upgrade(mills()).set("[2, 7000]");
    cluster.refuse(cents(), "Keep `convert = [to_mills]`");
}

/// An application whose first type has no fields. Its `set` schedules a call to the second.
macro_rules! timer_version {
    ($owner:ident($($options:tt)*) calls $target:ident) => {{
        #[entity($($options)*)]
        struct $owner;

        #[functions]
        impl $owner {
            pub fn set(&self, value: u64) {
                self.at(value).named("renew").entity::<$target>("bo").charge();
            }
        }

        #[entity]
        struct $target {
            charges: u64,
        }

        #[functions]
        impl $target {
            pub fn charge(&mut self) {
                self.charges += 1;
            }
        }

        application!($owner, $target)
    }};
}

#[test]
fn a_timer_is_data_of_its_type_and_needs_the_type_that_it_calls() {
    let mut cluster = Cluster::new(timer_version!(Trial() calls Wallet), "9000000");
    cluster.refuse(timer_version!(Plan() calls Wallet), "the type `trial` would be lost");
    cluster.refuse(timer_version!(Trial() calls Purse), "the type `wallet` would be lost");
    cluster.upgrade(timer_version!(Plan(stored_as = "trial") calls Wallet));
}

#[test]
fn the_timers_of_a_dropped_type_call_nothing() {
    let is_charged_by = |next: Application| {
        let mut cluster = Cluster::new(timer_version!(Trial() calls Wallet), "9000000");
        let Cluster { engines, .. } = cluster.upgrade(next);
        let mut input = Input { shards: vec![Vec::new()], ..Input::default() };
        input.stamp.time = 10_000_000;
        (0..3).for_each(|_| drop(engines.run(&input)));
        let changes = engines.engines[0].checkpoint(engines.epoch);
        changes.into_iter().any(|(_, it)| it.to_vec().iter().any(|(key, _)| key.ends_with(b"bo")))
    };
    assert!(is_charged_by(timer_version!(Trial() calls Wallet)));
    assert!(!is_charged_by(timer_version!(Trial() calls Wallet).dropped(["trial"])));
    assert!(!is_charged_by(timer_version!(Trial() calls Purse).dropped(["wallet"])));
}

#[test]
fn assigning_a_converted_field_removes_its_earlier_value() {
    fn to_lines(text: String) -> Vec<String> {
        text.lines().map(Into::into).collect()
    }
    for secret in ["secret".into(), "secret".repeat(100)] {
        let mut cluster = Cluster::new(version!(Purse() { home: String }), &format!("{secret:?}"));
        let has_secret = |cluster: &Cluster| {
            let mut fields =
                cluster.stored.iter().filter(|it| SchemaCheck::KINDS.contains(&it.0[0]));
            fields.any(|(_, value)| value.windows(6).any(|bytes| bytes == b"secret"))
        };
        cluster.upgrade(version!(Purse() { #[field(convert = [to_lines])] home: Vec<String> }));
        assert!(has_secret(&cluster));
        cluster.set("[]");
        assert!(!has_secret(&cluster));
        assert_eq!(cluster.get(), "[]");
    }
}

/// Whether the first type's value, in a field and in a sorted map, is taken over by the second.
macro_rules! is_accepted {
    ($value:expr, $old:ty => $new:ty) => {{
        let mut cluster = Cluster::new(version!(Purse() { it: Vec<$old> }), &format!("[{}]", $value));
        let is_accepted = cluster.try_upgrade(version!(Purse() { it: Vec<$new> })).is_ok();
        let mut cluster = Cluster::new(map_version!(it: u8 => $old), &format!("[0,{}]", $value));
        assert_eq!(cluster.try_upgrade(map_version!(it: u8 => $new)).is_ok(), is_accepted);
        is_accepted
    }};
}

#[test]
fn a_number_changes_its_type_only_if_it_stays_exact() {
    assert!(is_accepted!(1u64 << 53, u64 => f64));
    assert!(!is_accepted!((1u64 << 53) + 1, u64 => f64));
    assert!(!is_accepted!(u64::MAX, u64 => f64));
    assert!(is_accepted!(0.5, f64 => f32));
    assert!(!is_accepted!(0.1, f64 => f32));
    assert!(is_accepted!(0.1, f32 => f64));
    assert!(is_accepted!(-5, i8 => i128));
    assert!(is_accepted!(5, i128 => u128));
    assert!(!is_accepted!(-5, i128 => u128));
}

#[test]
fn an_alias_keeps_a_value_and_a_coincidence_or_a_catch_all_does_not() {
    #[value]
    enum Old {
        Paid,
    }
    #[value]
    enum Aliased {
        #[serde(alias = "Paid")]
        Settled,
    }
    #[value]
    enum CatchAll {
        #[serde(other)]
        Unknown,
    }
    assert!(is_accepted!(r#""Paid""#, Old => Aliased));
    assert!(!is_accepted!(r#""Paid""#, Old => CatchAll));
    assert!(!is_accepted!(0, u8 => Old));

    #[value]
    #[serde(tag = "kind")]
    enum Card {
        Card { fee: u8 },
    }
    #[value]
    #[serde(tag = "kind")]
    enum Declared {
        Card {
            #[serde(alias = "fee")]
            charge: u8,
        },
    }
    #[value]
    #[serde(tag = "kind")]
    enum Replaced {
        Card {
            #[serde(default)]
            limit: u8,
        },
    }
    assert!(is_accepted!(r#"{"kind":"Card","fee":0}"#, Card => Declared));
    assert!(!is_accepted!(r#"{"kind":"Card","fee":0}"#, Card => Replaced));

    fn keep(old: Vec<Replaced>) -> Vec<Replaced> {
        old
    }
    let mut cluster =
        Cluster::new(version!(Purse() { it: Vec<Card> }), r#"[{"kind":"Card","fee":1}]"#);
    let converted = version!(Purse() { #[field(convert = [keep])] it: Vec<Replaced> });
    cluster.refuse(converted, "its part `[0].fee` would be lost");
}

#[test]
fn a_member_that_is_not_stored_keeps_its_default() {
    macro_rules! plan {
        ($name:ident, $default:literal) => {
            mod $name {
                fn usual() -> u8 {
                    $default
                }
                fn is_usual(limit: &u8) -> bool {
                    *limit == $default
                }
                #[epochwright::value]
                pub struct Plan {
                    #[serde(default = "usual", skip_serializing_if = "is_usual")]
                    limit: u8,
                }
                #[epochwright::value]
                #[serde(tag = "kind")]
                pub enum Nested {
                    Free { note: Option<String> },
                    Paid { plans: std::collections::BTreeMap<String, (u8, Option<Plan>)> },
                    Direct(Plan),
                }
            }
        };
    }
    plan!(one, 1);
    plan!(two, 2);
    #[value]
    struct Full {
        limit: u8,
    }
    assert!(!is_accepted!(r#"{"limit":1}"#, one::Plan => two::Plan));
    assert!(is_accepted!(r#"{"limit":2}"#, one::Plan => two::Plan));
    assert!(is_accepted!(r#"{"limit":1}"#, Full => one::Plan));
    assert!(is_accepted!(r#"{"kind":"Free"}"#, one::Nested => two::Nested));
    assert!(!is_accepted!(r#"{"kind":"Direct"}"#, one::Nested => two::Nested));
    assert!(!is_accepted!(r#"{"kind":"Paid","plans":{"a":[0,{}]}}"#, one::Nested => two::Nested));
}

#[test]
fn a_long_set_of_records_may_change_its_order_and_gain_members() {
    #[value]
    struct Old {
        row: u32,
        seat: u32,
    }
    #[value]
    #[derive(Eq, PartialOrd, Ord)]
    struct New {
        seat: u32,
        row: u32,
        note: Option<String>,
    }
    let seats = (0..10_000).map(|n| format!(r#"{{"row":{},"seat":{}}}"#, n / 100, n % 100));
    let seats = format!("[{}]", Vec::from_iter(seats).join(","));
    Cluster::new(version!(Purse() { it: Vec<Old> }), &seats)
        .upgrade(version!(Purse() { it: BTreeSet<New> }));
}

#[test]
fn a_member_that_is_not_stored_keeps_its_default_under_a_new_name() {
    fn is_zero(number: &u8) -> bool {
        *number == 0
    }
    fn five() -> u8 {
        5
    }
    #[value]
    struct Old {
        #[serde(default, skip_serializing_if = "is_zero")]
        fee: u8,
    }
    #[value]
    struct Same {
        #[serde(default, alias = "fee")]
        charge: u8,
    }
    #[value]
    struct Other {
        #[serde(default = "five", alias = "fee")]
        charge: u8,
    }
    assert!(is_accepted!("{}", Old => Same));
    assert!(!is_accepted!("{}", Old => Other));
}

#[test]
fn a_variant_whose_name_is_not_stored_does_not_become_another() {
    macro_rules! numbered {
        ($name:ident: $($variant:ident)+) => {
            #[value]
            #[serde(into = "u8", from = "u8")]
            enum $name { $($variant),+ }

            impl From<$name> for u8 {
                fn from(state: $name) -> Self {
                    state as Self
                }
            }

            impl From<u8> for $name {
                fn from(number: u8) -> Self {
                    [$(Self::$variant),+][usize::from(number)].clone()
                }
            }
        };
    }
    numbered!(State: New Paid);
    numbered!(Shifted: New Cancelled Paid);
    assert!(is_accepted!(0, State => Shifted));
    assert!(!is_accepted!(1, State => Shifted));

    macro_rules! untagged {
        ($name:ident: $($variant:ident($type:ty))+) => {
            #[value]
            #[serde(untagged)]
            enum $name { $($variant($type)),+ }
        };
    }
    untagged!(Old: Paid(u64) Note(String));
    untagged!(Appended: Paid(u64) Note(String) Flag(bool));
    untagged!(Inserted: Refunded(u32) Paid(u64) Note(String));
    assert!(is_accepted!(5, Option<Old> => Option<Old>));
    assert!(!is_accepted!(5, Option<Old> => Option<Appended>));
    assert!(!is_accepted!(5, Option<Old> => Option<Inserted>));
}

#[test]
fn a_value_of_an_untagged_enum_stays_with_its_variant() {
    macro_rules! is_kept {
        ($value:expr, ($first:ty, $second:ty) => ($new_first:ty, $new_second:ty)) => {{
            #[value]
            #[serde(untagged)]
            enum Old {
                First($first),
                Second($second),
            }
            #[value]
            #[serde(untagged)]
            enum New {
                First($new_first),
                Second($new_second),
            }
            let (old, new) = (|| version!(Purse() { it: Option<Old> }), || version!(Purse() { it: Option<New> }));
            let mut cluster = Cluster::new(old(), &$value.to_string());
            assert!(cluster.try_upgrade(new()).is_err());
            // An earlier release recorded no outline, which leaves only the values to compare.
            let shape = declarations::shape::<Option<Old>>();
            cluster.history = SchemaHistory::default().with(&WithShape(old(), shape));
            cluster.try_upgrade(new()).is_ok()
        }};
    }
    assert!(is_kept!(5, (u8, u64) => (u32, u64)));
    assert!(!is_kept!(300, (u8, u64) => (u32, u64)));
    assert!(!is_kept!(300, (u32, u64) => (u8, u64)));
    assert!(is_kept!(1u64 << 40, (u8, u64) => (u32, u64)));
    assert!(!is_kept!(-1, (u64, i64) => (i64, i64)));
    assert!(!is_kept!("[1,300]", (Vec<u8>, Vec<u64>) => (Vec<u16>, Vec<u64>)));
    assert!(is_kept!(r#""text""#, (u8, String) => (u64, String)));
    assert!(!is_kept!(r#""text""#, (char, String) => (String, String)));
    assert!(is_kept!(r#""t""#, (char, u8) => (String, u8)));

    #[value]
    struct Paid {
        cents: u64,
        card: String,
    }
    #[value]
    struct Owed {
        cents: u64,
    }
    #[value]
    struct CardIsOptional {
        cents: u64,
        card: Option<String>,
    }
    assert!(!is_kept!(r#"{"cents":5}"#, (Paid, Owed) => (CardIsOptional, Owed)));
    assert!(is_kept!(r#"{"cents":5,"card":"a"}"#, (Paid, Owed) => (CardIsOptional, Owed)));

    #[value]
    enum Tier {
        Gold,
    }
    #[value]
    enum MoreTiers {
        Gold,
        Silver,
    }
    assert!(!is_kept!(r#""Silver""#, (Tier, String) => (MoreTiers, String)));
    assert!(is_kept!(r#""Gold""#, (Tier, String) => (MoreTiers, String)));
    assert!(is_kept!(r#""Tin""#, (Tier, String) => (MoreTiers, String)));
}

#[test]
fn the_members_of_a_tuple_do_not_change_places() {
    #[value]
    struct Row(u32);
    #[value]
    struct Seat(u32);
    #[value]
    struct Line(u32);
    #[value]
    enum Old {
        At(Row, Seat),
    }
    #[value]
    enum Swapped {
        At(Seat, Row),
    }
    assert!(!is_accepted!("[1,2]", (Row, Seat) => (Seat, Row)));
    assert!(!is_accepted!("[1,2]", (Row, u32) => (u32, Row)));
    assert!(!is_accepted!(r#"{"At":[1,2]}"#, Old => Swapped));
    assert!(is_accepted!("[1,2]", (Row, Seat) => (Line, Seat)));
    assert!(is_accepted!("[1,2]", (Row, u32) => (Row, Row)));
    assert!(is_accepted!("[1,2]", (Row, Seat) => (u32, u32)));
}

impl Cluster {
    /// What a purge would ask the workers to erase now.
    fn leftovers(&self) -> Vec<Vec<u8>> {
        let mut partition = Partition::empty(0, Secret::PUBLIC);
        self.stored.iter().for_each(|(key, value)| partition.restore(key, value).unwrap());
        partition.restore_old_ids(&[], 1);
        Leftovers::of(&self.history).map_or(Vec::new(), |it| it.erasures(&[partition]))
    }

    fn erase(&mut self, records: Vec<Vec<u8>>) {
        let batches = records.into_iter().map(|it| Batch::verify(it.into()).unwrap());
        self.engines.run(&Input { shards: vec![batches.collect()], ..Input::default() });
        self.save();
    }

    fn save(&mut self) {
        for (_, changes) in self.engines.engines[0].checkpoint(self.engines.epoch) {
            for (key, value) in changes.to_vec() {
                match value {
                    Some(value) => self.stored.insert(key, value),
                    None => self.stored.remove(&*key),
                };
            }
        }
    }

    fn purge(&mut self) {
        assert!(self.holds("secret"));
        self.erase(self.leftovers());
        assert!(!self.holds("secret") && self.leftovers().is_empty());
    }

    fn holds(&self, text: &str) -> bool {
        let data = self.stored.iter().filter(|it| SchemaCheck::KINDS.contains(&it.0[0]));
        let mut parts = data.flat_map(|(key, value)| [key, value]);
        parts.any(|part| part.windows(text.len()).any(|bytes| bytes == text.as_bytes()))
    }
}

#[test]
fn a_purge_erases_dropped_data_and_ends_the_way_back() {
    let plain = || version!(Purse() { home: String });
    let map = || map_version!(home: u32 => String);
    let without_field = || version!(Purse(dropped = ["home"]) { funds: u64 });
    let without_type = || version!(Wallet() { funds: u64 }).dropped(["purse"]);
    for drops_type in [false, true] {
        let [short, long] = [1, 100].map(|times| format!("{:?}", "secret".repeat(times)));
        let mut with_entries = Cluster::new(map(), r#"[0,"secret"]"#);
        (1..2500).for_each(|key| with_entries.set(&format!(r#"[{key},"secret"]"#)));
        for (mut cluster, first) in [
            (Cluster::new(plain(), &short), plain()),
            (Cluster::new(plain(), &long), plain()),
            (with_entries, map()),
        ] {
            cluster.upgrade(if drops_type { without_type() } else { without_field() });
            cluster.purge();
            assert_eq!(cluster.holds("ada"), !drops_type);
            cluster.refuse(first, "a purge has erased its dropped field `home`");
            cluster.set("7");
            cluster.erase(cluster.leftovers());
            assert_eq!(cluster.get(), "7");
        }
    }
}

#[test]
fn a_purge_erases_the_keys_of_a_dropped_type_that_an_earlier_purge_has_marked() {
    let first = || version!(Purse() { home: String });
    let mut cluster = Cluster::new(first(), r#""secret""#);
    cluster.upgrade(version!(Purse(dropped = ["home"]) { funds: u64 }));
    cluster.purge();
    cluster.upgrade(version!(Wallet() { funds: u64 }).dropped(["purse"]));
    cluster.erase(cluster.leftovers());
    assert!(!cluster.holds("ada") && cluster.leftovers().is_empty());
    cluster.refuse(first(), "a purge has erased its dropped field `home`");
}

#[test]
fn a_purge_erases_the_timers_of_a_dropped_type() {
    let version = || timer_version!(Trial() calls Wallet);
    let mut cluster = Cluster::new(version(), "9000000");
    cluster.upgrade(version().dropped(["trial"]));
    assert!(cluster.holds("ada"));
    cluster.erase(cluster.leftovers());
    assert!(!cluster.holds("ada") && cluster.leftovers().is_empty());
    assert_eq!(cluster.engines.engines[0].next_timer(), None);
    cluster.refuse(version(), "a purge has erased its dropped type's pending timers");
    cluster.upgrade(version().dropped(["trial"]).with_version("3"));
}

#[test]
fn a_purge_erases_a_dropped_field_from_the_note_of_an_index_that_went_with_its_type() {
    let first = version!(Purse(index(by_home = [home])) { home: String });
    let mut cluster = Cluster::new(first, r#""secret""#);
    cluster.upgrade(version!(Wallet() { funds: u64 }).dropped(["purse"]));
    for second in 1..100 {
        let mut input = Input { shards: vec![Vec::new()], ..Input::default() };
        input.stamp.time = second * 1_000_000;
        cluster.engines.run(&input);
    }
    cluster.save();
    cluster
        .upgrade(version!(Purse(stored_as = "purse", dropped = ["home"]) { funds: u64 }))
        .purge();
}

#[test]
fn the_mark_of_a_purge_is_not_exported() {
    let mut cluster = Cluster::new(version!(Purse() { home: String }), r#""secret""#);
    cluster.upgrade(version!(Wallet() { funds: u64 }).dropped(["purse"])).purge();
    let mut partitions = cluster.engines.engines[0].partitions();
    assert!(partitions.all(|it| epochwright_engine::Exporter::entities(it, 0).is_empty()));
}

#[test]
fn an_erasure_spares_the_data_of_a_version_that_has_returned() {
    let first = || version!(Purse() { home: String });
    for later in [
        version!(Purse(dropped = ["home"]) { funds: u64 }),
        version!(Wallet() { funds: u64 }).dropped(["purse"]),
    ] {
        let mut cluster = Cluster::new(first(), r#""secret""#);
        let records = cluster.upgrade(later).leftovers();
        assert_eq!(records.len(), 1);
        cluster.upgrade(first()).erase(records);
        assert_eq!(cluster.get(), r#""secret""#);
    }
}

#[test]
fn a_purge_erases_an_earlier_value_only_if_it_has_been_replaced() {
    fn length(text: String) -> usize {
        text.len()
    }
    let converted = || version!(Purse() { #[field(convert = [length])] home: usize });
    let secret = format!("{:?}", "secret".repeat(100));
    let mut cluster = Cluster::new(version!(Purse() { home: String }), &secret);
    assert!(cluster.upgrade(converted()).leftovers().is_empty());

    // An earlier release kept the large value beside the new one.
    let earlier = cluster.stored.clone();
    cluster.set("7");
    earlier.into_iter().for_each(|(key, value)| _ = cluster.stored.entry(key).or_insert(value));
    let engine = &mut cluster.engines.engines[0];
    let has_it = |it: &&Partition| it.live_bytes() > 0;
    let id = engine.partitions().find(has_it).unwrap().id();
    let mut partition = Partition::empty(id, Secret::PUBLIC);
    let data = cluster.stored.iter().filter(|it| SchemaCheck::KINDS.contains(&it.0[0]));
    data.for_each(|(key, value)| partition.restore(key, value).unwrap());
    engine.install(partition);
    cluster.purge();
    assert_eq!(cluster.get(), "7");
}

/// An application whose fields and functions have this shape. That of an early build is empty.
struct WithShape(Application, String);

fn without_shapes(application: Application) -> WithShape {
    WithShape(application, String::new())
}

impl epochwright_engine::Application for WithShape {
    fn shape(&self, _: &str, _: epochwright_engine::FieldId) -> &str {
        &self.1
    }

    fn arguments_shape(&self, _: epochwright_engine::FunctionId) -> &str {
        &self.1
    }

    fn version(&self) -> &str {
        self.0.version()
    }

    fn same_types_as(&self) -> &[String] {
        epochwright_engine::Application::same_types_as(&self.0)
    }

    fn functions(&self) -> &[epochwright_engine::Function] {
        self.0.functions()
    }

    fn schema(&self) -> &[epochwright_engine::TypeSchema] {
        self.0.schema()
    }

    fn check_arguments(&self, _: epochwright_engine::FunctionId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }

    fn invoke(
        &self,
        _: epochwright_engine::Invocation<'_>,
        _: &mut dyn epochwright_engine::Scope,
    ) -> Result<epochwright_engine::Json, epochwright_engine::Stop> {
        unreachable!()
    }
}

#[test]
fn a_checkpoint_without_shapes_is_taken_over_only_where_it_needs_none() {
    #[value]
    #[serde(untagged)]
    enum Untagged {
        Paid(u64),
    }
    #[value]
    enum Named {
        Paid { note: Option<String> },
    }
    #[value]
    struct Sparse {
        #[serde(default, skip_serializing_if = "Option::is_none")]
        note: Option<String>,
    }
    macro_rules! needs_shape {
        ($value:expr, $type:ty) => {{
            let app = || version!(Purse() { it: Vec<$type> });
            let mut cluster = Cluster::new(app(), &format!("[{}]", $value));
            cluster.history = SchemaHistory::default().with(&without_shapes(app()));
            let refusal = cluster.try_upgrade(app().with_version("2")).err();
            if let Some(refusal) = &refusal {
                assert!(refusal.contains("its field `it` could be misread"), "{refusal}");
                cluster.refuse(app().same_types_as("0123456789abcdef"), "could be misread");
                cluster.upgrade(app().same_types_as(refusal.split('"').nth(1).unwrap()));
                // The shapes are recorded by now.
                cluster.upgrade(app().with_version("3"));
            }
            refusal.is_some()
        }};
    }
    assert!(needs_shape!(5, Untagged));
    assert!(needs_shape!("{}", Sparse));
    assert!(needs_shape!(-5, i128));
    assert!(needs_shape!(r#"[{"note":""},5]"#, (Sparse, u8)));
    assert!(!needs_shape!("null", Option<Untagged>));
    assert!(!needs_shape!(r#"{"note":""}"#, Sparse));
    assert!(!needs_shape!(r#"{"Paid":{"note":null}}"#, Named));
    assert!(!needs_shape!(5, i128));
}

macro_rules! numbered_key {
    ($name:ident: $($variant:ident)+) => {
        #[value]
        #[derive(Copy, Eq, PartialOrd, Ord)]
        #[serde(into = "u8", from = "u8")]
        enum $name { $($variant),+ }

        impl From<$name> for u8 {
            fn from(state: $name) -> Self {
                state as Self
            }
        }

        impl From<u8> for $name {
            fn from(number: u8) -> Self {
                [$(Self::$variant),+][usize::from(number)]
            }
        }
    };
}

numbered_key!(Stage: New Paid);
numbered_key!(LongerStage: New Paid Held);
numbered_key!(ShiftedStage: New Held Paid);

#[value]
struct Count(u8);

#[test]
fn an_enum_keeps_its_numbers_wherever_it_is() {
    /// Each place is a module that puts `T` into its type `It`, or into the type that is spelled out.
    macro_rules! check {
        ($value:expr, $($type:ident)::+ $(<$($parameter:ty),+>)? $(, $item:item)*) => {{
            macro_rules! holding {
                ($stage:ty) => {{
                    type T = $stage;
                    $($item)*
                    version!(Purse() { it: Option<$($type)::+ $(<$($parameter),+>)?> })
                }};
            }
            let mut cluster = Cluster::new(holding!(Stage), $value);
            cluster.refuse(holding!(ShiftedStage).with_version("2"), "would be read as `Held`");
            cluster.upgrade(holding!(LongerStage).with_version("3"));
        }};
    }
    check!(r#"{"1":0}"#, BTreeMap<T, u8>);
    check!("[[0,1]]", Vec<(Count, T)>);
    check!(r#"{"1":0}"#, BTreeMap<T, Count>);
    check!(r#"[{"0":{"1":0}}]"#, It, type It = Vec<BTreeMap<u8, BTreeMap<T, u8>>>;);
    check!(
        r#"{"1":0}"#,
        It,
        #[value]
        struct It(BTreeMap<T, u8>);
    );
    check!(
        r#"{"1":0}"#,
        It,
        #[value]
        #[serde(transparent)]
        struct It(BTreeMap<T, u8>);
    );
    check!(
        r#"{"a":{"1":0}}"#,
        It,
        #[value]
        struct It {
            a: BTreeMap<T, u8>,
            b: Option<Box<It>>,
        }
    );
    check!(
        r#"{"A":{"1":0}}"#,
        It,
        #[value]
        enum It {
            A(BTreeMap<T, u8>),
        }
    );
    check!(
        r#"{"a":{"1":0}}"#,
        It<T>,
        #[value]
        struct It<K: Ord> {
            a: BTreeMap<K, u8>,
        }
    );

    assert!(!is_accepted!(r#"{"-1":1}"#, BTreeMap<i128, u8> => BTreeMap<u128, u8>));
    assert!(is_accepted!(r#"{"1":1}"#, BTreeMap<i128, u8> => BTreeMap<u128, u8>));
    assert!(!is_accepted!("[1,-1]", (Count, i128) => (Count, u128)));
}

#[test]
fn wrapped_types_and_members_that_read_a_list_keep_their_places() {
    #[value]
    #[derive(Eq, PartialOrd, Ord)]
    struct Row(u32);
    #[value]
    #[derive(Eq, PartialOrd, Ord)]
    #[serde(transparent)]
    struct Seat(u32);
    assert!(!is_accepted!("[1,2]", (Option<Row>, Option<Seat>) => (Option<Seat>, Option<Row>)));
    assert!(!is_accepted!("[[1],[2]]", (Vec<Row>, Vec<Seat>) => (Vec<Seat>, Vec<Row>)));
    assert!(!is_accepted!(r#"{"1":2}"#, BTreeMap<Row, Seat> => BTreeMap<Seat, Row>));
    assert!(!is_accepted!("[1,2]", (Count, u8) => (u8, Count)));
    assert!(is_accepted!("[1,2]", (Row, Seat) => (Option<Row>, Option<Seat>)));

    #[value]
    struct Place {
        row: u32,
        seat: u32,
    }
    #[value]
    struct Reordered {
        seat: u32,
        row: u32,
    }
    Cluster::new(version!(Purse() { it: Option<(u32, u32)> }), "[1,2]")
        .upgrade(version!(Purse() { it: Option<Place> }))
        .refuse(version!(Purse() { it: Option<Reordered> }), "`row` would be read as `seat`");
    assert!(is_accepted!(r#"{"row":1,"seat":2}"#, Place => Reordered));
}

/// Whether the second definition of `T` takes over a value that the first has stored.
macro_rules! may_redefine {
    ($value:expr, $old:item => $new:item) => {{
        let mut cluster = Cluster::new(
            {
                #[value]
                $old
                version!(Purse() { it: Option<T> })
            },
            $value,
        );
        #[value]
        $new
        cluster.try_upgrade(version!(Purse() { it: Option<T> }).with_version("2")).is_ok()
    }};
}

#[test]
fn a_stored_name_stays_with_its_variant_or_member() {
    assert!(!may_redefine!(r#""1""#,
        enum T { #[serde(rename = "1")] Paid, #[serde(rename = "2")] Void } =>
        enum T { #[serde(rename = "2")] Paid, #[serde(rename = "1")] Void }));
    assert!(!may_redefine!(r#"{"t":"paid"}"#,
        #[serde(tag = "t", rename_all = "snake_case")] enum T { Paid, Void } =>
        #[serde(tag = "t")] enum T { Paid, #[serde(rename = "paid")] Void }));
    assert!(!may_redefine!(r#"{"Paid":1}"#,
        enum T { Paid(u8), Void(u8) } => enum T { #[serde(alias = "Paid")] Void(u8) }));
    assert!(!may_redefine!(r#""B""#,
        enum T { A, #[serde(untagged)] Other(String) } =>
        enum T { A, B, #[serde(untagged)] Other(String) }));
    assert!(!may_redefine!(r#""B""#,
        enum T { A, B, #[serde(untagged)] Other(String) } =>
        enum T { #[serde(untagged)] Other(String) }));
    assert!(!may_redefine!(r#"{"row":1,"seat":2}"#,
        struct T { row: u8, seat: u8 } =>
        struct T { #[serde(rename = "seat")] row: u8, #[serde(rename = "row")] seat: u8 }));

    assert!(may_redefine!(r#""Paid""#,
        enum T { Paid, Void } => enum T { New, Void, #[serde(rename = "Paid")] Settled }));
    assert!(!may_redefine!(r#""C""#,
        enum T { A, #[serde(untagged)] Other(String) } =>
        enum T { A, B, #[serde(untagged)] Other(String) }));
    assert!(may_redefine!(r#"{"row":1}"#,
        struct T { row: u8 } => struct T { #[serde(rename = "row")] line: u8, seat: Option<u8> }));
}

#[test]
fn every_kind_of_default_is_kept() {
    /// `T` gains a member whose default is `usual()`, which then changes.
    macro_rules! check {
        (member: $type:ty = $one:expr, $other:expr) => {
            check!("{}", struct T {}, struct T { #[serde(default = "usual")] b: D }, $type = $one, $other)
        };
        ($value:expr, $first:item, $grown:item, $type:ty = $one:expr, $other:expr) => {{
            macro_rules! with_default {
                ($default:expr, $version:expr) => {{
                    type D = $type;
                    fn usual() -> D {
                        $default
                    }
                    #[value]
                    $grown
                    version!(Purse() { it: Option<T> }).with_version($version)
                }};
            }
            #[value]
            $first
            Cluster::new(version!(Purse() { it: Option<T> }), $value)
                .upgrade(with_default!($one, "2"))
                .upgrade(with_default!($one, "3"))
                .refuse(with_default!($other, "4"), "would change with its default");
        }};
    }
    check!(member: u128 = u128::MAX, u128::MAX - 1);
    check!(member: f64 = f64::INFINITY, f64::NEG_INFINITY);
    check!(member: BTreeMap<(u8, u8), u8> = [((1, 1), 5)].into(), [((1, 1), 6)].into());
    check!("[1,2]", struct T(u8, u8);, struct T(u8, u8, #[serde(default = "usual")] D);, u8 = 5, 6);
    check!(
        r#"{"A":[1,2]}"#,
        enum T {
            A(u8, u8),
        },
        enum T {
            #[serde(alias = "A")]
            B(u8, u8, #[serde(default = "usual")] D),
        },
        u8 = 5,
        6
    );
    check!(
        r#"{"a":1}"#,
        struct T {
            a: u8,
        },
        struct T {
            a: u8,
            #[serde(skip, default = "usual")]
            b: D,
        },
        u8 = 5,
        6
    );
}

/// An application whose `set` arms a timer that passes the value to `$function`.
macro_rules! ringing {
    ($function:ident($type:ty $(, $more:ident)?), $version:expr) => {{
        #[entity]
        struct Purse;

        #[functions]
        impl Purse {
            pub fn set(&mut self, value: $type) {
                $(let $more = None;)?
                self.after(std::time::Duration::from_secs(60)).$function(value $(, $more)?);
            }

            pub fn $function(&self, _value: $type $(, $more: Option<u8>)?) {}
        }

        application!(Purse).with_version($version)
    }};
}

#[test]
fn a_pending_timer_needs_its_function() {
    let mut cluster = Cluster::new(ringing!(ring(u32), "1"), "300");
    cluster.refuse(ringing!(chime(u32), "2"), "calls `purse.ring`, which this version lacks");
    cluster.refuse(ringing!(ring(String), "2"), "for `purse.ring` no longer fit");
    cluster.refuse(ringing!(ring(u8), "2"), "for `purse.ring` no longer fit");
    cluster.upgrade(ringing!(ring(u16, _note), "2"));

    let mut input = Input { shards: vec![Vec::new()], ..Input::default() };
    input.stamp.time = 61_000_000;
    cluster.engines.run(&input);
    cluster.save();
    cluster.upgrade(ringing!(chime(u32), "3"));
}

#[test]
fn the_arguments_of_a_pending_timer_keep_their_meaning() {
    let misread = "its timer for `purse.ring` would be misread";
    let mut cluster = Cluster::new(ringing!(ring(Stage), "1"), "1");
    cluster.refuse(ringing!(ring(ShiftedStage, _note), "2"), misread);
    cluster.upgrade(ringing!(ring(LongerStage, _note), "3"));
    cluster.refuse(ringing!(ring(ShiftedStage), "4"), misread);

    Cluster::new(ringing!(ring(BTreeMap<Stage, u8>), "1"), r#"{"1":0}"#)
        .refuse(ringing!(ring(BTreeMap<ShiftedStage, u8>), "2"), misread);

    #[value]
    struct Old {
        fee: Option<u8>,
    }
    #[value]
    struct Renamed {
        charge: Option<u8>,
    }
    Cluster::new(ringing!(ring(Old), "1"), r#"{"fee":1}"#)
        .refuse(ringing!(ring(Renamed), "2"), misread);

    let mut cluster = Cluster::new(ringing!(ring(Stage), "1"), "1");
    cluster.history = SchemaHistory::default().with(&without_shapes(ringing!(ring(Stage), "1")));
    cluster.refuse(ringing!(ring(ShiftedStage), "2"), "could be misread");
}

#[test]
fn a_map_whose_keys_are_not_text_is_compared_like_any_other() {
    macro_rules! keyed_by {
        ($key:ty) => {{
            #[entity]
            struct Purse {
                it: BTreeMap<$key, u8>,
            }

            #[functions]
            impl Purse {
                pub fn set(&mut self, value: ($key, u8)) {
                    self.it.extend([value]);
                }
            }

            application!(Purse)
        }};
    }
    Cluster::new(keyed_by!((u8, Stage)), "[[0,1],2]")
        .upgrade(keyed_by!((u16, LongerStage)))
        .refuse(keyed_by!((u16, ShiftedStage)), "would be read as `Held`");
}

#[test]
fn a_pending_timer_loses_no_digit_and_no_item() {
    macro_rules! is_timer_accepted {
        ($value:expr, $old:ty => $new:ty) => {
            Cluster::new(ringing!(ring($old), "1"), $value)
                .try_upgrade(ringing!(ring($new, _note), "2"))
                .is_ok()
        };
    }
    assert!(is_timer_accepted!("0.1", f64 => f32));
    assert!(is_timer_accepted!("0.1", f32 => f64));
    assert!(is_timer_accepted!("[1e300,-0.0]", Vec<f64> => Vec<Option<f64>>));
    assert!(is_timer_accepted!("9007199254740992", u64 => f64));
    assert!(is_timer_accepted!("[2,1]", Vec<u8> => BTreeSet<u8>));
    let lossy = [
        is_timer_accepted!("1234567.89", f64 => f32),
        is_timer_accepted!("[9007199254740993]", Vec<u64> => Vec<f64>),
        is_timer_accepted!("[1,2,1]", Vec<u8> => BTreeSet<u8>),
    ];
    assert_eq!(lossy, [false; 3]);
}

#[test]
fn a_pending_timer_loses_no_entry_of_a_map_that_becomes_a_struct() {
    type Map = BTreeMap<String, u32>;
    #[value]
    pub struct Price {
        #[serde(default)]
        cents: u32,
    }
    #[value]
    pub struct Open {
        #[serde(flatten)]
        rest: Map,
    }
    let upgrade = |value| Cluster::new(ringing!(ring(Map), "1"), value);
    assert_eq!(upgrade(r#"{"cents":500}"#).try_upgrade(ringing!(ring(Price), "2")), Ok(()));
    assert_eq!(upgrade(r#"{"amount":500}"#).try_upgrade(ringing!(ring(Open), "2")), Ok(()));
    upgrade(r#"{"amount":500}"#).refuse(ringing!(ring(Price), "2"), "`amount` would be lost");
    Cluster::new(ringing!(ring(Open), "1"), r#"{"amount":500}"#)
        .refuse(ringing!(ring(Price), "2"), "`amount` would be lost");
}

#[test]
fn a_wide_integer_does_not_turn_into_its_bytes() {
    assert!(is_accepted!(5, u128 => Option<u128>));
    assert!(!is_accepted!(5, u128 => Vec<u8>));
}

#[test]
fn the_entries_of_a_flattened_map_keep_their_meaning() {
    type Rest<V = u8> = BTreeMap<String, V>;
    assert!(may_redefine!(r#"{"a":1,"b":1}"#,
        struct T { a: u8, #[serde(flatten)] rest: Rest } =>
        struct T { a: u8, c: Option<u8>, #[serde(flatten)] rest: Rest }));
    let misread = [
        may_redefine!(r#"{"b":1}"#,
            struct T { #[serde(flatten)] rest: Rest } =>
            struct T { b: Option<u8>, #[serde(flatten)] rest: Rest }),
        may_redefine!(r#"{"a":1,"b":1}"#,
            struct T { a: u8, #[serde(flatten)] rest: Rest } =>
            struct T { a: u8, b: Option<u8>, #[serde(flatten)] rest: Rest }),
        may_redefine!(r#"{"a":1,"b":1}"#,
            struct T { a: u8, #[serde(flatten)] rest: Rest<Stage> } =>
            struct T { a: u8, #[serde(flatten)] rest: Rest<ShiftedStage> }),
    ];
    assert_eq!(misread, [false; 3]);
}

/// A replay compares replies byte by byte, also with those of an earlier release.
#[test]
fn a_result_that_is_only_for_clients_is_answered_as_plain_json() {
    #[entity]
    struct Purse;

    #[functions]
    impl Purse {
        pub fn set(&self, value: Option<u8>) -> Hiding {
            Hiding { value, secret: 1 }
        }
    }

    #[value]
    struct Hiding {
        value: Option<u8>,
        #[serde(skip)]
        secret: u8,
    }

    let mut cluster = Cluster::new(application!(Purse), "1");
    assert_eq!(cluster.call("set", "{}"), r#"{"value":null}"#);
}

#[test]
#[rustfmt::skip]
fn data_without_shapes_needs_a_declaration_of_the_same_types() {
    macro_rules! marked {
        () => {{
            #[value]
            #[serde(into = "u8", from = "u8")]
            enum S { Paid }
            impl From<S> for u8 { fn from(_: S) -> Self { 0 } }
            impl From<u8> for S { fn from(_: u8) -> Self { Self::Paid } }
            #[value]
            struct T { s: S, #[serde(default, skip_serializing_if = "Vec::is_empty")] tags: Vec<u8> }
            version!(Purse() { it: Option<T> })
        }};
    }
    let old = || marked!();
    let new = || marked!();
    let mut cluster = Cluster::new(old(), r#"{"s":0}"#);
    cluster.history = SchemaHistory::default().with(&without_shapes(old()));
    let first = cluster.history.last_version().unwrap();
    cluster.refuse(new(), "could be misread");
    cluster.upgrade(new().same_types_as(&format!("{first:016x}")));
}

#[test]
fn an_edit_of_an_indexed_conversion_is_refused_if_it_changes_any_result() {
    macro_rules! converting {
        ($body:expr) => {{
            fn tidy(email: String) -> String {
                let body: fn(&str) -> String = $body;
                body(&email)
            }
            version!(Fan() { #[field(unique, convert = [tidy])] email: String })
                .with_version(stringify!($body))
        }};
    }
    let cases = [
        ("short", "ada".into()),
        ("no entry", " ".into()),
        ("long result", "a".repeat(250)),
        ("long stored value", format!("{:5000}", "ada")),
        ("both long", "a".repeat(500)),
    ];
    // Not even a declaration lets this edit pass.
    let edited = || {
        converting!(|it| it.trim().to_owned()
            + if it.trim_matches(['a', 'd', ' ']).is_empty() { "@x" } else { "" })
    };
    let mut accepted = Vec::new();
    for (case, email) in cases {
        let mut cluster = Cluster::new(version!(Fan() { email: String }), &format!("{email:?}"));
        cluster.upgrade(converting!(|it| it.trim().into()));
        // These epochs build the index.
        let mut input = Input { shards: vec![Vec::new()], ..Input::default() };
        for _ in 0..200 {
            input.stamp.time += 1000;
            cluster.engines.run(&input);
        }
        cluster.save();
        cluster.upgrade(converting!(|it| it.trim_end().trim_start().into()));
        let Err(error) = cluster.try_upgrade(edited()) else {
            accepted.push(case);
            continue;
        };
        assert!(error.contains("`fan/ada`: the conversions of `email` give another"), "{error}");
        // A value of the new type needs no conversion, and nothing of the old one stays.
        cluster.set(r#""bo""#);
        assert!(email.len() < 250 || !cluster.holds(&email), "{case}");
        cluster.upgrade(edited());
    }
    assert!(accepted.is_empty(), "{accepted:?}");
}

// It uses the macros above.
mod declarations;
mod meanings;
mod notes;
mod results;
