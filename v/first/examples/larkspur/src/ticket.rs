//! The proof of one sale.

use epochwright::{Integer, Result, abort, entity, functions, value};

use crate::amount::checked;

#[entity]
pub struct Ticket {
    issued: Option<Issued>,
}

#[functions]
impl Ticket {
    #[internal]
    pub fn issue(&mut self, fan: &str, price: Integer) -> Result<()> {
        let price = checked(price)?;
        if self.issued.is_some() {
            return abort("exists", "this ticket was already issued");
        }
        self.issued = Some(Issued { fan: fan.into(), price, void: false });
        Ok(())
    }

    #[internal]
    pub fn void(&mut self) {
        if let Some(issued) = &mut self.issued {
            issued.void = true;
        }
    }

    pub fn get(&self) -> Option<Issued> {
        self.issued.clone()
    }
}

#[value]
pub struct Issued {
    pub fan: String,
    pub price: i64,
    pub void: bool,
}
