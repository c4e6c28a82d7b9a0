//! Keeps one expensive entity from stretching the epoch that everyone shares.
//!
//! Each entity gets a ration of each worker's time in each epoch. Transactions that come to it after
//! that wait for a later epoch, and those that would wait too long are shed.

use std::time::Duration;

use crate::key::{EntityKey, KeyMap};

/// So much of each turn is free, because cheap calls are limited at the gateway however many they are.
const FREE: Duration = Duration::from_micros(5);
const RATION: Duration = Duration::from_millis(6);
/// No single turn uses up a ration, because it may have been long only through preemption.
const LONGEST_CHARGE: Duration = Duration::from_millis(3);
/// How much work may wait for one entity on one worker.
const BACKLOG: Duration = Duration::from_millis(250);

#[derive(Default)]
struct Account {
    charged: Duration,
    spent: Duration,
    turns: u32,
    waiting: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) enum Refusal {
    Wait,
    Shed,
}

/// One worker's accounts for one epoch. Few entities are slow enough to have one.
#[derive(Default)]
pub(crate) struct Rations(KeyMap<Account>);

impl Rations {
    pub(super) fn charge(&mut self, key: &EntityKey, turn: Duration) {
        if turn > FREE {
            let at = self.0.find_or_push(key, Account::default);
            self.0[at].charged += (turn - FREE).min(LONGEST_CHARGE);
            self.0[at].spent += turn;
            self.0[at].turns += 1;
        }
    }

    pub(crate) fn is_exhausted(&self, key: &EntityKey) -> bool {
        self.0.get(key).is_some_and(|account| account.charged > RATION)
    }

    /// Turns a newcomer away if the entity has had its ration.
    pub(crate) fn refuse(&mut self, key: &EntityKey) -> Option<Refusal> {
        let at = self.0.find(key).filter(|&at| self.0[at].charged > RATION)?;
        let account = &mut self.0[at];
        account.waiting += 1;
        let backlog = account.spent / account.turns * (account.waiting - 1);
        Some(if backlog > BACKLOG { Refusal::Shed } else { Refusal::Wait })
    }
}
