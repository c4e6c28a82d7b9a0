//! General admission, with numbered tickets.

use epochwright::{Integer, Result, abort, entity, functions, value};

use crate::amount::checked;
use crate::sale::{Offer, Sale};

#[entity]
pub struct Floor {
    offer: Option<Offer>,
    capacity: i64,
    sold: i64,
}

#[functions]
impl Floor {
    pub fn open(&mut self, capacity: Integer, price: Integer, promoter: String) -> Result<()> {
        let (capacity, price) = (checked(capacity)?, checked(price)?);
        if self.offer.is_some() {
            return abort("exists", "this floor is already open");
        }
        self.offer = Some(Offer { price, promoter });
        self.capacity = capacity;
        Ok(())
    }

    pub fn purchase(&mut self, fan: &str) -> Result<Sale> {
        let Some(offer) = &self.offer else {
            return abort("unknown_floor", "this floor is not open");
        };
        if self.sold >= self.capacity {
            return abort("sold_out", "this floor is sold out");
        }
        self.sold += 1;
        offer.sell(self, fan, format!("floor:{}#{}", self.key(), self.sold))
    }

    pub fn get(&self) -> Attendance {
        Attendance { sold: self.sold }
    }
}

#[value]
pub struct Attendance {
    pub sold: i64,
}
