//! A district, whose key is `warehouse-district`, and the four transactions that begin there.

use std::collections::BTreeSet;

use epochwright::{Result, SortedMap, abort, entity, functions, value};

use crate::customer::{Account, Payment, Status};
use crate::order::Line;
use crate::random::Random;
use crate::warehouse::{Address, Place};
use crate::{Customer, Item, LastNames, Order, Stock, Warehouse};

/// How many of the latest orders StockLevel looks at.
const RECENT_ORDERS: u32 = 20;
const PAGE: usize = 1_000;

#[entity(place_by_prefix = "-")]
pub struct District {
    name: String,
    address: Address,
    tax: u32,
    year_to_date: i64,
    next_order: u32,
    /// The NEW-ORDER table: the orders that have not been delivered.
    new_orders: SortedMap<u32, ()>,
}

#[functions]
impl District {
    /// NewOrder (clause 2.4). It aborts with `unknown_item`.
    pub fn new_order(&mut self, customer: u32, wishes: &[Wish]) -> Result<Invoice> {
        let (warehouse, district) = self.numbers();
        let warehouse_tax = self.entity::<Warehouse>(&warehouse.to_string()).tax()?;
        let order = self.next_order;
        self.next_order += 1;
        self.add_new_order(order);
        let buyer = self.entity::<Customer>(&self.key_of(customer)).place_order(order)?;

        let (mut lines, mut shown) = (Vec::new(), Vec::new());
        for &Wish { item, supplier, quantity } in wishes {
            let listing = self.entity::<Item>(&item.to_string()).listing()?;
            let stock = format!("{supplier}-{item}");
            let is_remote = supplier != warehouse;
            let taken = self.entity::<Stock>(&stock).take(quantity, district, is_remote)?;
            let amount = i64::from(quantity) * listing.price;
            let district_info = taken.district_info;
            lines.push(Line { item, supplier, quantity, amount, district_info, delivered: None });
            shown.push(InvoiceLine {
                name: listing.name,
                in_stock: taken.left,
                is_brand: listing.is_original && taken.is_original,
                price: listing.price,
                amount,
            });
        }
        let sum: i64 = lines.iter().map(|line| line.amount).sum();
        let rate = i64::from((10_000 - buyer.discount) * (10_000 + warehouse_tax + self.tax));
        let is_all_local = wishes.iter().all(|wish| wish.supplier == warehouse);
        self.entity::<Order>(&self.key_of(order)).create(customer, &lines, is_all_local)?;
        Ok(Invoice {
            order,
            entered: self.now(),
            last_name: buyer.last_name,
            credit: buyer.credit,
            discount: buyer.discount,
            warehouse_tax,
            district_tax: self.tax,
            total: sum * rate / 100_000_000,
            lines: shown,
        })
    }

    /// Payment (clause 2.5), by a customer of the district `home`.
    pub fn payment(&mut self, home: &str, customer: Who, amount: i64) -> Result<Receipt> {
        if amount < 0 {
            return abort("bad_amount", "a payment cannot be negative");
        }
        let warehouse = self.entity::<Warehouse>(&self.numbers().0.to_string()).receive(amount)?;
        self.year_to_date += amount;
        let payment = Payment {
            district: self.key().into(),
            amount,
            time: self.now(),
            data: format!("{}    {}", warehouse.name, self.name),
        };
        let customer = self.find(home, customer)?;
        let account = self.entity::<Customer>(&format!("{home}-{customer}")).pay(payment)?;
        let district = Place { name: self.name.clone(), address: self.address.clone() };
        Ok(Receipt { time: self.now(), warehouse, district, customer, account })
    }

    /// OrderStatus (clause 2.6).
    pub fn order_status(&self, customer: Who) -> Result<Status> {
        let customer = self.find(self.key(), customer)?;
        self.entity::<Customer>(&self.key_of(customer)).status()
    }

    /// StockLevel (clause 2.8): how many of the recently sold items have less than this in stock.
    pub fn stock_level(&self, threshold: u32) -> Result<u32> {
        let mut items = BTreeSet::new();
        for order in self.next_order.saturating_sub(RECENT_ORDERS)..self.next_order {
            items.extend(self.entity::<Order>(&self.key_of(order)).items()?);
        }
        let (warehouse, mut low) = (self.numbers().0, 0);
        for item in items {
            if self.entity::<Stock>(&format!("{warehouse}-{item}")).quantity()? < threshold {
                low += 1;
            }
        }
        Ok(low)
    }

    #[internal]
    pub fn deliver_oldest(&mut self, carrier: u32) -> Result<Option<u32>> {
        let Some((order, ())) = self.new_orders.pop_first() else { return Ok(None) };
        let bill = self.entity::<Order>(&self.key_of(order)).deliver(carrier)?;
        self.entity::<Customer>(&self.key_of(bill.customer)).charge(bill.amount)?;
        Ok(Some(order))
    }

    #[internal]
    pub fn add_new_order(&mut self, order: u32) {
        self.new_orders.insert(order, ());
    }

    /// One page of the orders that have not been delivered.
    pub fn new_orders(&self, after: u32) -> Vec<u32> {
        let page = self.new_orders.all().after(after).ascending(PAGE);
        page.into_iter().map(|(order, ())| order).collect()
    }

    pub fn get(&self) -> Counters {
        Counters { year_to_date: self.year_to_date, next_order: self.next_order }
    }

    pub fn populate(&mut self, counters: Counters) {
        let mut random = Random::new(self.random());
        self.name = random.letters(6..=10);
        self.address = random.address();
        self.tax = random.within(0..=2000);
        self.year_to_date = counters.year_to_date;
        self.next_order = counters.next_order;
    }

    fn find(&self, home: &str, customer: Who) -> Result<u32> {
        match customer {
            Who::Number(number) => Ok(number),
            Who::LastName(name) => self.entity::<LastNames>(home).middle(&name),
        }
    }

    /// The key of one of its customers or orders.
    fn key_of(&self, number: u32) -> String {
        format!("{}-{number}", self.key())
    }

    /// Its warehouse's number, and its own.
    fn numbers(&self) -> (u32, u32) {
        let (warehouse, district) = self.key().split_once('-').expect("a key with two parts");
        (warehouse.parse().expect("a number"), district.parse().expect("a number"))
    }
}

/// One line of a new order.
#[value]
pub struct Wish {
    pub item: u32,
    /// A warehouse.
    pub supplier: u32,
    pub quantity: u32,
}

#[value]
#[serde(rename_all = "snake_case")]
pub enum Who {
    Number(u32),
    LastName(String),
}

#[value]
pub struct Invoice {
    pub order: u32,
    pub entered: u64,
    pub last_name: String,
    pub credit: String,
    pub discount: u32,
    pub warehouse_tax: u32,
    pub district_tax: u32,
    pub total: i64,
    pub lines: Vec<InvoiceLine>,
}

#[value]
pub struct InvoiceLine {
    pub name: String,
    pub in_stock: u32,
    pub is_brand: bool,
    pub price: i64,
    pub amount: i64,
}

#[value]
pub struct Receipt {
    pub time: u64,
    pub warehouse: Place,
    pub district: Place,
    pub customer: u32,
    pub account: Account,
}

#[value]
pub struct Counters {
    pub year_to_date: i64,
    pub next_order: u32,
}
