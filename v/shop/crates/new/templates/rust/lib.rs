use epochwright::{Result, abort, entity, functions};

/// There is one wallet for every key, such as `wallet/ada`.
#[entity]
pub struct Wallet {
    balance: u64,
}

#[functions]
impl Wallet {
    #[read_only]
    pub fn balance(&self) -> u64 {
        self.balance
    }

    pub fn deposit(&mut self, amount: u64) -> u64 {
        self.balance += amount;
        self.balance
    }

    /// Changes both wallets or neither, whichever machines they are on.
    pub fn transfer(&mut self, to: &str, amount: u64) -> Result<u64> {
        if self.balance < amount {
            return abort("insufficient_funds", "the balance is too low");
        }
        self.balance -= amount;
        self.entity::<Wallet>(to).deposit(amount)?;
        Ok(self.balance)
    }
}
