//! An argument, a result or an event arrives as it was sent, or its transaction aborts.

#![allow(unreachable_pub)]

use std::time::Duration;

use epochwright::client::{Call, Client, Entities, Error};
use epochwright::testing::{Kit, json};
use epochwright::{Result, application, entity, functions, value};

#[value]
pub enum Sample {
    Number(Option<f64>),
    Patch(Option<Option<String>>),
    Either(Either),
    Hidden {
        #[serde(skip)]
        secret: u8,
    },
    Sparse {
        #[serde(skip_serializing_if = "Vec::is_empty")]
        tags: Vec<u8>,
    },
}

#[value]
#[serde(untagged)]
pub enum Either {
    Small(u32),
    Large(u64),
}

/// JSON carries the first of each pair, and not the second.
fn sample(pair: usize, is_lossy: bool) -> Sample {
    let pairs = [
        [Some(-0.1), Some(f64::NAN)].map(Sample::Number),
        [None, Some(f64::NEG_INFINITY)].map(Sample::Number),
        [None, Some(None)].map(Sample::Patch),
        [Either::Small(5), Either::Large(5)].map(Sample::Either),
        [0, 7].map(|secret| Sample::Hidden { secret }),
        [vec![1], vec![]].map(|tags| Sample::Sparse { tags }),
    ];
    pairs[pair][usize::from(is_lossy)].clone()
}

#[entity]
pub struct Relay;

#[functions]
impl Relay {
    pub fn take(&self, _all: &[Sample]) {}

    pub fn give(&self, pair: usize, is_lossy: bool) -> Sample {
        sample(pair, is_lossy)
    }

    pub fn pass(&self, way: &str, pair: usize, is_lossy: bool) -> Result<()> {
        let (value, other) = (sample(pair, is_lossy), self.entity::<Relay>("other"));
        match way {
            "argument" => other.take(&[value])?,
            "timer" => self.after(Duration::from_secs(1)).take(&[value]),
            "result" => assert_eq!(other.give(pair, is_lossy)?, value),
            _ => self.emit("samples", value),
        }
        Ok(())
    }
}

#[test]
fn what_json_would_change_does_not_reach_another_function() {
    let kit = Kit::new(application!(Relay));
    let ways = [("argument", "arguments"), ("timer", "arguments"), ("result", "result")];
    for (pair, (way, what)) in (0..6).flat_map(|pair| ways.map(|way| (pair, way))) {
        let pass = |is_lossy| kit.entity::<Relay>("a").pass(way, pair, is_lossy);
        assert_eq!(pass(false), Ok(()), "{way} {pair}");
        let code = pass(true).map_err(|refusal| refusal.code);
        assert_eq!(code, Err(format!("unreadable_{what}")), "{way} {pair}");
    }
}

#[test]
fn no_client_gets_the_json_of_another_value_and_no_topic_loses_a_number() {
    let kit = Kit::new(application!(Relay));
    for pair in 0..6 {
        let result = kit.call("relay", "a", "give", json!({"pair": pair, "is_lossy": true}));
        assert_eq!(result.ok(), (pair >= 4).then(|| json!(sample(pair, true))));
        assert_eq!(kit.entity::<Relay>("a").pass("event", pair, true).is_ok(), pair >= 4);
    }
}

#[tokio::test]
async fn a_client_does_not_send_what_json_would_change() {
    let client = Client::new(["http://127.0.0.1:1"]).unwrap();
    for pair in 0..5 {
        let sent = client.entity::<Relay>("a").take(&[sample(pair, true)]).await;
        assert!(matches!(sent, Err(Error::Usage(_))), "{pair}: {sent:?}");
    }
    for (pair, is_lossy) in [(0, false), (0, true), (1, false), (1, true)] {
        let by_name = Call::new("relay", "a", "take", &sample(pair, is_lossy));
        assert_eq!(by_name.is_err(), is_lossy, "{pair}");
    }
}

