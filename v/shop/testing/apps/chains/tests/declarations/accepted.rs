//! Types that must compile as stored ones, and what their declarations prove.

use std::marker::PhantomData;

use epochwright::glue::Proof;
use epochwright::testing::{Kit, json};

use super::*;

#[test]
fn the_types_of_common_crates_are_stored() {
    #[value]
    struct Sale {
        id: uuid::Uuid,
        at: chrono::DateTime<chrono::FixedOffset>,
        day: time::Date,
        paid: Option<jiff::Timestamp>,
        price: rust_decimal::Decimal,
        rate: bigdecimal::BigDecimal,
        link: url::Url,
        scan: bytes::Bytes,
        seats: smallvec::SmallVec<[u8; 2]>,
        #[serde(flatten)]
        rest: indexmap::IndexMap<String, serde_json::Value>,
    }
    let value = json!({
        "id": "67e55044-10b1-426f-9247-bb680e5fe0c8", "at": "2027-01-08T09:00:00+01:00",
        "day": [2027, 8], "paid": "2027-01-08T09:00:00Z", "price": "1.50", "rate": "0.125",
        "link": "https://example.com/", "scan": [1, 2], "seats": [3], "note": {"a": [1.5, null]},
    });
    let kit = Kit::new(version!(Purse() { it: Option<Sale> }));
    kit.call("purse", "ada", "set", json!({"value": value})).unwrap();
    assert_eq!(kit.call("purse", "ada", "get", json!({})), Ok(value));

    let schema = schemars::schema_for!(Sale).to_value();
    assert_eq!(schema["properties"]["id"]["format"], "uuid");
    assert!(!schema["required"].as_array().unwrap().contains(&json!("paid")));
}

#[test]
#[rustfmt::skip]
fn only_a_type_that_cannot_lose_anything_is_not_read_back() {
    fn is_proved<T: Value>() -> bool {
        Proof::of(Type::of::<T>()).round_trips
    }
    #[derive(Clone, Debug, PartialEq, schemars::JsonSchema)] struct Marker;
    #[value] struct Id<T>(u64, PhantomData<T>);
    #[value] enum Never {}
    #[value] #[serde(rename_all = "camelCase")] struct Order<T: Default> {
        #[serde(default, alias = "items")] order_lines: Vec<(T, f64)>,
        #[serde(default)] first: T,
        #[cfg(any())] absent: Missing,
        #[cfg_attr(any(), serde(skip))] paid: Option<Duration>,
    }
    #[value] struct Tree { branches: Vec<Branch> }
    #[value] struct Branch(Option<Box<Tree>>, Vec<Self>);
    #[value] struct Endless(Option<Box<Endless>>);
    #[value] struct Skipping { #[cfg_attr(test, serde(skip))] a: u8 }

    assert!(is_proved::<(Id<Marker>, Option<Never>, Option<Order<u128>>, Result<(), String>)>());
    assert!(!is_proved::<Tree>() && !is_proved::<Branch>() && !is_proved::<Endless>());
    assert!(!is_proved::<Order<Option<Option<u8>>>>() && !is_proved::<Option<Arc<()>>>());
    assert!(!is_proved::<Skipping>() && !is_proved::<Stage>() && !is_proved::<Opaque<u8>>());
    assert!(!is_proved::<serde_json::Value>());
    assert!(shape::<(Tree, Endless)>().contains("Endless"));
}

#[test]
#[rustfmt::skip]
fn a_type_that_is_not_stored_needs_no_declaration() {
    #[derive(serde::Serialize, serde::Deserialize)] struct FromClient { n: u8 }
    #[derive(PartialEq, serde::Serialize, serde::Deserialize)] struct Passed { #[serde(skip)] n: u8 }
    #[entity] struct Desk;
    #[functions]
    impl Desk {
        pub fn take(&self, it: FromClient) -> epochwright::Result<FromClient> {
            self.entity::<Desk>("other").pass(&Passed { n: it.n })?;
            Ok(it)
        }

        pub fn pass(&self, _it: &Passed) {}
    }
    let kit = Kit::new(application!(Desk));
    let take = |n| kit.entity::<Desk>("a").take(FromClient { n }).map(|it| it.n).map_err(|it| it.code);
    assert_eq!([take(0), take(1)], [Ok(0), Err("unreadable_arguments".into())]);
}
