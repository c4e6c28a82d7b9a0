//! Larkspur's hot spots.

#![expect(unreachable_pub, reason = "clients can call only the functions that are `pub`")]

use std::num::NonZero;

use epochwright::{Result, abort, entity, functions};
use epochwright_engine::testing::SeededRng;

use crate::cluster::{Line, Suite, WARM_UP, Workload};
use crate::{Mode, Options};

const TRADERS: u64 = 10_000;

/// What every call of `price-list` reads, and none writes.
#[entity]
pub struct PriceList {
    prices: Vec<u64>,
}

#[functions]
impl PriceList {
    pub fn publish(&mut self, items: u64) {
        self.prices = (100..100 + items).collect();
    }

    pub fn price(&self, item: usize) -> u64 {
        self.prices[item]
    }

    pub fn require(&self, item: usize) -> Result<()> {
        if item < self.prices.len() { Ok(()) } else { abort("unlisted", "there is no such item") }
    }
}

#[entity]
pub struct Basket {
    total: u64,
}

#[functions]
impl Basket {
    pub fn add(&mut self, item: usize) -> Result<u64> {
        self.total += self.entity::<PriceList>("all").price(item)?;
        Ok(self.total)
    }

    /// It uses no result of the list.
    pub fn count(&mut self, item: usize) -> Result<()> {
        self.total += 1;
        self.entity::<PriceList>("all").require(item)
    }
}

