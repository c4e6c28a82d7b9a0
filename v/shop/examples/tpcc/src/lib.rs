//! TPC-C (revision 5.11), written as an application's author would write it.
//!
//! Each row is an entity, whose key is the row's primary key with dashes between its parts. The rows
//! of one warehouse are placed together.
//!
//! A district has four of the five transactions, and a warehouse has Delivery. Money is in cents, and
//! taxes and discounts are in hundredths of a percent. Clause numbers refer to the standard.

pub mod bench;
pub mod customer;
pub mod district;
pub mod order;
mod random;
pub mod stock;
pub mod warehouse;

pub use customer::{Customer, History, LastNames};
pub use district::District;
pub use order::Order;
pub use stock::{Item, Stock};
pub use warehouse::Warehouse;

/// The districts of each warehouse.
pub const DISTRICTS: u32 = 10;

pub fn application() -> epochwright::Application {
    epochwright::application!(Warehouse, District, Customer, LastNames, History, Order, Item, Stock)
}
