//! Wallets that an earlier run has left, for a run with `--wallets-of`.
//!
//! This run does not know how they began. So the first reply that shows a wallet's balance, or its
//! profile, is taken on trust, and every later reply is checked against it.

use fixedbitset::FixedBitSet;
use hashbrown::HashMap;

use super::ledger::Ledger;
use super::model::Model;
use crate::call::{Answer, Call};

#[derive(Default)]
pub(super) struct Inherited {
    known_balances: FixedBitSet,
    known_lengths: FixedBitSet,
    rewritten: FixedBitSet,
    /// The first reply to a read of each profile that this run has not rewritten.
    first_reads: HashMap<u32, Answer>,
}

impl Inherited {
    /// Like [`Model::apply`], after learning from the cluster's `answer` what was not yet known.
    pub(super) fn apply(
        &mut self,
        model: &mut Model,
        ledger: &mut Ledger,
        call: Call,
        answer: &Answer,
    ) -> Answer {
        let mut learn_balance = |model: &mut Model, wallet, amount| {
            if add(&mut self.known_balances, wallet) {
                model.inherit_balance(wallet, amount);
                ledger.inherit(amount);
            }
        };
        match (call, answer) {
            (Call::Deposit { wallet, amount }, Answer::Balance(balance)) => {
                learn_balance(model, wallet, balance - amount);
            }
            (Call::GetWallet { wallet }, &Answer::Wallet { balance, profile_bytes }) => {
                learn_balance(model, wallet, balance);
                if add(&mut self.known_lengths, wallet) {
                    model.inherit_profile_length(wallet, profile_bytes);
                }
            }
            (Call::SetProfile { wallet, .. }, Answer::Null) => {
                add(&mut self.known_lengths, wallet);
                add(&mut self.rewritten, wallet);
            }
            (Call::GetProfile { wallet }, Answer::Profile { .. })
                if !self.rewritten.contains(wallet as usize) =>
            {
                return self.first_reads.entry(wallet).or_insert_with(|| answer.clone()).clone();
            }
            _ => {}
        }
        model.apply(call)
    }
}

/// Returns whether the wallet is new to the set.
fn add(set: &mut FixedBitSet, wallet: u32) -> bool {
    set.grow(wallet as usize + 1);
    !set.put(wallet as usize)
}
