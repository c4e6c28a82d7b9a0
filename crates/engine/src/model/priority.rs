//! Which calls go first when not all can run.

use serde::Deserialize;

use super::client::Client;

/// It travels in the call's ticket, and steers only which calls wait or are shed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Priority {
    /// It gets a small part of each epoch while there are other calls, and is refused first.
    Background,
    #[default]
    Normal,
    /// It is refused last.
    Critical,
}

impl Priority {
    /// A call's ticket has it in the two bits below its client's.
    pub const TICKET_SHIFT: u32 = Client::TICKET_SHIFT - 2;

    /// That of a call whose function has this priority, and whose token has the other.
    #[must_use]
    pub fn with(self, other: Self) -> Self {
        if self.min(other) == Self::Background { Self::Background } else { self.max(other) }
    }

    /// How many normal flows one flow counts as. It is never zero, so every flow makes progress.
    pub fn weight(self) -> f64 {
        match self {
            Self::Background => 1.0 / 32.0,
            Self::Normal => 1.0,
            Self::Critical => 32.0,
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Background => "background",
            Self::Normal => "normal",
            Self::Critical => "critical",
        }
    }

    pub fn bits(self) -> u32 {
        match self {
            Self::Normal => 0,
            Self::Background => 1,
            Self::Critical => 2,
        }
    }

    /// Reads the lowest two bits.
    pub fn of_bits(bits: u32) -> Self {
        [Self::Normal, Self::Background, Self::Critical, Self::Normal][bits as usize % 4]
    }

    pub fn of_ticket(ticket: u64) -> Self {
        Self::of_bits((ticket >> Self::TICKET_SHIFT) as u32)
    }

    /// What [`Client::ticket`] takes for the call with that number. The number wraps around.
    pub fn ticket(self, number: u64) -> u64 {
        (u64::from(self.bits()) << Self::TICKET_SHIFT) | (number % (1 << Self::TICKET_SHIFT))
    }
}
