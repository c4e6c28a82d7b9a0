//! The input of each transaction (clauses 2.4.1 to 2.8.1), and how often each comes (clause 5.2.3).

use serde::Serialize;
use serde_json::json;

use super::{Population, Request};
use crate::DISTRICTS;
use crate::district::{Who, Wish};
use crate::random::{Random, last_name};

/// The C of NURand, for each of its three uses.
const NAME_SHIFT: u32 = 223;
const CUSTOMER_SHIFT: u32 = 259;
const ITEM_SHIFT: u32 = 7911;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Mix {
    /// 45% NewOrder, 43% Payment, and 4% each of OrderStatus, Delivery and StockLevel
    Standard,
    /// Only NewOrder and Payment, in the same proportion
    NewOrderPayment,
}

/// An endless stream of calls, each from a random district.
pub struct Terminal {
    population: Population,
    mix: Mix,
    random: Random,
}

#[derive(Serialize)]
struct NewOrder {
    customer: u32,
    wishes: Vec<Wish>,
}

impl Terminal {
    pub fn new(population: Population, mix: Mix, seed: u64) -> Self {
        Self { population, mix, random: Random::new(seed) }
    }

    pub fn request(&mut self) -> Request {
        let warehouse = self.random.within(1..=self.population.warehouses);
        let district = self.district(warehouse);
        let at_district = |function, input| Request::new("district", &district, function, input);
        match self.random.within(1..=if self.mix == Mix::Standard { 100 } else { 88 }) {
            ..=45 => Request::new("district", &district, "new_order", self.new_order(warehouse)),
            46..=88 => {
                let home = match self.remote(warehouse, 15) {
                    Some(other) => self.district(other),
                    None => district.clone(),
                };
                let (customer, amount) = (self.who(), self.random.within(100..=500_000));
                at_district(
                    "payment",
                    json!({"home": home, "customer": customer, "amount": amount}),
                )
            }
            89..=92 => at_district("order_status", json!({"customer": self.who()})),
            93..=96 => {
                at_district("stock_level", json!({"threshold": self.random.within(10..=20)}))
            }
            _ => {
                let input = json!({"carrier": self.random.within(1..=10)});
                Request::new("warehouse", warehouse, "delivery", input)
            }
        }
    }

    fn new_order(&mut self, warehouse: u32) -> NewOrder {
        let items = self.population.items;
        let mut wishes = Vec::from_iter((0..self.random.within(5..=15)).map(|_| Wish {
            item: self.random.skewed(8191, ITEM_SHIFT, 1..=items),
            supplier: self.remote(warehouse, 1).unwrap_or(warehouse),
            quantity: self.random.within(1..=10),
        }));
        if self.random.percent(1) {
            wishes.last_mut().expect("there are five or more").item = items + 1;
        }
        NewOrder { customer: self.customer(), wishes }
    }

    fn district(&mut self, warehouse: u32) -> String {
        format!("{warehouse}-{}", self.random.within(1..=DISTRICTS))
    }

    /// Picks another warehouse with a probability of `chance` percent.
    fn remote(&mut self, warehouse: u32, chance: u32) -> Option<u32> {
        let others = self.population.warehouses - 1;
        let other =
            (others > 0 && self.random.percent(chance)).then(|| self.random.within(1..=others));
        other.map(|other| other + u32::from(other >= warehouse))
    }

    fn customer(&mut self) -> u32 {
        self.random.skewed(1023, CUSTOMER_SHIFT, 1..=self.population.customers)
    }

    fn who(&mut self) -> Who {
        let names = 0..=self.population.last_names() - 1;
        match self.random.percent(60) {
            true => Who::LastName(last_name(self.random.skewed(255, NAME_SHIFT, names))),
            false => Who::Number(self.customer()),
        }
    }
}
