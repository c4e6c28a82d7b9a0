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
}

/// A list of entities, evenly spaced. A step of 0 names the same one again and again.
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

/// Stands for a random text, which is made again whenever it is needed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Profile {
    pub seed: u32,
    pub bytes: u32,
}

impl Profile {
    /// Appends the text, drawn evenly from the 94 characters of ASCII that JSON does not escape.
    pub(crate) fn write(self, out: &mut Vec<u8>) {
        let start = out.len();
        out.resize(start + self.bytes as usize, 0);
        SmallRng::seed_from_u64(self.seed.into()).fill_bytes(&mut out[start..]);
        for byte in &mut out[start..] {
            *byte = b' ' + ((u16::from(*byte) * 94) >> 8) as u8;
            *byte += u8::from(*byte >= b'"');
            *byte += u8::from(*byte >= b'\\');
        }
    }
}

/// A call's result, or the reason for its abort.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Answer {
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
    Refunded(Ticket),
    FreeSeat,
    SoldSeat {
        owner: u32,
        ticket: Ticket,
    },
    Sold(u32),
    Next(u32),
    Ordered(Box<[Ticket]>),
    Total(i64),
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
}
