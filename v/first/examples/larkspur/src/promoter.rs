//! Whoever puts on a show, and gets its takings.

use epochwright::{Integer, Result, abort, entity, functions, value};

use crate::amount::checked;
use crate::wallet::{Balance, Wallet};

#[entity]
pub struct Promoter {
    balance: i64,
    sales: i64,
}

#[functions]
impl Promoter {
    #[internal]
    pub fn credit(&mut self, amount: Integer) -> Result<()> {
        self.balance += checked(amount)?;
        self.sales += 1;
        Ok(())
    }

    #[internal]
    pub fn reverse(&mut self, amount: Integer) -> Result<()> {
        self.withdraw(amount)?;
        self.sales -= 1;
        Ok(())
    }

    pub fn payout(&mut self, to: &str, amount: Integer) -> Result<Balance> {
        self.withdraw(amount)?;
        self.entity::<Wallet>(to).deposit(amount)?;
        Ok(Balance { balance: self.balance })
    }

    pub fn get(&self) -> Takings {
        Takings { balance: self.balance, sales: self.sales }
    }

    fn withdraw(&mut self, amount: Integer) -> Result<()> {
        let amount = checked(amount)?;
        if self.balance < amount {
            return abort("insufficient_funds", "the promoter's balance is too low");
        }
        self.balance -= amount;
        Ok(())
    }
}

#[value]
pub struct Takings {
    pub balance: i64,
    pub sales: i64,
}
