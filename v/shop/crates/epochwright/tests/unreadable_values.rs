//! A committed call's value can be read again. The call may abort instead, as one that nests too deeply does.

#![allow(unreachable_pub)]

use std::net::IpAddr;

use epochwright::testing::Kit;
use epochwright::{Opaque, application, entity, functions, value};

#[value]
#[serde(tag = "kind")]
pub enum Entry {
    Deposit { cents: u64 },
    Login { from: IpAddr },
    Transfer { wei: u128 },
}

#[value]
pub struct Note {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    tags: Vec<String>,
}

#[entity]
pub struct Account {
    history: Vec<Entry>,
    notes: Vec<Note>,
}

#[functions]
impl Account {
    pub fn deposit(&mut self, cents: u64) {
        self.history.push(Entry::Deposit { cents });
    }

    pub fn log_in(&mut self, from: IpAddr) {
        self.history.push(Entry::Login { from });
    }

    pub fn transfer(&mut self, wei: u64) {
        self.history.push(Entry::Transfer { wei: wei.into() });
    }

    pub fn note(&mut self, tags: Vec<String>) {
        self.notes.push(Note { tags });
    }

    pub fn items(&self) -> usize {
        self.history.len() + self.notes.len()
    }
}

fn keeps_earlier_items(write: impl Fn(&Kit) -> bool) {
    let kit = Kit::new(application!(Account));
    let account = kit.entity::<Account>("ada");
    account.deposit(100).unwrap();
    account.note(vec!["new".into()]).unwrap();
    let has_committed = write(&kit);
    assert_eq!(account.items(), Ok(2 + usize::from(has_committed)));
}

#[test]
fn control() {
    keeps_earlier_items(|kit| kit.entity::<Account>("ada").deposit(1).is_ok());
}

/// JSON writes and reads this value. MessagePack writes an address in a compact form, and serde
/// reads a tagged enum as if it were text. A `Uuid` has two forms too.
#[test]
fn an_address_in_a_tagged_enum() {
    keeps_earlier_items(|kit| kit.entity::<Account>("ada").log_in([10, 0, 0, 1].into()).is_ok());
}

#[test]
fn a_wide_integer_in_a_tagged_enum() {
    keeps_earlier_items(|kit| kit.entity::<Account>("ada").transfer(5).is_ok());
}

#[test]
fn a_member_that_is_left_out_when_empty() {
    keeps_earlier_items(|kit| kit.entity::<Account>("ada").note(Vec::new()).is_ok());
}

#[test]
fn a_wrapped_type_is_compared_by_its_equality_and_not_by_its_text() {
    #[derive(Clone, Default, PartialEq, serde::Serialize, serde::Deserialize)]
    pub struct Basket {
        items: Vec<u8>,
        #[serde(skip)]
        total: u8,
    }

    impl std::fmt::Debug for Basket {
        fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
            write!(out, "room for {}", self.items.capacity())
        }
    }

    #[entity]
    pub struct Cart {
        basket: Opaque<Basket>,
    }

    #[functions]
    impl Cart {
        pub fn set(&mut self, total: u8) {
            self.basket.items.reserve(1000);
            self.basket.total = total;
        }
    }

    let kit = Kit::new(application!(Cart));
    assert_eq!(kit.entity::<Cart>("ada").set(0), Ok(()));
    assert_eq!(kit.entity::<Cart>("ada").set(3).unwrap_err().code, "bad_field");
}

#[test]
fn the_order_of_hashes_does_not_count_in_a_map_that_is_stored_sorted() {
    type Stock = std::collections::HashMap<String, u8>;

    fn sorted<S: serde::Serializer>(stock: &Stock, out: S) -> Result<S::Ok, S::Error> {
        out.collect_map(std::collections::BTreeMap::from_iter(stock))
    }

    #[derive(Clone, Default, PartialEq, serde::Serialize, serde::Deserialize)]
    pub struct Shelves(#[serde(serialize_with = "sorted")] Stock);

    #[entity]
    pub struct Store {
        shelves: Opaque<Shelves>,
    }

    #[functions]
    impl Store {
        pub fn fill(&mut self) {
            self.shelves = Opaque(Shelves((0..100).map(|it| (it.to_string(), it)).collect()));
        }
    }

    assert_eq!(Kit::new(application!(Store)).entity::<Store>("ada").fill(), Ok(()));
}

/// If the value were shared, the cell would be full or not depending on the worker's earlier calls.
#[test]
fn a_lazy_cell_in_a_large_value_does_not_outlive_its_call() {
    #[derive(Clone, Default, PartialEq, serde::Serialize, serde::Deserialize)]
    pub struct Prices {
        #[serde(skip)]
        highest: std::sync::OnceLock<Option<u32>>,
        all: Vec<u32>,
    }

    #[entity]
    pub struct Store {
        prices: Opaque<Prices>,
    }

    #[functions]
    impl Store {
        pub fn add(&mut self, count: u32) {
            self.prices.all.extend(0..count);
        }

        pub fn highest(&self) -> Option<u32> {
            *self.prices.highest.get_or_init(|| self.prices.all.iter().copied().max())
        }
    }

    let kit = Kit::new(application!(Store));
    let store = kit.entity::<Store>("ada");
    store.add(5000).unwrap();
    assert_eq!(store.highest(), Ok(Some(4999)));
    assert_eq!(store.add(1), Ok(()));
}
