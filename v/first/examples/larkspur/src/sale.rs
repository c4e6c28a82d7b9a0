//! What selling a seat and selling a place on the floor have in common.

use epochwright::{Entity, Result, value};

use crate::{Promoter, Ticket, Wallet};

#[value]
pub(crate) struct Offer {
    pub(crate) price: i64,
    pub(crate) promoter: String,
}

#[value]
pub struct Sale {
    pub ticket: String,
    pub price: i64,
}

impl Offer {
    /// Charges the fan, pays the promoter and issues the ticket.
    pub(crate) fn sell(&self, seller: &impl Entity, fan: &str, ticket: String) -> Result<Sale> {
        seller.entity::<Wallet>(fan).debit(self.price)?;
        seller.entity::<Promoter>(&self.promoter).credit(self.price)?;
        seller.entity::<Ticket>(&ticket).issue(fan, self.price)?;
        Ok(Sale { ticket, price: self.price })
    }
}
