//! Reads replies. A result is recognised by its fields alone, never by the call that it answers,
//! so a missing or an extra field makes an answer that the model will not accept.

use std::borrow::Cow;
use std::str::FromStr;

use serde::Deserialize;

use super::envelope::{Envelope, Fields, Refusal, Returned};
use super::{FLOOR, REQUEST, SEAT, WALLET, Wire};
use crate::call::{Answer, Ticket};
use crate::history::Reply;

/// A gateway's reply to one call.
pub(crate) enum ParsedReply {
    Settled(Reply),
    Retry { overloaded: bool },
}

impl ParsedReply {
    /// The HTTP status that this reply must have for a single call, if there is only one.
    pub(crate) fn status(&self) -> Option<u16> {
        match self {
            Self::Retry { .. } => Some(503),
            Self::Settled(Reply::Final { answer: Answer::Foreign(_), .. }) => None,
            Self::Settled(Reply::Final { answer: Answer::Aborted(_), .. }) => Some(409),
            Self::Settled(Reply::Final { .. }) => Some(200),
            Self::Settled(Reply::IdReused) => Some(422),
            Self::Settled(Reply::Expired) => Some(410),
            Self::Settled(_) => None,
        }
    }
}

impl Wire {
    /// Returns the request's number and its reply, or `None` if the text is not a reply.
    pub(crate) fn read_reply(&self, text: &[u8]) -> Option<(u64, ParsedReply)> {
        let text = str::from_utf8(text).ok()?;
        let Envelope { id, outcome, result, error, position } = Envelope::parse(text)?;
        let foreign = || Answer::Foreign(Reply::excerpt(text.as_bytes()));
        let position = position.filter(|position| !position.is_empty());
        let heard = match (outcome, result, error, position) {
            ("committed", Some(result), None, Some(position)) => {
                let answer = self.read_result(&result).unwrap_or_else(foreign);
                ParsedReply::Settled(Reply::Final { position, answer, message_digest: 0 })
            }
            ("aborted", None, Some(Refusal { code, message }), Some(position)) => {
                let answer = parse(code).map_or_else(foreign, Answer::Aborted);
                let message_digest = xxhash_rust::xxh3::xxh3_64(message.as_bytes()) as u16;
                ParsedReply::Settled(Reply::Final { position, answer, message_digest })
            }
            ("retry", None, Some(Refusal { code, .. }), None) => {
                ParsedReply::Retry { overloaded: unquote(code)? == "overloaded" }
            }
            ("rejected", None, Some(Refusal { code, .. }), None) => match unquote(code)? {
                "id_reused" => ParsedReply::Settled(Reply::IdReused),
                "id_expired" => ParsedReply::Settled(Reply::Expired),
                _ => ParsedReply::Settled(Reply::Improper(Reply::excerpt(text.as_bytes()))),
            },
            _ => return None,
        };
        let id =
            id.strip_prefix("until:").map_or(Some(id), |rest| Some(rest.split_once(':')?.1))?;
        Some((self.read_name(REQUEST, id)?, heard))
    }

    pub(super) fn read_result(&self, result: &Returned<'_>) -> Option<Answer> {
        let Returned::Object(Fields(fields)) = result else {
            return (*result == Returned::Null).then_some(Answer::Null);
        };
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
            [("ticket", key)] => Answer::TicketKey(ticket(key)?),
            [("fan", fan), ("ticket", key)] => {
                Answer::Notice { fan: wallet(fan)?, ticket: ticket(key)? }
            }
            [("fan", fan), ("seat", seat), ("ticket", key)] => {
                let seat = self.read_name(SEAT, unquote(seat)?)?;
                Answer::Held { fan: wallet(fan)?, seat, ticket: ticket(key)? }
            }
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
        let (source, sale) = key.split_at(key.bytes().rposition(|byte| byte == b'#')?);
        let sale = sale[1..].parse().ok()?;
        Some(match source.strip_prefix("seat:") {
            Some(key) => Ticket::Seat { seat: self.read_name(SEAT, key)?, sale },
            None => Ticket::Floor {
                floor: self.read_name(FLOOR, source.strip_prefix("floor:")?)?,
                sale,
            },
        })
    }

    pub(super) fn read_name<N: FromStr>(&self, kind: &str, name: &str) -> Option<N> {
        name.strip_prefix(self.prefix(kind))?.strip_prefix(kind)?.parse().ok()
    }
}

fn parse<'a, T: Deserialize<'a>>(json: &'a str) -> Option<T> {
    serde_json::from_str(json).ok()
}

fn unquote(json: &str) -> Option<&str> {
    json.strip_prefix('"')?.strip_suffix('"')
}
