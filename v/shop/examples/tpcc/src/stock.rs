//! The items that are for sale, and each warehouse's stock of them.

use epochwright::{Result, abort, entity, functions, value};

use crate::DISTRICTS;
use crate::random::Random;

/// Its key is its number.
#[entity]
pub struct Item {
    image: u32,
    name: String,
    /// `None` if there is no such item.
    price: Option<i64>,
    data: String,
}

#[functions]
impl Item {
    pub fn listing(&self) -> Result<Listing> {
        let Some(price) = self.price else {
            return abort("unknown_item", "item number is not valid");
        };
        Ok(Listing { name: self.name.clone(), price, is_original: self.data.contains("ORIGINAL") })
    }

    /// Also stocks it in every warehouse.
    pub fn populate(&mut self, warehouses: u32) -> Result<()> {
        let mut random = Random::new(self.random());
        self.image = random.within(1..=10_000);
        self.name = random.letters(14..=24);
        self.price = Some(random.within(100..=10_000).into());
        self.data = random.description();
        for warehouse in 1..=warehouses {
            self.entity::<Stock>(&format!("{warehouse}-{}", self.key())).populate()?;
        }
        Ok(())
    }
}

/// Its key is `warehouse-item`.
#[entity(place_by_prefix = "-")]
pub struct Stock {
    quantity: u32,
    /// One for each district.
    district_info: Vec<String>,
    year_to_date: u64,
    orders: u32,
    remote_orders: u32,
    data: String,
}

#[functions]
impl Stock {
    #[internal]
    pub fn take(&mut self, quantity: u32, district: u32, is_remote: bool) -> Result<Taken> {
        let Some(district_info) = self.district_info.get(district as usize - 1).cloned() else {
            return abort("not_stocked", "the warehouse does not have this item");
        };
        if self.quantity < quantity + 10 {
            self.quantity += 91;
        }
        self.quantity -= quantity;
        self.year_to_date += u64::from(quantity);
        self.orders += 1;
        if is_remote {
            self.remote_orders += 1;
        }
        let is_original = self.data.contains("ORIGINAL");
        Ok(Taken { left: self.quantity, district_info, is_original })
    }

    pub fn quantity(&self) -> u32 {
        self.quantity
    }

    pub fn sales(&self) -> Sales {
        Sales { units: self.year_to_date, orders: self.orders, remote_orders: self.remote_orders }
    }

    #[internal]
    pub fn populate(&mut self) {
        let mut random = Random::new(self.random());
        self.quantity = random.within(10..=100);
        self.district_info = (0..DISTRICTS).map(|_| random.letters(24..=24)).collect();
        self.data = random.description();
    }
}

#[value]
pub struct Listing {
    pub name: String,
    pub price: i64,
    pub is_original: bool,
}

#[value]
pub struct Taken {
    pub left: u32,
    pub district_info: String,
    pub is_original: bool,
}

#[value]
#[derive(Default)]
pub struct Sales {
    pub units: u64,
    pub orders: u32,
    pub remote_orders: u32,
}
