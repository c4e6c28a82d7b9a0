//! Several seats, all or nothing.

use epochwright::{Result, all, entity, functions, value};

use crate::Seat;

#[entity]
pub struct Order;

#[functions]
impl Order {
    pub fn place(&self, fan: &str, seats: &[String]) -> Result<Placed> {
        let sales = all(seats.iter().map(|seat| self.entity::<Seat>(seat).purchase(fan)))?;
        Ok(Placed { tickets: sales.into_iter().map(|sale| sale.ticket).collect() })
    }
}

#[value]
pub struct Placed {
    pub tickets: Vec<String>,
}
