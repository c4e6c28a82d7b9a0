//! Larkspur's calls and answers as small values. Entities are numbered; `wire` turns the numbers
//! into keys.

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use serde::{Deserialize, Serialize};

/// One public function of Larkspur, with its entity and its arguments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Call {
    Deposit { wallet: u32, amount: i64 },
    Transfer { wallet: u32, to: u32, amount: i64 },
    SetProfile { wallet: u32, profile: Profile },
    GetProfile { wallet: u32 },
    GetWallet { wallet: u32 },
    Payout { promoter: u32, to: u32, amount: i64 },
    GetPromoter { promoter: u32 },
    GetTicket { ticket: Ticket },
    List { seat: u32, price: u32, promoter: u32 },
    Purchase { seat: u32, fan: u32 },
    Refund { seat: u32, fan: u32 },
    GetSeat { seat: u32 },
    OpenFloor { floor: u32, capacity: u32, price: u32, promoter: u32 },
    PurchaseFloor { floor: u32, fan: u32 },
    GetFloor { floor: u32 },
    OpenSection { section: u32, seats: Span },
    BestAvailable { section: u32, fan: u32 },
    GetSection { section: u32 },
    Order { fan: u32, seats: Span },
    Report { wallets: Span, promoters: Span },
    Close { wallet: u32 },
    PlaceHold { hold: u32, fan: u32, seat: u32, seconds: u32 },
    ConfirmHold { hold: u32 },
    GetHold { hold: u32 },
}

/// The topics on which holds emit events.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Topic {
    Tickets,
    Lapses,
    FailedTimers,
}

impl Topic {
    pub(crate) const ALL: [Self; 3] = [Self::Tickets, Self::Lapses, Self::FailedTimers];

    pub(crate) fn name(self) -> &'static str {
        ["tickets", "lapses", "failed_timers"][self as usize]
    }
}

/// A list of evenly spaced entities. With a step of 0 it repeats one entity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Span {
    pub first: u32,
    pub count: u16,
    pub step: u16,
}

impl Span {
    pub(crate) fn consecutive(first: u32, count: u16) -> Self {
        Self { first, count, step: 1 }
    }

    pub(crate) fn iter(self) -> impl Iterator<Item = u32> {
        (0..u32::from(self.count)).map(move |nth| self.first + nth * u32::from(self.step))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Ticket {
    Seat { seat: u32, sale: u32 },
    Floor { floor: u32, sale: u32 },
}

/// Represents a random text, which is generated again whenever it is needed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Profile {
    pub seed: u32,
    pub bytes: u32,
    /// The text repeats itself after this many bytes.
    pub period: u32,
}

impl Profile {
    /// A text that consists of `copies` equal parts, and so compresses that many times better.
    pub(crate) fn new(seed: u32, bytes: u32, copies: u32) -> Self {
        Self { seed, bytes, period: bytes.div_ceil(copies) }
    }

    /// Appends the text, drawn evenly from the 94 characters of ASCII that JSON does not escape.
    pub(crate) fn write(self, out: &mut Vec<u8>) {
        let (start, period) = (out.len(), self.period as usize);
        let end = start + self.bytes as usize;
        out.resize(start + period, 0);
        SmallRng::seed_from_u64(self.seed.into()).fill_bytes(&mut out[start..]);
        for byte in &mut out[start..] {
            *byte = b' ' + ((u16::from(*byte) * 94) >> 8) as u8;
            *byte += u8::from(*byte >= b'"');
            *byte += u8::from(*byte >= b'\\');
        }
        while out.len() < end {
            out.extend_from_within(start..start + period.min(end - out.len()));
        }
    }
}

/// A call's result, or the reason for its abort.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Answer {
    #[default]
    Null,
    Balance(i64),
    Wallet {
        balance: i64,
        profile_bytes: u32,
    },
    Profile {
        digest: u64,
    },
    Promoter {
        balance: i64,
        sales: i64,
    },
    Ticket {
        fan: u32,
        price: u32,
        void: bool,
    },
    Bought {
        ticket: Ticket,
        price: u32,
    },
    /// Of a refund, and of placing or confirming a hold.
    TicketKey(Ticket),
    FreeSeat,
    SoldSeat {
        owner: u32,
        ticket: Ticket,
    },
    Sold(u32),
    Next(u32),
    Ordered(Box<[Ticket]>),
    Total(i64),
    Held {
        fan: u32,
        seat: u32,
        ticket: Ticket,
    },
    /// The value of a hold's event.
    Notice {
        fan: u32,
        ticket: Ticket,
    },
    Aborted(Code),
    /// A result or an abort that Larkspur never gives, as it was received.
    Foreign(Box<str>),
}

impl Answer {
    pub(crate) fn profile(text: &[u8]) -> Self {
        Self::Profile { digest: xxhash_rust::xxh3::xxh3_64(text) }
    }

    /// The tickets that the caller was charged for.
    pub(crate) fn tickets_bought(&self) -> &[Ticket] {
        match self {
            Self::Bought { ticket, .. } => std::slice::from_ref(ticket),
            Self::Ordered(tickets) => tickets,
            _ => &[],
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Code {
    BadAmount,
    InsufficientFunds,
    TooLong,
    Exists,
    UnknownSeat,
    Sold,
    NotOwner,
    UnknownFloor,
    SoldOut,
    NotEmpty,
    NoHold,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_profile_has_its_length_however_many_copies_it_consists_of() {
        let text = |copies| {
            let mut out = b"before".to_vec();
            Profile::new(7, 1000, copies).write(&mut out);
            out.split_off(6)
        };
        let (random, thrice) = (text(1), text(3));
        assert_eq!([random.len(), thrice.len()], [1000; 2]);
        assert_ne!(random[..334], random[334..668]);
        assert_eq!(thrice, random[..334].repeat(3)[..1000]);
    }
}