#[test]
fn a_client_sends_an_infinity_that_its_type_writes_as_text() {
    struct Limit;
    impl serde::Serialize for Limit {
        fn serialize<S: serde::Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
            match out.is_human_readable() {
                true => out.serialize_str("inf"),
                false => out.serialize_f64(f64::INFINITY),
            }
        }
    }
    let arguments = std::collections::BTreeMap::from([("max", Some(Limit)), ("min", None)]);
    assert!(Call::new("relay", "a", "take", &arguments).is_ok());
}

#[test]
#[should_panic = "JSON cannot carry the argument"]
fn neither_does_a_test() {
    Kit::new(application!(Relay)).entity::<Relay>("a").take(&[sample(2, true)]).ok();
}

#[test]
fn no_topic_gets_the_json_of_another_value() {
    let emitted = Kit::new(application!(Relay)).entity::<Relay>("a").pass("event", 2, true);
    assert!(emitted.is_err(), "it was emitted");
}

#[test]
fn a_client_does_not_send_a_whole_float_that_would_arrive_as_another_variant() {
    #[value]
    #[serde(untagged)]
    pub enum Discount {
        Cents(u32),
        Factor(f64),
    }

    #[entity]
    pub struct Till;

    #[functions]
    impl Till {
        pub fn is_factor(&self, discount: Discount, _rate: f64) -> bool {
            matches!(discount, Discount::Factor(_))
        }

        pub fn ask(&self) -> Result<bool> {
            self.entity::<Till>("other").is_factor(Discount::Factor(2.0), 1.0)
        }
    }

    let kit = Kit::new(application!(Till));
    let till = || kit.entity::<Till>("a");
    assert_eq!(till().is_factor(Discount::Cents(2), -0.0), Ok(false));
    assert_eq!(till().is_factor(Discount::Factor(2.5), 1.5e300), Ok(true));
    assert_eq!(till().ask(), Ok(true));
    let send = std::panic::AssertUnwindSafe(|| till().is_factor(Discount::Factor(2.0), 1.0));
    let refusal = std::panic::catch_unwind(send).unwrap_err().downcast::<String>().unwrap();
    assert!(refusal.contains("would arrive as an integer"), "{refusal}");
}

#[cfg(feature = "indexmap")]
#[tokio::test]
async fn a_client_does_not_send_a_map_that_a_gateway_would_sort() {
    use indexmap::IndexMap;

    #[derive(serde::Serialize, serde::Deserialize, PartialEq)]
    pub struct Queues(std::collections::HashMap<char, IndexMap<u32, serde_json::Value>>);

    #[entity]
    pub struct Show;

    #[functions]
    impl Show {
        pub fn first(&self, queue: IndexMap<u32, serde_json::Value>) -> Option<u32> {
            queue.keys().next().copied()
        }

        pub fn count(&self, queues: Queues) -> usize {
            queues.0.len()
        }

        pub fn ask(&self) -> Result<Option<u32>> {
            self.entity::<Show>("other").first(queue([2, 1]))
        }
    }

    fn queue(fans: [u32; 2]) -> IndexMap<u32, serde_json::Value> {
        fans.map(|fan| (fan, json!(1.0))).into()
    }
    let queues = |fans| Queues(('a'..='z').map(|gate| (gate, queue(fans))).collect());
    let client = Client::new(["http://127.0.0.1:1"]).unwrap();
    for fans in [[2, 1], [9, 10]] {
        let sent = client.entity::<Show>("a").first(queue(fans)).await;
        assert!(matches!(sent, Err(Error::Usage(_))), "{sent:?}");
    }
    let kit = Kit::new(application!(Show));
    assert_eq!(kit.entity::<Show>("a").first(queue([1, 2])), Ok(Some(1)));
    assert_eq!(kit.entity::<Show>("a").count(queues([1, 2])), Ok(26));
    assert_refused_for_its_order(|| kit.entity::<Show>("a").count(queues([2, 1])));
    assert_eq!(kit.entity::<Show>("a").ask(), Ok(Some(2)));
}

