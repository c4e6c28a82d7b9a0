//! Random values cross each boundary unchanged, or are refused.

#![allow(unreachable_pub)]

use std::collections::BTreeMap;
use std::time::Duration;

use epochwright::testing::Kit;
use epochwright::{Attempt, Result, SortedMap, action, application, entity, functions, value};

/// Its variants combine into types of any depth.
#[value]
pub enum Tree {
    Unit(Option<()>),
    Float(f64),
    Narrow(f32),
    Wide(i128),
    Text(String),
    Even(Even),
    Maybe(Option<Option<Box<Tree>>>),
    List(Vec<Tree>),
    Map(BTreeMap<i8, Tree>),
    Untagged(Box<Untagged>),
    Tagged(Box<Tagged>),
}

#[value]
#[serde(untagged)]
pub enum Untagged {
    Small(u8),
    Large(u64),
    Other(Tree),
}

#[value]
#[serde(tag = "kind")]
pub enum Tagged {
    Only { inside: Tree },
}

#[value]
#[serde(try_from = "u8", into = "u8")]
pub struct Even(u8);

impl TryFrom<u8> for Even {
    type Error = &'static str;

    fn try_from(number: u8) -> Result<Self, Self::Error> {
        number.is_multiple_of(2).then_some(Self(number)).ok_or("it is odd")
    }
}

impl From<Even> for u8 {
    fn from(even: Even) -> Self {
        even.0
    }
}

fn draw(seed: u64) -> Tree {
    let [kind, a, b] =
        [0, 1, 2].map(|it| xxhash_rust::xxh3::xxh3_64_with_seed(&seed.to_le_bytes(), it));
    let float = [f64::from_bits(b), -0.0, 0.1, 1e39, f64::NAN][a as usize % 5];
    match kind % 13 {
        0 => Tree::Unit(a.is_multiple_of(2).then_some(())),
        1 => Tree::Float(float),
        2 => Tree::Narrow(float as f32),
        3 => Tree::Wide(i128::from(a as i64) << (b % 64)),
        4 => Tree::Text(a.to_le_bytes().map(char::from).iter().collect()),
        5 => Tree::Even(Even(a as u8)),
        6 => Tree::Maybe((a % 4 > 0).then(|| (a % 4 > 1).then(|| draw(b).into()))),
        7 => Tree::List(vec![draw(a), draw(b)]),
        8 => Tree::Map([(a as i8, draw(b))].into()),
        9 => Tree::Untagged(Untagged::Small(a as u8).into()),
        10 => Tree::Untagged(Untagged::Large(a % 512).into()),
        11 => Tree::Untagged(Untagged::Other(draw(a)).into()),
        _ => Tree::Tagged(Tagged::Only { inside: draw(a) }.into()),
    }
}

#[action]
async fn describe(_: Attempt, tree: Tree) -> action::Result<String> {
    Ok(format!("{tree:?}"))
}

#[action(attempts = 1)]
async fn make(_: Attempt, seed: u64) -> action::Result<Tree> {
    Ok(draw(seed))
}

#[entity]
pub struct Relay {
    arrived: Option<String>,
    keys: SortedMap<String, bool>,
}

#[functions]
impl Relay {
    pub fn take(&mut self, tree: Tree) {
        self.arrived = Some(format!("{tree:?}"));
    }

    pub fn note(&mut self, text: String) {
        self.arrived = Some(text);
    }

    pub fn give(&self, seed: u64) -> Tree {
        draw(seed)
    }

    pub fn send(&mut self, way: &str, seed: u64) -> Result<()> {
        let (key, tree) = (self.key().to_owned(), draw(seed));
        match way {
            "argument" => self.entity::<Relay>(&key).take(tree)?,
            "result" => self.take(self.entity::<Relay>("other").give(seed)?),
            "timer" => self.after(Duration::ZERO).take(tree),
            "job" => {
                self.keys.insert(key, true);
                self.for_each::<Relay>(self.keys.all()).take(tree);
            }
            "action" => drop(self.start(describe(tree).then(Self::note))),
            _ => drop(self.start(make(seed).then(Self::take))),
        }
        Ok(())
    }

    pub fn arrived(&self) -> Option<String> {
        self.arrived.clone()
    }
}

const SEEDS: u64 = 100;

fn check(way: &str, arrival: impl Fn(u64) -> Option<String>) {
    let arrived = (0..SEEDS).filter_map(|seed| Some((seed, arrival(seed)?)));
    let is_same = |(seed, text): &(u64, String)| {
        assert_eq!(*text, format!("{:?}", draw(*seed)), "{way}, seed {seed}");
    };
    assert!(arrived.inspect(is_same).count() as u64 > SEEDS / 2, "{way} refuses too much");
}

#[tokio::test]
async fn a_value_arrives_as_it_was_given_or_not_at_all() {
    for way in ["argument", "result", "timer", "job", "action", "action's result"] {
        let kit = Kit::new(application!(Relay; actions = [describe, make]));
        let relay = |seed: u64| kit.entity::<Relay>(&seed.to_string());
        (0..SEEDS).for_each(|seed| drop(relay(seed).send(way, seed)));
        kit.advance(Duration::from_secs(1));
        kit.run_jobs();
        kit.run_actions().await;
        check(way, |seed| relay(seed).arrived().unwrap());
    }
    let kit = Kit::new(application!(Relay));
    check("reply", |seed| Some(format!("{:?}", kit.entity::<Relay>("a").give(seed).ok()?)));
}
