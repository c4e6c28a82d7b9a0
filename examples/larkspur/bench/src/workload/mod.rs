//! The workloads. Each is a pure function from a seed and a call's number to that call, so any
//! thread on any machine can make its share, and the set-up can see in advance what is needed.

mod best_available;
mod closings;
mod footprint;
mod holds;
mod mixed;
mod plain;
mod sale;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

pub(crate) use footprint::{Calls, Footprint};

use crate::call::{Call, Span};
use crate::history::RequestKind;
use crate::options::Scale;
use crate::schedule::Schedule;

const FANS: u32 = 9_000_000;
const AMPLE_FUNDS: i64 = 10_000_000_000;
/// A read targets the entity of one of this many nearby calls.
const NEARBY_CALLS: u64 = 4096;
const TOP_PRICE: u32 = 12_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Workload {
    Sale,
    AllBuy,
    Floor,
    BestAvailable,
    Transfer,
    Reports,
    Mixed,
    Profiles,
    Closings,
    Hold,
    Lapse,
}

impl Workload {
    pub(crate) fn has_holds(self) -> bool {
        matches!(self, Self::Hold | Self::Lapse)
    }
}

/// What sets one workload apart from the others.
trait Traffic: Sync {
    fn fans(&self) -> u32;

    fn call(&self, number: u64, rng: &mut SmallRng) -> Call;

    /// A further use of an ID, to be sent along with a call.
    fn duplicate(&self, _rng: &mut SmallRng) -> Option<Duplicate> {
        None
    }

    fn funds(&self, _wallet: u32) -> i64 {
        AMPLE_FUNDS
    }

    /// Whether the load depends on the wallets' balances.
    fn spends(&self) -> bool {
        true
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
    fn presales(&self, _rng: &mut SmallRng) -> Vec<Call> {
        Vec::new()
    }
}

enum Duplicate {
    Repeat,
    /// The same ID with a different call. If it overtakes the original, it is the one that runs.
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
    pub(crate) fn new(workload: Workload, scale: &Scale, seed: u64, schedule: &Schedule) -> Self {
        let (calls, rate) = (schedule.calls(), schedule.peak_rate());
        let fans = scale.fans.unwrap_or(FANS);
        let traffic: Box<dyn Traffic> = match workload {
            Workload::Sale => Box::new(sale::Sale::new(fans, scale)),
            Workload::AllBuy => Box::new(plain::AllBuy { fans }),
            Workload::Floor => Box::new(plain::Floor { fans, capacity: calls as u32 }),
            Workload::BestAvailable => {
                Box::new(best_available::BestAvailable { fans, sections: scale.sections, calls })
            }
            Workload::Transfer => Box::new(plain::Transfer::new(scale)),
            Workload::Reports => Box::new(plain::Reports { wallets: scale.report_wallets }),
            Workload::Profiles => Box::new(plain::Profiles::new(scale)),
            Workload::Closings => Box::new(closings::Closings::new(scale)),
            Workload::Mixed => Box::new(mixed::Mixed::new(scale, calls)),
            Workload::Hold => Box::new(holds::Holds::new(scale, rate)),
            Workload::Lapse => {
                let together = scale.together.then_some(rate);
                Box::new(holds::Lapses { fans, seconds: scale.hold_seconds, together })
            }
        };
        Self { traffic, scale: scale.clone(), seed, calls }
    }

    pub(crate) fn call(&self, number: u64) -> Call {
        self.traffic.call(number, &mut self.rng(number, 0))
    }

    /// The ID to use again along with this call, and how. The ID is a multiple of `parts` earlier,
    /// so that the same part, and so the same clock, times all uses of an ID.
    pub(crate) fn duplicate(&self, number: u64, parts: u64) -> Option<(u64, RequestKind)> {
        let rng = &mut self.rng(number, 1);
        let duplicate = self.traffic.duplicate(rng)?;
        // Every order of magnitude is equally likely, from "still running" to "before the last
        // crash".
        let age = ((number / parts + 2) as f64).powf(rng.random()) as u64 - 1;
        let id = number - age.min(number / parts) * parts;
        let ask = match (duplicate, self.call(id)) {
            (Duplicate::Lookup, _) => RequestKind::Lookup,
            (Duplicate::Repeat, call) => RequestKind::Call(call),
            (Duplicate::Reuse, Call::Transfer { wallet, to, amount }) => {
                RequestKind::Call(Call::Transfer { wallet, to, amount: amount + 1 })
            }
            (Duplicate::Reuse, Call::Purchase { seat, fan }) => {
                RequestKind::Call(Call::Refund { seat, fan })
            }
            (Duplicate::Reuse, _) => RequestKind::Call(Call::GetWallet { wallet: 0 }),
        };
        Some((id, ask))
    }

    /// The read with this number. It is due together with call number `near`, and reads what a
    /// nearby call changes, so that a stale answer would be a wrong one.
    pub(crate) fn read(&self, number: u64, near: u64) -> Call {
        let shift = self.rng(number, 3).random_range(0..NEARBY_CALLS);
        match self.call((near + NEARBY_CALLS / 4).saturating_sub(shift).min(self.calls - 1)) {
            Call::Purchase { seat, .. } | Call::Refund { seat, .. } | Call::List { seat, .. } => {
                Call::GetSeat { seat }
            }
            Call::Deposit { wallet, .. } | Call::Transfer { wallet, .. } => {
                Call::GetWallet { wallet }
            }
            Call::SetProfile { wallet, .. } | Call::Close { wallet } => Call::GetProfile { wallet },
            Call::Payout { promoter, .. } => Call::GetPromoter { promoter },
            Call::OpenFloor { floor, .. } | Call::PurchaseFloor { floor, .. } => {
                Call::GetFloor { floor }
            }
            Call::OpenSection { section, .. } | Call::BestAvailable { section, .. } => {
                Call::GetSection { section }
            }
            Call::Order { fan, .. } => Call::Report {
                wallets: Span::consecutive(fan.saturating_sub(8), 9),
                promoters: Span::consecutive(0, 1),
            },
            Call::PlaceHold { hold, .. } | Call::ConfirmHold { hold } => Call::GetHold { hold },
            read @ (Call::GetProfile { .. }
            | Call::GetHold { .. }
            | Call::GetWallet { .. }
            | Call::GetPromoter { .. }
            | Call::GetTicket { .. }
            | Call::GetSeat { .. }
            | Call::GetFloor { .. }
            | Call::GetSection { .. }
            | Call::Report { .. }) => read,
        }
    }

    /// A wallet that the workload never uses.
    pub(crate) fn spare_wallet(&self) -> u32 {
        self.traffic.fans()
    }

    fn rng(&self, number: u64, stream: u64) -> SmallRng {
        let key = (number * 4 + stream).to_le_bytes();
        SmallRng::seed_from_u64(xxhash_rust::xxh3::xxh3_64_with_seed(&key, self.seed))
    }
}

fn price(seat: u32) -> u32 {
    TOP_PRICE - seat % 101 * 100
}
