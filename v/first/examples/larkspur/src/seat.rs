//! One numbered seat at one show.

use epochwright::{Integer, Result, abort, entity, functions, value};

use crate::amount::checked;
use crate::sale::{Offer, Sale};
use crate::{Promoter, Ticket, Wallet};

#[entity]
pub struct Seat {
    offer: Option<Offer>,
    owner: Option<String>,
    /// How often it has been sold. A refunded seat sells again under a new ticket.
    sales: u64,
}

#[functions]
impl Seat {
    pub fn list(&mut self, price: Integer, promoter: String) -> Result<()> {
        let price = checked(price)?;
        if self.offer.is_some() {
            return abort("exists", "this seat is already listed");
        }
        self.offer = Some(Offer { price, promoter });
        Ok(())
    }

    pub fn purchase(&mut self, fan: &str) -> Result<Sale> {
        let Some(offer) = &self.offer else {
            return abort("unknown_seat", "this seat is not listed");
        };
        if self.owner.is_some() {
            return abort("sold", "this seat is sold");
        }
        self.owner = Some(fan.into());
        self.sales += 1;
        offer.sell(self, fan, self.ticket())
    }

    pub fn refund(&mut self, fan: &str) -> Result<Refund> {
        let Some(offer) = self.offer.as_ref().filter(|_| self.owner.as_deref() == Some(fan)) else {
            return abort("not_owner", "this fan does not own this seat");
        };
        self.owner = None;
        let ticket = self.ticket();
        self.entity::<Promoter>(&offer.promoter).reverse(offer.price)?;
        self.entity::<Wallet>(fan).deposit(offer.price)?;
        self.entity::<Ticket>(&ticket).void()?;
        Ok(Refund { ticket })
    }

    pub fn get(&self) -> Holder {
        Holder { owner: self.owner.clone(), ticket: self.owner.is_some().then(|| self.ticket()) }
    }

    /// The ticket of the latest sale.
    fn ticket(&self) -> String {
        format!("seat:{}#{}", self.key(), self.sales)
    }
}

#[value]
pub struct Refund {
    pub ticket: String,
}

#[value]
pub struct Holder {
    pub owner: Option<String>,
    pub ticket: Option<String>,
}
