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

    pub fn profile(&self) -> Profile {
        Profile { profile: self.profile.clone() }
    }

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
