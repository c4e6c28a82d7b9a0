//! Customers, the index of their last names, and the history of their payments.

use epochwright::{Error, Result, SortedMap, entity, functions, value};

use crate::Order;
use crate::order::OrderRow;
use crate::random::Random;
use crate::warehouse::Address;

const MAX_DATA_BYTES: usize = 500;
const SHOWN_DATA_BYTES: usize = 200;
/// More than a district has customers.
const MAX_NAMESAKES: usize = 10_000;
/// What each customer has paid when the database is new.
pub const FIRST_PAYMENT: i64 = 1_000;

/// Its key is `warehouse-district-customer`.
#[entity(place_by_prefix = "-")]
pub struct Customer {
    name: Name,
    address: Address,
    phone: String,
    since: u64,
    credit: String,
    credit_limit: i64,
    discount: u32,
    balance: i64,
    paid: i64,
    payments: u32,
    deliveries: u32,
    data: String,
    last_order: u32,
}

#[functions]
impl Customer {
    #[internal]
    pub fn place_order(&mut self, order: u32) -> Buyer {
        self.last_order = order;
        let (last_name, credit) = (self.name.last.clone(), self.credit.clone());
        Buyer { last_name, credit, discount: self.discount }
    }

    #[internal]
    pub fn pay(&mut self, payment: Payment) -> Result<Account> {
        self.balance -= payment.amount;
        self.paid += payment.amount;
        self.payments += 1;
        let mut data = None;
        if self.credit == "BC" {
            let note = format!("{} {} {} ", self.key(), payment.district, payment.amount);
            self.data.insert_str(0, &note);
            self.data.truncate(MAX_DATA_BYTES);
            data = Some(self.data.chars().take(SHOWN_DATA_BYTES).collect());
        }
        self.entity::<History>(&format!("{}-{}", self.key(), self.payments)).record(payment)?;
        Ok(Account {
            name: self.name.clone(),
            address: self.address.clone(),
            phone: self.phone.clone(),
            since: self.since,
            credit: self.credit.clone(),
            credit_limit: self.credit_limit,
            discount: self.discount,
            balance: self.balance,
            data,
        })
    }

    /// Charges for an order that has been delivered.
    #[internal]
    pub fn charge(&mut self, amount: i64) {
        self.balance += amount;
        self.deliveries += 1;
    }

    #[internal]
    pub fn status(&self) -> Result<Status> {
        let key = format!("{}-{}", self.district(), self.last_order);
        let order = self.entity::<Order>(&key).get()?;
        Ok(Status {
            name: self.name.clone(),
            balance: self.balance,
            number: self.last_order,
            order,
        })
    }

    pub fn get(&self) -> Totals {
        let (payments, deliveries) = (self.payments, self.deliveries);
        Totals { balance: self.balance, paid: self.paid, payments, deliveries }
    }

    pub fn populate(&mut self, number: u32, last_name: String, last_order: u32) -> Result<()> {
        let mut random = Random::new(self.random());
        let first = random.letters(8..=16);
        self.entity::<LastNames>(self.district()).add(&last_name, &first, number)?;
        self.name = Name { first, middle: "OE".into(), last: last_name };
        self.address = random.address();
        self.phone = random.digits(16);
        self.since = self.now();
        self.credit = if random.percent(10) { "BC" } else { "GC" }.into();
        self.credit_limit = 5_000_000;
        self.discount = random.within(0..=5000);
        self.balance = -FIRST_PAYMENT;
        self.paid = FIRST_PAYMENT;
        self.payments = 1;
        self.data = random.letters(300..=500);
        self.last_order = last_order;
        let (district, data) = (self.district().into(), random.letters(12..=24));
        let payment = Payment { district, amount: FIRST_PAYMENT, time: self.now(), data };
        self.entity::<History>(&format!("{}-1", self.key())).record(payment)
    }

    fn district(&self) -> &str {
        self.key().rsplit_once('-').expect("a key with three parts").0
    }
}

/// The index of one district's customers by name. It has the district's key.
#[entity(place_by_prefix = "-")]
pub struct LastNames {
    /// Last name, first name and number.
    customers: SortedMap<(String, String, u32), ()>,
}

#[functions]
impl LastNames {
    #[internal]
    pub fn add(&mut self, last_name: &str, first_name: &str, customer: u32) {
        self.customers.insert((last_name, first_name, customer), ());
    }

    /// The customer whom a transaction means by this name.
    pub fn middle(&self, last_name: &str) -> Result<u32> {
        let named = self.customers.prefix((last_name,)).ascending(MAX_NAMESAKES);
        let middle = named.get(named.len().saturating_sub(1) / 2).map(|((.., number), ())| *number);
        middle.ok_or_else(|| Error::new("unknown_customer", "nobody has this name"))
    }
}

/// One payment. Its key is the customer's, and then the number of the payment.
#[entity(place_by_prefix = "-")]
pub struct History {
    payment: Option<Payment>,
}

#[functions]
impl History {
    #[internal]
    pub fn record(&mut self, payment: Payment) {
        self.payment = Some(payment);
    }

    pub fn get(&self) -> Option<Payment> {
        self.payment.clone()
    }
}

#[value]
#[derive(Default)]
pub struct Name {
    pub first: String,
    pub middle: String,
    pub last: String,
}

#[value]
pub struct Payment {
    /// The key of the district that received it.
    pub district: String,
    pub amount: i64,
    pub time: u64,
    pub data: String,
}

#[value]
pub struct Buyer {
    pub last_name: String,
    pub credit: String,
    pub discount: u32,
}

#[value]
pub struct Account {
    pub name: Name,
    pub address: Address,
    pub phone: String,
    pub since: u64,
    pub credit: String,
    pub credit_limit: i64,
    pub discount: u32,
    pub balance: i64,
    /// Shown only where the credit is bad.
    pub data: Option<String>,
}

/// A customer and their latest order.
#[value]
pub struct Status {
    pub name: Name,
    pub balance: i64,
    pub number: u32,
    pub order: Option<OrderRow>,
}

#[value]
pub struct Totals {
    pub balance: i64,
    pub paid: i64,
    pub payments: u32,
    pub deliveries: u32,
}
