//! Who began a transaction.
//!
//! A gateway writes a user or an anonymous caller in front of the call's arguments. So it is logged,
//! deferred, replayed and compared with them, and a call that came with one of the cluster's own tokens
//! has no byte more. No client can send such a prefix, since arguments are a JSON object.

use std::fmt::Write;

use serde::{Deserialize, Serialize};

const ANONYMOUS: u8 = b'?';
/// The subject's length in decimal follows, then `:` and the subject. Both bytes are stored.
const USER: u8 = b'@';

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Caller<'a> {
    /// A client with one of the cluster's own tokens, or of a cluster that needs none.
    #[default]
    Token,
    /// A timer, a job or a continuation.
    System,
    Anonymous,
    /// With the subject of their token.
    User(&'a str),
}

impl<'a> Caller<'a> {
    /// Writes what goes in front of the arguments of a client's call.
    #[inline]
    pub fn write(self, arguments: &mut String) {
        match self {
            Self::Token => {}
            Self::System => unreachable!("the system is no client"),
            Self::Anonymous => arguments.push(ANONYMOUS.into()),
            Self::User(subject) => {
                let _ = write!(arguments, "{}{}:{subject}", char::from(USER), subject.len());
            }
        }
    }

    /// The caller of a client's call, and the JSON that follows.
    #[inline]
    pub fn split(arguments: &'a [u8]) -> (Self, &'a [u8]) {
        match arguments {
            [ANONYMOUS, json @ ..] => (Self::Anonymous, json),
            // No function takes what is left of a damaged prefix.
            [USER, rest @ ..] => Self::split_user(rest).unwrap_or((Self::Anonymous, arguments)),
            json => (Self::Token, json),
        }
    }

    fn split_user(text: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let (length, rest) = text.split_at(text.iter().position(|byte| *byte == b':')?);
        let (subject, json) =
            rest[1..].split_at_checked(str::from_utf8(length).ok()?.parse().ok()?)?;
        Some((Self::User(str::from_utf8(subject).ok()?), json))
    }

    pub fn kind(self) -> &'static str {
        match self {
            Self::Token => "token",
            Self::System => "system",
            Self::Anonymous => "anonymous",
            Self::User(_) => "user",
        }
    }

    pub fn subject(self) -> Option<&'a str> {
        if let Self::User(subject) = self { Some(subject) } else { None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stored_form_is_read_back_whatever_the_subject() {
        for (caller, stored) in [
            (Caller::Token, "{}"),
            (Caller::Anonymous, "?{}"),
            (Caller::User("ada"), "@3:ada{}"),
            (Caller::User("é@1:?{}"), "@8:é@1:?{}{}"),
        ] {
            let mut written = String::new();
            caller.write(&mut written);
            assert_eq!(written + "{}", stored);
            assert_eq!(Caller::split(stored.as_bytes()), (caller, &b"{}"[..]));
        }
        for damaged in ["@", "@9:ada{}", "@x:ada{}", "@1:é{}"].map(str::as_bytes) {
            assert_eq!(Caller::split(damaged), (Caller::Anonymous, damaged));
        }
    }
}
