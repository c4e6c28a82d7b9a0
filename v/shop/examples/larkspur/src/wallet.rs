//! A fan's money and profile.

use epochwright::{Integer, Result, abort, entity, functions, value};

use crate::amount::checked;

const MAX_PROFILE_BYTES: usize = 256 * 1024;

#[entity]
pub struct Wallet {
    balance: i64,
    profile: String,
}

#[functions]
impl Wallet {
    pub fn deposit(&mut self, amount: Integer) -> Result<Balance> {
        self.balance += checked(amount)?;
        Ok(Balance { balance: self.balance })
    }

    #[internal]
    pub fn debit(&mut self, amount: Integer) -> Result<()> {
        let amount = checked(amount)?;
        if self.balance < amount {
            return abort("insufficient_funds", "the wallet's balance is too low");
        }
        self.balance -= amount;
        Ok(())
    }

    /// Moves money to another wallet, and returns what is left in this one.
    pub fn transfer(&mut self, to: &str, amount: Integer) -> Result<Balance> {
        self.debit(amount)?;
        self.entity::<Wallet>(to).deposit(amount)?;
        Ok(Balance { balance: self.balance })
    }

    pub fn set_profile(&mut self, profile: String) -> Result<()> {
        if profile.len() > MAX_PROFILE_BYTES {
            return abort("too_long", "a profile is at most 256 KiB");
        }
        self.profile = profile;
        Ok(())
    }

    /// Deletes an empty wallet, with its profile.
    pub fn close(&mut self) -> Result<()> {
        if self.balance != 0 {
            return abort("not_empty", "the wallet still has money in it");
        }
        self.delete();
        Ok(())
    }

    #[read_only]
    pub fn profile(&self) -> Profile {
        Profile { profile: self.profile.clone() }
    }

    #[read_only]
    pub fn get(&self) -> Summary {
        Summary { balance: self.balance, profile_bytes: self.profile.len() }
    }
}

#[value]
pub struct Balance {
    pub balance: i64,
}

#[value]
pub struct Profile {
    pub profile: String,
}

#[value]
pub struct Summary {
    pub balance: i64,
    pub profile_bytes: usize,
}