pub(crate) fn workloads(options: &Options) -> Vec<Workload> {
    let suite = Suite {
        application: || larkspur::application().with::<PriceList>().with::<Basket>(),
        calls: options.calls.map_or(2_500, NonZero::get),
    };
    let calls = suite.calls * (WARM_UP + options.epochs());
    let fan_count = if options.mode == Mode::Time { 1_000_000 } else { 50_000 };
    let fund = |n, amount: u64| {
        ("wallet", format!("fan-{n}"), "deposit", format!(r#"{{"amount":{amount}}}"#))
    };
    // One fan in fifty has no money.
    let fans = move || (0..fan_count).filter(|n| n % 50 > 0).map(move |n| fund(n, 1_000_000));
    let fan = move |rng: &mut SeededRng| format!(r#"{{"fan":"fan-{}"}}"#, rng.below(fan_count));
    let buy =
        move |seat, rng: &mut SeededRng| ("seat", format!("seat-{seat}"), "purchase", fan(rng));
    let seats = |count, promoters| {
        (0..count).map(move |n: u64| {
            let offer = format!(r#"{{"price":100,"promoter":"promoter-{}"}}"#, n % promoters);
            ("seat", format!("seat-{n}"), "list", offer)
        })
    };
    let sections = |count: u64| {
        let length = calls * 2 / count;
        let open = (0..count).map(move |n| {
            let keys: Vec<_> = (0..length).map(|i| format!("seat-{}", n * length + i)).collect();
            ("section", n.to_string(), "open", format!(r#"{{"seats":{keys:?}}}"#))
        });
        let rng = &mut SeededRng(0);
        let presold: Vec<_> = (0..calls / 5).map(|_| buy(rng.below(calls * 2), rng)).collect();
        Workload {
            suite,
            name: if count == 1 { "best-available-1" } else { "best-available" },
            setup: Box::new(fans().chain(seats(calls * 2, 1)).chain(open).chain(presold)),
            call: Box::new(move |_, rng| {
                ("section", rng.below(count).to_string(), "best_available", fan(rng))
            }),
        }
    };
    let transfers = |name, funds, exponent: f64| {
        let weights = (1..=TRADERS).scan(0.0, |sum, rank| {
            Some(*sum + (rank as f64).powf(-exponent)).inspect(|next| *sum = *next)
        });
        let weights: Vec<f64> = weights.collect();
        let trader = move |rng: &mut SeededRng| {
            let point = rng.roll() as f64 / u64::MAX as f64 * weights[weights.len() - 1];
            format!("fan-{}", weights.partition_point(|weight| *weight < point))
        };
        let call = move |_, rng: &mut SeededRng| {
            let arguments = format!(r#"{{"amount":{},"to":"{}"}}"#, 1 + rng.below(99), trader(rng));
            ("wallet", trader(rng), "transfer", arguments)
        };
        Workload {
            suite,
            name,
            setup: Box::new((0..TRADERS).map(move |n| fund(n, funds))),
            call: Box::new(call),
        }
    };
    let all_buy = |name, promoters| Workload {
        suite,
        name,
        setup: Box::new(fans().chain(seats(calls, promoters))),
        call: Box::new(buy),
    };
    let baskets = |name, function| Workload {
        suite,
        name,
        setup: Box::new(
            [("price_list", "all".into(), "publish", r#"{"items":500}"#.into())].into_iter(),
        ),
        call: Box::new(move |_, rng| {
            let item = format!(r#"{{"item":{}}}"#, rng.below(500));
            ("basket", rng.below(fan_count).to_string(), function, item)
        }),
    };
    let floor = r#"{"capacity":1000000000,"price":100,"promoter":"promoter-0"}"#;
    vec![
        Workload {
            suite,
            name: "sale",
            setup: Box::new(fans().chain(seats(calls + 5_000, 1))),
            call: Box::new(move |n, rng| buy(n + rng.below(5_000), rng)),
        },
        all_buy("all-buy", 1),
        all_buy("all-buy-1000", 1000),
        baskets("price-list", "add"),
        baskets("price-list-unheard", "count"),
        Workload {
            suite,
            name: "floor",
            setup: Box::new(fans().chain([("floor", "pit".into(), "open", floor.into())])),
            call: Box::new(move |_, rng| ("floor", "pit".into(), "purchase", fan(rng))),
        },
        sections(50),
        sections(1),
        transfers("transfer-uniform", 200, 0.0),
        transfers("transfer-zipf-ample", 1_000_000_000, 0.99),
        transfers("transfer-zipf-tight", 100, 0.99),
        Workload {
            suite,
            name: "mixed",
            setup: Box::new(mixed_setup(calls)),
            call: Box::new(mixed),
        },
        Workload {
            suite,
            name: "sale-beside-mixed",
            setup: Box::new(fans().chain(seats(calls + 5_000, 1)).chain(mixed_setup(calls / 20))),
            call: Box::new(move |n, rng| match n % 20 {
                0 => mixed(n / 20, rng),
                _ => buy(n + rng.below(5_000), rng),
            }),
        },
        // A truly serial chain beside ordinary purchases: one cent, passed from hand to hand.
        Workload {
            suite,
            name: "relay",
            setup: Box::new(fans().chain(seats(calls, 1)).chain([fund(fan_count, 1)])),
            call: Box::new(move |n, rng| match (n % 8, fan_count + n / 8) {
                (0, from) => {
                    let arguments = format!(r#"{{"amount":1,"to":"fan-{}"}}"#, from + 1);
                    ("wallet", format!("fan-{from}"), "transfer", arguments)
                }
                _ => buy(n, rng),
            }),
        },
    ]
}

/// Every few hundred calls, `mixed` moves to a new show: some seats, a floor and a section.
const SHOW_CALLS: u64 = 500;
const SHOW_SEATS: u64 = 64;
const MIXED_FANS: u64 = 200;

fn mixed_setup(calls: u64) -> impl Iterator<Item = Line> {
    let offer = r#""price":2500,"promoter":"m""#;
    let funds = |n| format!(r#"{{"amount":{}}}"#, 1 + n % 10 * 5_000);
    let shows = 0..calls.div_ceil(SHOW_CALLS);
    let seats = (0..shows.end * SHOW_SEATS + 16)
        .map(move |n| ("seat", format!("m{n}"), "list", format!("{{{offer}}}")));
    let floors = (shows.clone())
        .map(move |n| ("floor", format!("m{n}"), "open", format!(r#"{{"capacity":15,{offer}}}"#)));
    let sections = shows.map(|n| {
        let seats = Vec::from_iter((0..20).map(|i| format!("m{}", n * SHOW_SEATS + i * 3)));
        ("section", format!("m{n}"), "open", format!(r#"{{"seats":{seats:?}}}"#))
    });
    let fans = (0..MIXED_FANS).map(move |n| ("wallet", format!("m{n}"), "deposit", funds(n)));
    fans.chain(seats).chain(floors).chain(sections)
}

/// Much like the workload of that name in `larkspur bench`: every function, on few entities.
fn mixed(n: u64, rng: &mut SeededRng) -> Line {
    let (show, key) = (n / SHOW_CALLS, |n: u64| format!("m{n}"));
    let seat = show * SHOW_SEATS + rng.below(SHOW_SEATS);
    let (wallet, to) = (rng.below(MIXED_FANS), key(rng.below(MIXED_FANS)));
    let fan = format!(r#""fan":"m{}""#, (seat + rng.below(2)) % MIXED_FANS);
    let payment = |amount| format!(r#"{{"amount":{amount},"to":"{to}"}}"#);
    let keys = |first, count| Vec::from_iter((first..first + count).map(key));
    match rng.below(100) {
        0..20 => ("seat", key(seat), "purchase", format!("{{{fan}}}")),
        20..34 => ("seat", key(seat), "refund", format!("{{{fan}}}")),
        34..46 => ("wallet", key(wallet), "transfer", payment(1 + rng.below(20_000))),
        46..48 => ("wallet", key(wallet), "deposit", r#"{"amount":10000}"#.into()),
        48..55 => ("promoter", "m".into(), "payout", payment(1 + rng.below(60_000))),
        55..60 => ("floor", key(show), "purchase", format!(r#"{{"fan":"{to}"}}"#)),
        60..65 => ("section", key(show), "best_available", format!(r#"{{"fan":"{to}"}}"#)),
        65..70 => {
            let seats = keys(seat, rng.below(5));
            ("order", key(n), "place", format!(r#"{{{fan},"seats":{seats:?}}}"#))
        }
        70..73 => {
            let wallets = keys(wallet, rng.below(30));
            ("report", key(n), "total", format!(r#"{{"promoters":["m"],"wallets":{wallets:?}}}"#))
        }
        73..82 => ("wallet", key(wallet), "get", "{}".into()),
        82..84 => ("promoter", "m".into(), "get", "{}".into()),
        _ => ("seat", key(seat), "get", "{}".into()),
    }
}
