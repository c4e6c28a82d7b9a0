//! The entities that a run will touch: the set-up creates them, and the closing reads visit them.

use fixedbitset::FixedBitSet;

use super::{Script, price};
use crate::call::{Call, Profile};

/// The most bytes of profiles to read back.
const PROFILE_READS: u64 = 1_000_000_000;

/// Calls that can be sent in any order. Every thread runs through its own copy and takes its share.
pub(crate) trait Calls: Iterator<Item = Call> + Clone + Sync {}
impl<I: Iterator<Item = Call> + Clone + Sync> Calls for I {}

pub(crate) struct Footprint<'a> {
    script: &'a Script,
    openings: Vec<Call>,
    presales: Vec<Call>,
    wallets: FixedBitSet,
    seats: FixedBitSet,
    floors: FixedBitSet,
    sections: FixedBitSet,
}

impl<'a> Footprint<'a> {
    pub(crate) fn of(script: &'a Script) -> Self {
        let openings = script.traffic.openings();
        let presales = script.traffic.presales(&mut script.dice(0, 2));
        let [mut wallets, mut seats, mut floors, mut sections] = [const { FixedBitSet::new() }; 4];
        let load = (0..script.calls).map(|number| script.call(number));
        for call in openings.iter().chain(&presales).copied().chain(load) {
            match call {
                Call::Purchase { seat, fan } => {
                    mark(&mut seats, [seat]);
                    mark(&mut wallets, [fan]);
                }
                Call::PurchaseFloor { floor, fan } => {
                    mark(&mut floors, [floor]);
                    mark(&mut wallets, [fan]);
                }
                Call::BestAvailable { section, fan } => {
                    mark(&mut sections, [section]);
                    mark(&mut wallets, [fan]);
                }
                Call::Transfer { wallet, to, .. } => mark(&mut wallets, [wallet, to]),
                Call::Report { wallets: span, .. } => mark(&mut wallets, span.iter()),
                Call::OpenSection { seats: span, .. } | Call::Order { seats: span, .. } => {
                    mark(&mut seats, span.iter());
                }
                _ => {}
            }
        }
        if script.scale.all_fans {
            mark(&mut wallets, 0..script.traffic.fans());
        }
        Self { script, openings, presales, wallets, seats, floors, sections }
    }

    pub(crate) fn set_up(&self) -> impl Calls {
        let Script { traffic, scale, seed, .. } = self.script;
        let deposits = members(&self.wallets)
            .map(|wallet| Call::Deposit { wallet, amount: traffic.funds(wallet) });
        let profiles = members(&self.wallets).filter(|_| scale.profile_bytes > 0).map(|wallet| {
            let profile = Profile { seed: wallet ^ *seed as u32, bytes: scale.profile_bytes };
            Call::SetProfile { wallet, profile }
        });
        let listings = members(&self.seats)
            .filter(|&seat| traffic.lists(seat))
            .map(|seat| Call::List { seat, price: price(seat), promoter: seat % scale.promoters });
        deposits.chain(profiles).chain(listings).chain(self.openings.iter().copied())
    }

    pub(crate) fn presales(&self) -> impl Calls {
        self.presales.iter().copied()
    }

    /// Reads all the entities of each kind, or an even sample of `most`.
    pub(crate) fn closing_reads(&self, most: u64) -> impl Calls {
        let scale = &self.script.scale;
        let profiles =
            most.min(PROFILE_READS.checked_div(scale.profile_bytes.into()).unwrap_or(200));
        (0..scale.promoters)
            .map(|promoter| Call::GetPromoter { promoter })
            .chain(sample(&self.wallets, most).map(|wallet| Call::GetWallet { wallet }))
            .chain(sample(&self.wallets, profiles).map(|wallet| Call::GetProfile { wallet }))
            .chain(sample(&self.seats, most).map(|seat| Call::GetSeat { seat }))
            .chain(sample(&self.floors, most).map(|floor| Call::GetFloor { floor }))
            .chain(sample(&self.sections, most).map(|section| Call::GetSection { section }))
    }
}

fn mark(set: &mut FixedBitSet, keys: impl IntoIterator<Item = u32>) {
    keys.into_iter().for_each(|key| set.grow_and_insert(key as usize));
}

fn members(set: &FixedBitSet) -> impl Iterator<Item = u32> + Clone {
    (0..set.len() as u32).filter(|&key| set[key as usize])
}

fn sample(set: &FixedBitSet, most: u64) -> impl Iterator<Item = u32> + Clone {
    let step = set.count_ones(..).div_ceil(most.max(1) as usize);
    members(set).step_by(step.max(1)).take(most as usize)
}
