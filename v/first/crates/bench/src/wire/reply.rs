//! Reads replies. A result is recognised by its fields alone, never by the call that it answers,
//! so a missing or an extra field makes an answer that the model will not accept.

use std::borrow::Cow;
use std::fmt;
use std::str::FromStr;

use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use smallvec::SmallVec;

use super::{FLOOR, REQUEST, SEAT, WALLET, Wire};
use crate::call::{Answer, Ticket};
use crate::history::{Position, Reply};

/// What a gateway said about one call.
pub(crate) enum Heard {
    Settled(Reply),
    Retry { overloaded: bool },
}

impl Heard {
    /// The HTTP status that goes with this reply to a single call, if only one does.
    pub(crate) fn status(&self) -> Option<u16> {
        match self {
            Self::Retry { .. } => Some(503),
            Self::Settled(Reply::Final { answer: Answer::Foreign(_), .. }) => None,
            Self::Settled(Reply::Final { answer: Answer::Aborted(_), .. }) => Some(409),
            Self::Settled(Reply::Final { .. }) => Some(200),
            Self::Settled(Reply::IdReused) => Some(422),
            Self::Settled(_) => None,
        }
    }
}

#[derive(Deserialize)]
struct Envelope<'a> {
    id: &'a str,
    outcome: &'a str,
    #[serde(borrow, default, deserialize_with = "even_if_null")]
    result: Option<&'a RawValue>,
    #[serde(borrow)]
    error: Option<Refusal<'a>>,
    position: Option<Position>,
}

#[derive(Deserialize)]
struct Refusal<'a> {
    #[serde(borrow)]
    code: &'a RawValue,
    #[serde(borrow)]
    message: &'a RawValue,
}

impl Wire {
    /// Returns the request's number and its reply, or `None` if the text is not a reply.
    pub(crate) fn read_reply(&self, text: &[u8]) -> Option<(u64, Heard)> {
        let text = str::from_utf8(text).ok()?;
        let Envelope { id, outcome, result, error, position } = serde_json::from_str(text).ok()?;
        let foreign = || Answer::Foreign(Reply::excerpt(text.as_bytes()));
        let position = position.filter(|position| !position.is_empty());
        let heard = match (outcome, result, error, position) {
            ("committed", Some(result), None, Some(position)) => {
                let answer = self.read_result(result.get()).unwrap_or_else(foreign);
                Heard::Settled(Reply::Final { position, answer, message_digest: 0 })
            }
            ("aborted", None, Some(Refusal { code, message }), Some(position)) => {
                let answer = parse(code.get()).map_or_else(foreign, Answer::Aborted);
                let message_digest = xxhash_rust::xxh3::xxh3_64(message.get().as_bytes()) as u16;
                Heard::Settled(Reply::Final { position, answer, message_digest })
            }
            ("retry", None, Some(Refusal { code, .. }), None) => {
                Heard::Retry { overloaded: unquote(code.get())? == "overloaded" }
            }
            ("rejected", None, Some(Refusal { code, .. }), None) => match unquote(code.get())? {
                "id_reused" => Heard::Settled(Reply::IdReused),
                _ => Heard::Settled(Reply::Improper(Reply::excerpt(text.as_bytes()))),
            },
            _ => return None,
        };
        Some((self.read_name(REQUEST, id)?, heard))
    }

    fn read_result(&self, result: &str) -> Option<Answer> {
        if result == "null" {
            return Some(Answer::Null);
        }
        let Fields(fields) = parse(result)?;
        let wallet = |json| self.read_name(WALLET, unquote(json)?);
        let ticket = |json| self.read_ticket(unquote(json)?);
        Some(match fields[..] {
            [("price", price), ("ticket", key)] => {
                Answer::Bought { ticket: ticket(key)?, price: price.parse().ok()? }
            }
            [("balance", balance)] => Answer::Balance(balance.parse().ok()?),
            [("balance", balance), ("profile_bytes", bytes)] => Answer::Wallet {
                balance: balance.parse().ok()?,
                profile_bytes: bytes.parse().ok()?,
            },
            [("balance", balance), ("sales", sales)] => {
                Answer::Promoter { balance: balance.parse().ok()?, sales: sales.parse().ok()? }
            }
            [("profile", text)] => Answer::profile(parse::<Cow<str>>(text)?.as_bytes()),
            [("fan", fan), ("price", price), ("void", void)] => {
                Answer::Ticket { fan: wallet(fan)?, price: price.parse().ok()?, void: parse(void)? }
            }
            [("ticket", key)] => Answer::Refunded(ticket(key)?),
            [("owner", "null"), ("ticket", "null")] => Answer::FreeSeat,
            [("owner", owner), ("ticket", key)] => {
                Answer::SoldSeat { owner: wallet(owner)?, ticket: ticket(key)? }
            }
            [("sold", sold)] => Answer::Sold(sold.parse().ok()?),
            [("next", next)] => Answer::Next(next.parse().ok()?),
            [("tickets", keys)] => {
                let keys = parse::<Vec<&str>>(keys)?.into_iter();
                Answer::Ordered(keys.map(|key| self.read_ticket(key)).collect::<Option<_>>()?)
            }
            [("total", total)] => Answer::Total(total.parse().ok()?),
            _ => return None,
        })
    }

    fn read_ticket(&self, key: &str) -> Option<Ticket> {
        let (source, sale) = key.rsplit_once('#')?;
        let sale = sale.parse().ok()?;
        match source.split_once(':')? {
            ("seat", key) => Some(Ticket::Seat { seat: self.read_name(SEAT, key)?, sale }),
            ("floor", key) => Some(Ticket::Floor { floor: self.read_name(FLOOR, key)?, sale }),
            _ => None,
        }
    }

    fn read_name<N: FromStr>(&self, kind: &str, name: &str) -> Option<N> {
        name.strip_prefix(&self.prefix)?.strip_prefix(kind)?.parse().ok()
    }
}

fn parse<'a, T: Deserialize<'a>>(json: &'a str) -> Option<T> {
    serde_json::from_str(json).ok()
}

fn unquote(json: &str) -> Option<&str> {
    json.strip_prefix('"')?.strip_suffix('"')
}

fn even_if_null<'a, D: Deserializer<'a>>(json: D) -> Result<Option<&'a RawValue>, D::Error> {
    Deserialize::deserialize(json).map(Some)
}

/// An object's fields, sorted by name, with their values still as JSON.
struct Fields<'a>(SmallVec<[(&'a str, &'a str); 3]>);

impl<'a> Deserialize<'a> for Fields<'a> {
    fn deserialize<D: Deserializer<'a>>(json: D) -> Result<Self, D::Error> {
        json.deserialize_map(Fields(SmallVec::new()))
    }
}

impl<'a> Visitor<'a> for Fields<'a> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<M: MapAccess<'a>>(mut self, mut object: M) -> Result<Self, M::Error> {
        while let Some((name, value)) = object.next_entry::<&str, &RawValue>()? {
            self.0.push((name, value.get()));
        }
        self.0.sort_unstable_by_key(|&(name, _)| name);
        Ok(self)
    }
}
