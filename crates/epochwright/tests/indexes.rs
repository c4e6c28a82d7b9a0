//! Indexes, through the test kit.

use std::time::Duration;

use epochwright::testing::{Kit, Value, json};
use epochwright::{Result, SortedMap, abort, application, entity, functions, value};

#[value]
#[derive(Default)]
pub enum Status {
    #[default]
    Held,
    Paid,
}

#[entity(index(by_show = [show, paid_at], by_status = [status], by_seats = [seats], all = []))]
pub struct Order {
    show: String,
    paid_at: Option<i64>,
    status: Status,
    seats: u32,
    notes: SortedMap<u32, String>,
}

#[functions]
impl Order {
    pub fn place(&mut self, show: String, paid_at: Option<i64>) {
        self.show = show;
        self.paid_at = paid_at;
    }

    pub fn pay(&mut self) {
        self.status = Status::Paid;
    }

    pub fn add_seat(&mut self) {
        self.seats += 1;
    }

    pub fn add_seat_to(&self, order: &str) -> Result<()> {
        self.entity::<Order>(order).add_seat()
    }

    pub fn note(&mut self, text: Option<String>) {
        match text {
            Some(text) => self.notes.insert(1, text),
            None => self.notes.remove(1),
        }
    }

    /// A show takes three orders, among which this counts its own.
    pub fn place_if_room(&mut self, show: String) -> Result<()> {
        self.show = show.clone();
        match self.index(Order::BY_SHOW).prefix(&show).ascending(3)?.next {
            Some(_) => abort("full", ""),
            None => Ok(()),
        }
    }

    pub fn pay_all(&self, show: &str) {
        self.for_each(self.index(Order::BY_SHOW).prefix(show)).pay();
    }

    pub fn remove(&mut self, again: Option<String>) {
        self.delete();
        if let Some(show) = again {
            self.show = show;
        }
    }
}

