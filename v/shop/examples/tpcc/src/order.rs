//! An order with its lines. Its key is `warehouse-district-order`.

use epochwright::{Result, abort, entity, functions, value};

use crate::District;
use crate::random::Random;

#[entity(place_by_prefix = "-")]
pub struct Order {
    /// `None` until the order is created.
    customer: Option<u32>,
    entered: u64,
    carrier: Option<u32>,
    line_count: u32,
    is_all_local: bool,
    lines: Vec<Line>,
}

#[functions]
impl Order {
    #[internal]
    pub fn create(&mut self, customer: u32, lines: &[Line], is_all_local: bool) -> Result<()> {
        if self.customer.is_some() {
            return abort("exists", "an order has this number already");
        }
        self.customer = Some(customer);
        self.entered = self.now();
        self.line_count = lines.len() as u32;
        self.is_all_local = is_all_local;
        self.lines = lines.to_vec();
        Ok(())
    }

    #[internal]
    pub fn deliver(&mut self, carrier: u32) -> Result<Bill> {
        let Some(customer) = self.customer.filter(|_| self.carrier.is_none()) else {
            return abort("not_new", "this order is not waiting for delivery");
        };
        self.carrier = Some(carrier);
        let now = self.now();
        self.lines.iter_mut().for_each(|line| line.delivered = Some(now));
        Ok(Bill { customer, amount: self.lines.iter().map(|line| line.amount).sum() })
    }

    #[internal]
    pub fn items(&self) -> Vec<u32> {
        self.lines.iter().map(|line| line.item).collect()
    }

    pub fn get(&self) -> Option<OrderRow> {
        Some(OrderRow {
            customer: self.customer?,
            entered: self.entered,
            carrier: self.carrier,
            line_count: self.line_count,
            lines: self.lines.clone(),
        })
    }

    pub fn populate(
        &mut self,
        customer: u32,
        warehouse: u32,
        items: u32,
        is_new: bool,
    ) -> Result<()> {
        let mut random = Random::new(self.random());
        let lines = Vec::from_iter((0..random.within(5..=15)).map(|_| Line {
            item: random.within(1..=items),
            supplier: warehouse,
            quantity: 5,
            amount: if is_new { random.within(1..=999_999).into() } else { 0 },
            district_info: random.letters(24..=24),
            delivered: (!is_new).then(|| self.now()),
        }));
        self.create(customer, &lines, true)?;
        if is_new {
            let (district, number) = self.key().rsplit_once('-').expect("a key with three parts");
            self.entity::<District>(district).add_new_order(number.parse().expect("a number"))?;
        } else {
            self.carrier = Some(random.within(1..=10));
        }
        Ok(())
    }
}

#[value]
pub struct Line {
    pub item: u32,
    pub supplier: u32,
    pub quantity: u32,
    pub amount: i64,
    pub district_info: String,
    pub delivered: Option<u64>,
}

#[value]
pub struct Bill {
    pub customer: u32,
    pub amount: i64,
}

#[value]
pub struct OrderRow {
    pub customer: u32,
    pub entered: u64,
    pub carrier: Option<u32>,
    pub line_count: u32,
    pub lines: Vec<Line>,
}
