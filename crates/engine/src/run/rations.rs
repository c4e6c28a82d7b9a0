//! Keeps one expensive entity from stretching the epoch that everyone shares.
//!
//! Each entity gets a ration of each worker's time in each epoch. Transactions that come to it after
//! that wait for a later epoch, and those that would wait too long are shed.

use std::time::Duration;

use crate::key::{EntityKey, KeyMap};

/// Shorter turns are free, because cheap calls are limited at the gateway however many they are.
const FREE: Duration = Duration::from_micros(30);
const RATION: Duration = Duration::from_millis(6);
/// How much work may wait for one entity on one worker.
const BACKLOG: Duration = Duration::from_millis(250);

/// Counts from an entity's first slow turn.
#[derive(Clone, Copy, Default)]
pub(crate) struct Account {
    spent: Duration,
    slow_turns: u32,
    free_turns: u32,
    waiting: u32,
}

impl Account {
    pub(crate) fn is_expensive(&self) -> bool {
        // Any turn may be slow through preemption, and those of a hot entity are the likeliest.
        self.slow_turns >= 3 && self.slow_turns * 4 > self.free_turns
    }

    fn is_exhausted(&self) -> bool {
        self.is_expensive() && self.spent > RATION
    }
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
            self.0[at].spent += turn - FREE;
            self.0[at].slow_turns += 1;
        } else if let Some(at) = self.0.find(key).filter(|&at| self.0[at].slow_turns > 0) {
            self.0[at].free_turns += 1;
        }
    }

    pub(crate) fn account(&self, key: &EntityKey) -> Account {
        self.0.get(key).copied().unwrap_or_default()
    }

    /// Takes back the charges for work that was thrown away.
    pub(crate) fn restore(&mut self, key: &EntityKey, account: Account) {
        self.0.set(key, account);
    }

    pub(crate) fn is_exhausted(&self, key: &EntityKey) -> bool {
        self.0.get(key).is_some_and(Account::is_exhausted)
    }

    /// Turns a newcomer away if the entity has had its ration.
    pub(crate) fn refuse(&mut self, key: &EntityKey) -> Option<Refusal> {
        let at = self.0.find(key).filter(|&at| self.0[at].is_exhausted())?;
        let account = &mut self.0[at];
        let backlog = account.spent / account.slow_turns * account.waiting;
        account.waiting += 1;
        Some(if backlog > BACKLOG { Refusal::Shed } else { Refusal::Wait })
    }
}
