//! The workloads. Each is a pure function from a seed and a call's number to that call, so any
//! thread on any machine can make its share, and the set-up can see in advance what is needed.

mod best_available;
mod footprint;
mod mixed;
mod plain;
mod sale;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

pub(crate) use footprint::{Calls, Footprint};

use crate::call::Call;
use crate::history::Ask;
use crate::options::Scale;

const FANS: u32 = 9_000_000;
const AMPLE_FUNDS: i64 = 10_000_000_000;
const TOP_PRICE: u32 = 12_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Workload {
    Sale,
    AllBuy,
    Floor,
    BestAvailable,
    Transfer,
    Reports,
    Mixed,
}

/// What sets one workload apart from the others.
trait Traffic: Sync {
    fn fans(&self) -> u32;

    fn call(&self, number: u64, dice: &mut SmallRng) -> Call;

    /// A further use of an ID, to be sent along with a call.
    fn echo(&self, _dice: &mut SmallRng) -> Option<Echo> {
        None
    }

    fn funds(&self, _wallet: u32) -> i64 {
        AMPLE_FUNDS
    }

    /// Whether the set-up lists this seat, if the load names it.
    fn lists(&self, _seat: u32) -> bool {
        true
    }

    /// The calls that open floors and sections.
    fn openings(&self) -> Vec<Call> {
        Vec::new()
    }

    /// Purchases made between the rest of the set-up and the load.
    fn presales(&self, _dice: &mut SmallRng) -> Vec<Call> {
        Vec::new()
    }
}

enum Echo {
    Repeat,
    /// The same ID with another call. If it overtakes the original, it is the one that counts.
    Reuse,
    Lookup,
}

/// A workload with its seed and size.
pub(crate) struct Script {
    traffic: Box<dyn Traffic>,
    scale: Scale,
    seed: u64,
    calls: u64,
}

impl Script {
    pub(crate) fn new(workload: Workload, scale: &Scale, seed: u64, calls: u64) -> Self {
        let fans = scale.fans.unwrap_or(FANS);
        let traffic: Box<dyn Traffic> = match workload {
            Workload::Sale => Box::new(sale::Sale::new(fans, scale.seats)),
            Workload::AllBuy => Box::new(plain::AllBuy { fans }),
            Workload::Floor => Box::new(plain::Floor { fans, capacity: calls as u32 }),
            Workload::BestAvailable => {
                Box::new(best_available::BestAvailable { fans, sections: scale.sections, calls })
            }
            Workload::Transfer => Box::new(plain::Transfer::new(scale)),
            Workload::Reports => Box::new(plain::Reports { wallets: scale.report_wallets }),
            Workload::Mixed => Box::new(mixed::Mixed::new(scale, calls)),
        };
        Self { traffic, scale: scale.clone(), seed, calls }
    }

    pub(crate) fn call(&self, number: u64) -> Call {
        self.traffic.call(number, &mut self.dice(number, 0))
    }

    /// The ID to use again along with this call, and how. It goes back a whole number of `parts`,
    /// so that one clock times all the uses of an ID.
    pub(crate) fn echo(&self, number: u64, parts: u64) -> Option<(u64, Ask)> {
        let dice = &mut self.dice(number, 1);
        let echo = self.traffic.echo(dice)?;
        // Every order of magnitude is as likely, from "still running" to "before the last crash".
        let age = ((number / parts + 2) as f64).powf(dice.random()) as u64 - 1;
        let id = number - age.min(number / parts) * parts;
        let ask = match (echo, self.call(id)) {
            (Echo::Lookup, _) => Ask::Lookup,
            (Echo::Repeat, call) => Ask::Call(call),
            (Echo::Reuse, Call::Transfer { wallet, to, amount }) => {
                Ask::Call(Call::Transfer { wallet, to, amount: amount + 1 })
            }
            (Echo::Reuse, Call::Purchase { seat, fan }) => Ask::Call(Call::Refund { seat, fan }),
            (Echo::Reuse, _) => Ask::Call(Call::GetWallet { wallet: 0 }),
        };
        Some((id, ask))
    }

    /// A wallet that the workload never uses.
    pub(crate) fn spare_wallet(&self) -> u32 {
        self.traffic.fans()
    }

    fn dice(&self, number: u64, stream: u64) -> SmallRng {
        let key = (number * 4 + stream).to_le_bytes();
        SmallRng::seed_from_u64(xxhash_rust::xxh3::xxh3_64_with_seed(&key, self.seed))
    }
}

fn price(seat: u32) -> u32 {
    TOP_PRICE - seat % 101 * 100
}