macro_rules! fan {
    ($module:ident, $(#[$options:meta])* $email:ty) => {
        pub mod $module {
            use super::*;

            #[entity]
            pub struct Fan {
                $(#[$options])*
                email: $email,
                visits: u32,
            }

            #[functions]
            impl Fan {
                pub fn register(&mut self, email: $email) {
                    self.email = email;
                }

                pub fn visit(&mut self) {
                    self.visits += 1;
                }

                pub fn begin_again(&mut self) {
                    self.delete();
                    self.visits = 1;
                }

                pub fn leave(&mut self) {
                    self.delete();
                }
            }
        }
    };
}

fn in_lower_case(email: String) -> Option<String> {
    Some(email.to_lowercase())
}

fan!(plain, String);
fan!(
    unique,
    #[field(unique)]
    String
);
fan!(converted, #[field(unique, convert = [in_lower_case])] Option<String>);
fan!(numbered, u32);
fan!(
    uniquely_numbered,
    #[field(unique)]
    u32
);
use unique::Fan;

fn orders(rows: &[(&str, &str, Option<i64>)]) -> Kit {
    let kit = Kit::new(application!(Order));
    for (key, show, paid_at) in rows {
        kit.queue::<Order>(key).place(show.to_string(), *paid_at);
    }
    kit
}

fn listed(kit: &Kit) -> Value {
    kit.call("$indexes", "all", "list", json!({})).unwrap()
}

#[test]
fn a_query_selects_by_prefix_and_range() {
    let kit = orders(&[
        ("a", "lear", Some(7)),
        ("b", "lear", Some(-300)),
        ("c", "lear", None),
        ("d", "lear\0", Some(1)),
        ("e", "hamlet", Some(7)),
        ("f", "lear", Some(7)),
    ]);
    let (all, lear) = (|| kit.index(Order::BY_SHOW), || kit.index(Order::BY_SHOW).prefix("lear"));
    for (query, expected) in [
        (all(), "ecbafd"),
        (lear(), "cbaf"),
        (lear().start(7), "af"),
        (lear().stop(7), "b"),
        (lear().start(8).stop(0), ""),
        (lear().prefix(()), "c"),
        (all().prefix(("lear", 7)).start("b"), "f"),
        (all().starts_with("lea"), "cbafd"),
    ] {
        assert_eq!(query.ascending(10).unwrap().keys().concat(), expected);
    }
    assert_eq!(lear().descending(1).unwrap().entries[0].values, [json!("lear"), json!(7)]);
    assert_eq!(all().get("hamlet"), Ok(Some("e".into())));
    assert_eq!(lear().get(7).unwrap_err().code, "not_unique");
    for bad in [
        all().prefix(1),
        lear().prefix((1, 2)),
        lear().starts_with("x"),
        all().after(Some("?".into())),
    ] {
        assert_eq!(bad.ascending(1).unwrap_err().code, "bad_request");
    }
    assert_eq!(all().ascending(1001).unwrap_err().code, "bad_request");
}

#[test]
fn pages_are_complete_even_if_one_shard_has_most_entries() {
    let is_crowded =
        |key: &String| (xxhash_rust::xxh3::xxh3_64(key.as_bytes()) >> 32).is_multiple_of(8);
    let keys = (0..2000).map(|number| format!("{number:04}"));
    let keys = Vec::from_iter(keys.filter(|key| is_crowded(key) || key.ends_with("00")));
    let kit = orders(&Vec::from_iter(keys.iter().map(|key| (&**key, "lear", None))));
    for is_descending in [false, true] {
        let (mut found, mut next) = (Vec::new(), None);
        while found.is_empty() || next.is_some() {
            let query = kit.index(Order::BY_SHOW).prefix("lear").after(next);
            let mut page =
                if is_descending { query.descending(70) } else { query.ascending(70) }.unwrap();
            next = page.next.take();
            found.extend(page.keys());
        }
        if is_descending {
            found.reverse();
        }
        assert_eq!(found, keys);
    }
}

#[test]
fn a_range_has_no_phantoms_and_shows_the_callers_own_writes() {
    let kit = orders(&[]);
    let race = Vec::from_iter(
        (0..20).map(|it| kit.queue::<Order>(&it.to_string()).place_if_room("lear".into())),
    );
    assert_eq!(race.iter().filter(|call| call.outcome().is_ok()).count(), 3);
    assert_eq!(kit.index(Order::ALL).ascending(100).unwrap().entries.len(), 3);
}

#[test]
fn an_entity_is_listed_while_it_exists() {
    let kit = orders(&[("a", "lear", Some(1)), ("b", "lear", Some(2))]);
    let keys = |index| kit.index(index).ascending(10).unwrap().keys().concat();
    kit.entity::<Order>("c").note(Some("only in a map".into())).unwrap();
    for caller in 0..9 {
        kit.queue::<Order>(&caller.to_string()).add_seat_to("d");
    }
    assert_eq!(keys(Order::ALL), "abcd");
    assert_eq!(kit.index(Order::BY_SEATS).get(9), Ok(Some("d".into())));
    kit.entity::<Order>("c").note(None).unwrap();
    kit.entity::<Order>("a").remove(None).unwrap();
    kit.entity::<Order>("b").remove(Some("hamlet".into())).unwrap();
    assert_eq!([keys(Order::ALL), keys(Order::BY_SHOW)], ["bd", "db"]);
    assert_eq!(kit.index(Order::BY_SHOW).get(("hamlet", ())), Ok(Some("b".into())));
}

#[test]
fn keys_may_be_long_and_values_may_not() {
    let (kit, keys) = (orders(&[]), ["a", "b"].map(|end| "k".repeat(8000) + end));
    keys.iter().for_each(|key| kit.entity::<Order>("x").add_seat_to(key).unwrap());
    let mut found = kit.index(Order::ALL).ascending(10).unwrap().keys();
    found.sort();
    assert_eq!(found, keys);
    kit.entity::<Order>("x").place("s".repeat(512), None).unwrap();
    assert_eq!(
        kit.entity::<Order>("x").place("s".repeat(513), None).unwrap_err().code,
        "bad_field"
    );
}

#[test]
fn a_job_calls_the_entities_of_a_range() {
    let keys = Vec::from_iter((0..400).map(|it| format!("{it:03}")));
    let show = |key: &str| if key < "300" { "lear" } else { "hamlet" };
    let kit = orders(&Vec::from_iter(keys.iter().map(|key| (&**key, show(key), None))));
    kit.entity::<Order>("x").pay_all("lear").unwrap();
    kit.advance(Duration::from_secs(5));
    assert_eq!(
        kit.index(Order::BY_STATUS).prefix(Status::Paid).ascending(1000).unwrap().keys(),
        keys[..300]
    );
}

#[test]
fn one_entity_has_a_unique_value_until_it_gives_it_up() {
    let kit = Kit::new(application!(Fan));
    let register = |key: &str, email: &str| kit.queue::<Fan>(key).register(email.into());
    let race = Vec::from_iter((0..10).map(|key| register(&key.to_string(), "ada@x")));
    let refusals = Vec::from_iter(race.iter().filter_map(|call| call.outcome().err()));
    assert!(refusals.len() == 9 && refusals.iter().all(|it| it.code == "duplicate"));
    let winner = kit.index(Fan::BY_EMAIL).get("ada@x").unwrap().unwrap();
    for (key, email) in [(&*winner, "ada@x"), (&winner, ""), ("cy", ""), ("bo", "ada@x")] {
        register(key, email).outcome().unwrap();
    }
    kit.entity::<Fan>("bo").leave().unwrap();
    assert_eq!(listed(&kit)[0]["entries"], 0);
}

#[test]
fn upgrades_build_change_and_drop_an_index() {
    let kit = Kit::new(application!(plain::Fan));
    let register = |key: &str, email: &str| kit.queue::<Fan>(key).register(email.into());
    let (find, wait) =
        (|email| kit.index(Fan::BY_EMAIL).get(email), || kit.advance(Duration::from_secs(1)));
    (0..1000).for_each(|it| drop(register(&it.to_string(), &format!("Fan{it}"))));
    register("twin", "Fan7").outcome().unwrap();

    kit.take_over(application!(Fan));
    assert_eq!(find("Fan1").unwrap_err().code, "unavailable");
    assert_eq!(register("late", "Fan1").outcome().unwrap_err().code, "unavailable");
    kit.entity::<Fan>("2").visit().unwrap();
    kit.entity::<Fan>("3").leave().unwrap();
    wait();
    let index = json!({"name": "fan.by_email", "state": "ready", "entries": 1000, "duplicates": 1, "duplicated": [["Fan7"]]});
    assert_eq!(listed(&kit), json!([index]));
    assert_eq!(find("Fan7").unwrap_err().code, "not_unique");
    assert_eq!(register("late", "Fan7").outcome().unwrap_err().code, "duplicate");
    register("twin", "Twin").outcome().unwrap();
    assert_eq!(listed(&kit)[0]["duplicates"], 0);

    // It comes back before its entries have been removed.
    kit.take_over(application!(plain::Fan));
    kit.entity::<Fan>("4").leave().unwrap();
    register("5", "Five").outcome().unwrap();
    kit.take_over(application!(Fan));
    assert_eq!(find("Fan4").unwrap_err().code, "unavailable");
    wait();
    assert_eq!(["Fan4", "Fan5", "Five"].map(find), [Ok(None), Ok(None), Ok(Some("5".into()))]);

    kit.take_over(application!(converted::Fan));
    wait();
    assert_eq!(["Fan6", "fan6"].map(find), [Ok(None), Ok(Some("6".into()))]);
    assert_eq!(listed(&kit)[0]["entries"], 999);
    kit.take_over(application!(plain::Fan));
    assert_eq!(listed(&kit)[0]["state"], "dropping");
    wait();
    assert_eq!(listed(&kit), json!([]));
}

#[test]
fn an_index_that_comes_back_grants_nobody_its_former_value() {
    let kit = Kit::new(application!(Fan));
    let register = |key: &str, email: &str| kit.queue::<Fan>(key).register(email.into());
    register("ada", "a@x").outcome().unwrap();
    kit.take_over(application!(plain::Fan));
    register("ada", "b@x");
    register("bo", "a@x").outcome().unwrap();

    kit.take_over(application!(Fan));
    assert_eq!(register("ada", "a@x").outcome().unwrap_err().code, "unavailable");
    kit.advance(Duration::from_secs(1));
    assert_eq!(register("ada", "a@x").outcome().unwrap_err().code, "duplicate");
}

#[test]
fn a_new_entity_gets_no_unique_default_during_a_build() {
    let kit = Kit::new(application!(numbered::Fan));
    let fan = |key| kit.entity::<numbered::Fan>(key);
    fan("ada").register(0).unwrap();
    fan("bo").register(1).unwrap();

    kit.take_over(application!(uniquely_numbered::Fan));
    fan("bo").visit().unwrap();
    assert_eq!(fan("new").visit().unwrap_err().code, "unavailable");
    kit.advance(Duration::from_secs(1));
    assert_eq!(fan("new").visit().unwrap_err().code, "duplicate");
}

#[test]
fn an_entity_that_is_made_again_gets_no_unique_default_during_a_build() {
    let kit = Kit::new(application!(uniquely_numbered::Fan));
    let register = |key, number| kit.queue::<numbered::Fan>(key).register(number);
    register("ada", 0).outcome().unwrap();
    kit.take_over(application!(numbered::Fan));
    register("ada", 5);
    register("bo", 0).outcome().unwrap();

    kit.take_over(application!(uniquely_numbered::Fan));
    let ada = kit.entity::<numbered::Fan>("ada");
    assert_eq!(ada.begin_again().unwrap_err().code, "unavailable");
    kit.advance(Duration::from_secs(1));
    assert_eq!(ada.begin_again().unwrap_err().code, "duplicate");
}

/// Orders with keys around each length at which a key is stored in another way, and those keys in order.
fn orders_with_long_keys() -> (Kit, Vec<String>) {
    let (kit, mut keys) = (orders(&[]), Vec::new());
    for (letter, length) in
        [("a", 1), ("k", 1897), ("k", 1898), ("k", 4094), ("k", 4095), ("m", 8191), ("z", 1)]
    {
        keys.extend("\0abcde".chars().map(|end| format!("{}{end}", letter.repeat(length))));
    }
    keys.iter().for_each(|key| kit.entity::<Order>("x").add_seat_to(key).unwrap());
    keys.sort();
    (kit, keys)
}

#[test]
fn long_keys_are_in_order_across_pages() {
    let (kit, keys) = orders_with_long_keys();
    for (is_descending, limit) in [(false, 1), (true, 1), (false, 5), (true, 5), (false, 100)] {
        let (mut found, mut next) = (Vec::new(), None);
        while found.is_empty() || next.is_some() {
            let query = kit.index(Order::BY_SEATS).prefix(1).after(next);
            let page = if is_descending { query.descending(limit) } else { query.ascending(limit) };
            let mut page = page.unwrap();
            next = page.next.take();
            found.extend(page.keys().iter().map(|key| keys.binary_search(key).unwrap()));
        }
        if is_descending {
            found.reverse();
        }
        assert_eq!(found, Vec::from_iter(0..keys.len()));
    }
}

#[test]
fn a_bound_with_many_nuls_is_right_or_refused() {
    let answered = (940..=960).filter(|nuls| {
        let (kit, key) = (orders(&[]), |end: &str| "\0".repeat(*nuls) + end);
        let keys = ["a", "d", "d\0", "dd", "e"].map(key);
        keys.iter().for_each(|key| kit.entity::<Order>("x").add_seat_to(key).unwrap());
        let query = || kit.index(Order::BY_SEATS).prefix(1).starts_with(&key("d")).ascending(9);
        let page = std::panic::catch_unwind(std::panic::AssertUnwindSafe(query));
        page.is_ok_and(|it| it.map(|page| assert!(page.keys() == keys[1..4], "{nuls}")).is_ok())
    });
    assert_eq!(answered.max(), Some(948));
}

#[test]
fn a_job_calls_entities_with_long_keys() {
    let (kit, keys) = orders_with_long_keys();
    kit.entity::<Order>("x").pay_all("").unwrap();
    kit.advance(Duration::from_secs(2));
    let paid = kit.index(Order::BY_STATUS).prefix(Status::Paid).ascending(100).unwrap();
    assert_eq!((paid.entries.len(), kit.jobs().len()), (keys.len(), 0));
}

pub mod emptied {
    use super::*;

    #[entity(dropped = ["show", "paid_at", "status", "seats", "notes"], index(by_price = [price]))]
    pub struct Order {
        price: u32,
    }

    #[functions]
    impl Order {
        pub fn remove(&mut self) {
            self.delete();
        }
    }
}

#[test]
fn an_entity_with_only_dropped_data_is_listed_until_its_deletion() {
    let kit = orders(&[("a", "lear", None), ("b", "lear", None)]);
    for key in ["c", "d"] {
        kit.entity::<Order>(key).note(Some("only in a map".into())).unwrap();
    }
    kit.take_over(application!(emptied::Order));
    kit.advance(Duration::from_secs(1));
    let keys = || kit.index(emptied::Order::BY_PRICE).ascending(10).unwrap().keys().concat();
    assert_eq!(keys(), "abcd");
    for key in ["a", "c"] {
        kit.entity::<emptied::Order>(key).remove().unwrap();
    }
    assert_eq!(keys(), "bd");
}

pub mod retired {
    use super::*;

    #[entity(dropped = ["paid_at", "status", "seats", "notes"], index(by_name = [show]))]
    pub struct Order {
        show: String,
    }

    #[functions]
    impl Order {}
}

#[test]
fn a_type_without_functions_is_indexed_too() {
    let kit = orders(&[("a", "lear", None), ("b", "lear", None)]);
    kit.entity::<Order>("a").pay().unwrap();
    kit.take_over(application!(retired::Order));
    kit.advance(Duration::from_secs(1));
    assert_eq!(kit.index(retired::Order::BY_NAME).ascending(10).unwrap().keys(), ["a", "b"]);
}
