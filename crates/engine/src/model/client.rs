//! Tells the calls of one token from those of another, so that each bears its own overload.

use serde::{Deserialize, Serialize};

/// The number that gateways give a call's token, or zero if it came without one. It travels in the
/// call's ticket, and steers only which calls wait or are shed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Client(pub u16);

impl Client {
    /// The lower bits of a ticket, which number the call.
    pub const TICKET_SHIFT: u32 = 46;

    /// All end users, and all requests without a token at a gateway that takes users.
    pub const USERS: Self = Self(u16::MAX);
    pub const ANONYMOUS: Self = Self(u16::MAX - 1);

    pub fn is_public(self) -> bool {
        self >= Self::ANONYMOUS
    }

    pub fn of_ticket(ticket: u64) -> Self {
        Self((ticket >> Self::TICKET_SHIFT) as u16)
    }

    /// The ticket of this client's call with that number. The number wraps around.
    pub fn ticket(self, number: u64) -> u64 {
        (u64::from(self.0) << Self::TICKET_SHIFT) | (number % (1 << Self::TICKET_SHIFT))
    }
}
