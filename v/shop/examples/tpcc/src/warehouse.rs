//! A warehouse, whose key is its number, and the Delivery transaction.

use epochwright::{Result, entity, functions, value};

use crate::random::Random;
use crate::{DISTRICTS, District};

#[entity(place_by_prefix = "-")]
pub struct Warehouse {
    name: String,
    address: Address,
    tax: u32,
    year_to_date: i64,
}

#[functions]
impl Warehouse {
    /// Delivery (clause 2.7). Returns the order that each district has delivered, if it had one.
    pub fn delivery(&self, carrier: u32) -> Result<Vec<Option<u32>>> {
        let mut delivered = Vec::new();
        for district in 1..=DISTRICTS {
            let district = format!("{}-{district}", self.key());
            delivered.push(self.entity::<District>(&district).deliver_oldest(carrier)?);
        }
        Ok(delivered)
    }

    pub fn tax(&self) -> u32 {
        self.tax
    }

    #[internal]
    pub fn receive(&mut self, amount: i64) -> Place {
        self.year_to_date += amount;
        Place { name: self.name.clone(), address: self.address.clone() }
    }

    pub fn year_to_date(&self) -> i64 {
        self.year_to_date
    }

    pub fn populate(&mut self, year_to_date: i64) {
        let mut random = Random::new(self.random());
        self.name = random.letters(6..=10);
        self.address = random.address();
        self.tax = random.within(0..=2000);
        self.year_to_date = year_to_date;
    }
}

#[value]
#[derive(Default)]
pub struct Address {
    pub street_1: String,
    pub street_2: String,
    pub city: String,
    pub state: String,
    pub zip: String,
}

/// A warehouse or a district, as a receipt shows it.
#[value]
pub struct Place {
    pub name: String,
    pub address: Address,
}
