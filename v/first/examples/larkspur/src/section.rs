//! "Best available": sells a list of seats in order, skipping those bought some other way.

use epochwright::{Result, abort, entity, functions, value};

use crate::Seat;
use crate::sale::Sale;

#[entity]
pub struct Section {
    /// Best first.
    seats: Option<Vec<String>>,
    next: usize,
}

#[functions]
impl Section {
    pub fn open(&mut self, seats: Vec<String>) -> Result<()> {
        if self.seats.is_some() {
            return abort("exists", "this section is already open");
        }
        self.seats = Some(seats);
        Ok(())
    }

    pub fn best_available(&mut self, fan: &str) -> Result<Option<Sale>> {
        let seats = self.seats.as_deref().unwrap_or_default();
        while let Some(key) = seats.get(self.next) {
            self.next += 1;
            let seat = self.entity::<Seat>(key);
            if seat.get()?.owner.is_none() {
                return seat.purchase(fan).map(Some);
            }
        }
        Ok(None)
    }

    pub fn get(&self) -> Cursor {
        Cursor { next: self.next }
    }
}

#[value]
pub struct Cursor {
    pub next: usize,
}
