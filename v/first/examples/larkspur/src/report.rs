//! A consistent sum of many balances.

use epochwright::{Result, all, entity, functions, value};

use crate::{Promoter, Wallet};

#[entity]
pub struct Report;

#[functions]
impl Report {
    pub fn total(&self, wallets: &[String], promoters: &[String]) -> Result<Total> {
        let wallets = wallets.iter().map(|key| Ok(self.entity::<Wallet>(key).get()?.balance));
        let promoters = promoters.iter().map(|key| Ok(self.entity::<Promoter>(key).get()?.balance));
        let balances = all(wallets.chain(promoters))?;
        Ok(Total { total: balances.into_iter().map(i128::from).sum() })
    }
}

#[value]
pub struct Total {
    pub total: i128,
}
