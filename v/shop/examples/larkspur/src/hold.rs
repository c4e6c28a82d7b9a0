//! A purchase that lapses unless it is confirmed.

use std::time::Duration;

use epochwright::{Error, Integer, Result, abort, entity, functions, value};

use crate::Seat;

const MAX_SECONDS: i64 = 86_400;

#[entity]
pub struct Hold {
    held: Option<Held>,
}

#[functions]
impl Hold {
    /// Buys the seat, and gives it back after so many seconds unless the fan confirms.
    pub fn place(&mut self, fan: String, seat: String, seconds: Integer) -> Result<HeldTicket> {
        let Some(seconds) = seconds.within(1..=MAX_SECONDS) else {
            return abort("bad_amount", "a hold lasts 1 to 86,400 seconds");
        };
        if self.held.is_some() {
            return abort("exists", "this hold has already been placed");
        }
        let ticket = self.entity::<Seat>(&seat).purchase(&fan)?.ticket;
        self.held = Some(Held { fan, seat, ticket: ticket.clone() });
        self.after(Duration::from_secs(seconds as u64)).named("lapse").lapse();
        Ok(HeldTicket { ticket })
    }

    pub fn confirm(&mut self) -> Result<HeldTicket> {
        let Held { fan, ticket, .. } = self.current()?;
        self.cancel("lapse");
        self.emit("tickets", Notice { fan, ticket: ticket.clone() });
        self.delete();
        Ok(HeldTicket { ticket })
    }

    /// If the refund aborts, the hold stays, and can still be confirmed.
    #[internal]
    pub fn lapse(&mut self) -> Result<()> {
        let Held { fan, seat, ticket } = self.current()?;
        if self.entity::<Seat>(&seat).get()?.ticket.as_ref() == Some(&ticket) {
            self.entity::<Seat>(&seat).refund(&fan)?;
        }
        self.emit("lapses", Notice { fan, ticket });
        self.delete();
        Ok(())
    }

    #[read_only]
    pub fn get(&self) -> Option<Held> {
        self.held.clone()
    }

    fn current(&self) -> Result<Held> {
        self.held.clone().ok_or_else(|| Error::new("no_hold", "there is no such hold"))
    }
}

#[value]
pub struct Held {
    pub fan: String,
    pub seat: String,
    pub ticket: String,
}

#[value]
pub struct HeldTicket {
    pub ticket: String,
}

/// An event on the topics `tickets` and `lapses`.
#[value]
pub struct Notice {
    pub fan: String,
    pub ticket: String,
}