#[cfg(feature = "indexmap")]
fn assert_refused_for_its_order<T: std::fmt::Debug>(send: impl FnOnce() -> T) {
    let panic = std::panic::catch_unwind(std::panic::AssertUnwindSafe(send)).unwrap_err();
    let message = panic.downcast::<String>().unwrap();
    assert!(message.contains("a gateway would sort"), "{message}");
}

#[cfg(feature = "indexmap")]
#[test]
fn a_flattened_map_is_refused_only_if_it_keeps_an_order_that_a_gateway_would_change() {
    use std::collections::{BTreeMap, HashMap};

    use indexmap::IndexMap;

    #[derive(serde::Serialize, serde::Deserialize, PartialEq)]
    pub struct Flat<Map> {
        name: String,
        #[serde(flatten)]
        fans: Map,
    }
    type Queue = Flat<IndexMap<String, u8>>;
    type Fixed = std::hash::BuildHasherDefault<std::hash::DefaultHasher>;
    type Crowd = Flat<HashMap<String, u8>>;

    #[entity]
    pub struct Show;

    #[functions]
    impl Show {
        pub fn first(&self, both: (Queue, Vec<Crowd>)) -> Option<String> {
            both.0.fans.into_keys().next()
        }

        pub fn count(&self, sorted: Flat<BTreeMap<std::cmp::Reverse<String>, u8>>) -> usize {
            sorted.fans.len()
        }

        pub fn count_fixed(&self, fixed: Flat<HashMap<String, u8, Fixed>>) -> usize {
            fixed.fans.len()
        }
    }

    fn flat<K: Clone, Map: FromIterator<(K, u8)>>(fans: [K; 2]) -> Flat<Map> {
        Flat { name: "gate".into(), fans: fans.into_iter().zip(1..).collect() }
    }
    let kit = Kit::new(application!(Show));
    let first = |fans: [&str; 2], crowds| {
        let crowds = (0..crowds % 4).map(|_| flat(["zed", "amy"].map(String::from))).collect();
        kit.entity::<Show>("a").first((flat(fans.map(String::from)), crowds))
    };
    (0..200).for_each(|crowds| assert_eq!(first(["amy", "zed"], crowds), Ok(Some("amy".into()))));
    (0..8).for_each(|crowds| assert_refused_for_its_order(|| first(["zed", "amy"], crowds)));
    let reversed = flat(["amy", "zed"].map(|it| std::cmp::Reverse(it.to_owned())));
    assert_eq!(kit.entity::<Show>("a").count(reversed), Ok(2));
    for fans in (0..100).map(|n| [format!("zed{n}"), format!("amy{n}")]) {
        assert_eq!(kit.entity::<Show>("a").count_fixed(flat(fans)), Ok(2));
    }
}

/// A known issue: see journal/bugs/B67.md.
#[test]
#[should_panic = "a gateway would sort"]
fn a_flattened_map_with_a_fixed_hasher_may_have_a_key_that_names_an_outer_member() {
    use std::collections::HashMap;
    use std::hash::{BuildHasherDefault, DefaultHasher};

    #[derive(serde::Serialize, serde::Deserialize, PartialEq)]
    pub struct Extras {
        #[serde(flatten)]
        counts: HashMap<String, u8, BuildHasherDefault<DefaultHasher>>,
    }

    #[derive(serde::Serialize, serde::Deserialize, PartialEq)]
    pub struct Order {
        id: u8,
        extras: Extras,
    }

    #[entity]
    pub struct Show;

    #[functions]
    impl Show {
        pub fn count(&self, order: Order) -> usize {
            order.extras.counts.len()
        }
    }

    let kit = Kit::new(application!(Show));
    for other in 0..100 {
        let counts = [("id".to_owned(), 1), (format!("a{other}"), 2)].into_iter().collect();
        let order = Order { id: 1, extras: Extras { counts } };
        assert_eq!(kit.entity::<Show>("a").count(order), Ok(2));
    }
}
