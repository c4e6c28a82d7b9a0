//! A payment that another system collects and then settles. Its events are what `payments-bench` measures.

use epochwright::{Result, abort, entity, functions, value};

#[value]
pub enum Status {
    Pending,
    Paid { reference: String },
    Declined { reason: String },
}

#[value]
pub struct Charge {
    pub card: String,
    pub cents: u64,
}

#[entity]
pub struct Invoice {
    status: Option<Status>,
}

#[functions]
impl Invoice {
    /// Asks for the card to be charged.
    pub fn check_out(&mut self, card: String, cents: u64) -> Result<()> {
        if matches!(self.status, Some(Status::Pending | Status::Paid { .. })) {
            return abort("exists", "this order is paid for, or is being paid for");
        }
        self.status = Some(Status::Pending);
        self.emit("charges", Charge { card, cents });
        Ok(())
    }

    /// Takes the provider's answer.
    pub fn settle(&mut self, status: Status) -> Result<()> {
        if self.status != Some(Status::Pending) {
            return abort("not_pending", "this order is not waiting for a payment");
        }
        self.emit("receipts", &status);
        self.status = Some(status);
        Ok(())
    }

    #[read_only]
    pub fn get(&self) -> Option<Status> {
        self.status.clone()
    }
}
