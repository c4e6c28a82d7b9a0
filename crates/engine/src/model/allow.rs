//! The marks that open a function to end users.
//!
//! Gateways and test kits check them, since only they know a caller's roles. But the workers may run another
//! version than the gateway, now or by the time that a call leaves the log. So a gateway writes the hash of the
//! marks that it has checked after the arguments, and an engine refuses the call if its own marks differ.

use std::borrow::Cow;
use std::fmt::Write;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use xxhash_rust::xxh3::xxh3_64;

use crate::Caller;

/// A function admits whoever fits any one of its marks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Allow {
    Owner,
    SignedIn,
    Anyone,
    Role(Cow<'static, str>),
    /// Its name and its value.
    Claim(Cow<'static, str>, Cow<'static, str>),
}

/// The user whose token's subject is the entity's key.
pub const OWNER: Allow = Allow::Owner;
/// Any user.
pub const SIGNED_IN: Allow = Allow::SignedIn;
/// Any user, and requests without a token, but only to read and to watch.
pub const ANYONE: Allow = Allow::Anyone;
/// The claim that lists a user's roles, unless a gateway is told another.
pub const ROLES_CLAIM: &str = "roles";

/// A user who has this role.
pub const fn role(name: &'static str) -> Allow {
    Allow::Role(Cow::Borrowed(name))
}

/// A user whose token has this claim with this value, or with a list that has it.
pub const fn claim(name: &'static str, value: &'static str) -> Allow {
    Allow::Claim(Cow::Borrowed(name), Cow::Borrowed(value))
}

impl Allow {
    /// Whether this is a role or a claim that a token with these `claims` has.
    pub fn is_held(&self, claims: &Value, roles_claim: &str) -> bool {
        let (name, wanted) = match self {
            Self::Role(role) => (roles_claim, &**role),
            Self::Claim(name, value) => (&**name, &**value),
            _ => return false,
        };
        // A name may be a URL, with dots of its own.
        let nested = || name.split('.').try_fold(claims, |outer, part| outer.get(part));
        match claims.get(name).or_else(nested) {
            // RFC 8693, section 4.2, and Microsoft's name for the same.
            Some(Value::String(all)) if matches!(name, "scope" | "scp") => {
                all.split(' ').any(|scope| scope == wanted)
            }
            Some(Value::String(value)) => value == wanted,
            Some(Value::Bool(value)) => wanted.parse() == Ok(*value),
            Some(Value::Array(all)) => all.iter().any(|value| value == wanted),
            _ => false,
        }
    }

    /// `held` are the caller's roles and claims.
    pub fn admits(&self, caller: Caller<'_>, held: &[Self], key: &str, is_read: bool) -> bool {
        match (self, caller) {
            (Self::Anyone, _) => is_read,
            (Self::Owner, Caller::User(subject)) => subject == key,
            (Self::SignedIn, Caller::User(_)) => true,
            (Self::Role(_) | Self::Claim(..), Caller::User(_)) => held.contains(self),
            _ => false,
        }
    }
}

/// Stands for all the marks of one function, in any order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AllowHash(u64);

impl AllowHash {
    /// It follows the hexadecimal digits. Both are stored.
    const END: u8 = b'!';
    const DIGITS: usize = 16;

    pub fn of(marks: &[Allow]) -> Self {
        let hash = |mark| xxh3_64(&postcard::to_stdvec(mark).expect("a vector takes any write"));
        Self(marks.iter().map(hash).fold(0, u64::wrapping_add))
    }

    /// Writes what follows the arguments of a call or a read whose [`Caller`] is a user or anonymous.
    pub fn write(self, arguments: &mut String) {
        let _ = write!(arguments, "{:01$x}{2}", self.0, Self::DIGITS, char::from(Self::END));
    }

    /// A quick test for anything that ends with a call's arguments.
    #[inline]
    pub(crate) fn may_end(bytes: &[u8]) -> bool {
        bytes.last() == Some(&Self::END)
    }

    /// Takes the hash off a call's arguments. A service's call has none, nor has one that commit f6f27537 logged.
    #[inline]
    pub fn split(arguments: &[u8]) -> (&[u8], Option<Self>) {
        let found = Self::may_end(arguments).then(|| Self::parse(arguments)).flatten();
        found.map_or((arguments, None), |(rest, hash)| (rest, Some(hash)))
    }

    #[cold]
    fn parse(arguments: &[u8]) -> Option<(&[u8], Self)> {
        let (rest, end) = arguments.split_last_chunk::<{ Self::DIGITS + 1 }>()?;
        let hash = u64::from_str_radix(str::from_utf8(&end[..Self::DIGITS]).ok()?, 16).ok()?;
        (Caller::split(rest).0 != Caller::Token).then_some((rest, Self(hash)))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn the_hash_of_marks_is_stored_after_the_arguments_and_ignores_only_their_order() {
        let (hash, mut stored) = (AllowHash::of(&[OWNER, role("a")]), "@3:ada{}".to_owned());
        hash.write(&mut stored);
        assert_eq!(stored, "@3:ada{}3dbebece09f3bf49!");
        assert_eq!(AllowHash::split(stored.as_bytes()), (&b"@3:ada{}"[..], Some(hash)));
        assert_eq!(AllowHash::of(&[role("a"), OWNER]), hash);
        for other in [&[][..], &[OWNER], &[OWNER, role("b")], &[SIGNED_IN, role("a")]] {
            assert_ne!(AllowHash::of(other), hash);
        }
        for plain in ["{}", "@3:ada{}", "?!", "0123456789abcdef!"].map(str::as_bytes) {
            assert_eq!(AllowHash::split(plain), (plain, None));
        }
    }

    #[test]
    fn a_claim_is_held_only_with_exactly_that_value() {
        let claims = json!({
            "roles": ["staff"], "realm": {"roles": ["usher"]}, "https://a.example/tier": "gold",
            "scope": "read buy", "name": "an admin", "verified": true, "banned": false, "age": 7,
        });
        let held = |mark: Allow| mark.is_held(&claims, ROLES_CLAIM);
        for mark in [
            role("staff"),
            claim("realm.roles", "usher"),
            claim("https://a.example/tier", "gold"),
            claim("scope", "buy"),
            claim("verified", "true"),
        ] {
            assert!(held(mark.clone()), "{mark:?}");
        }
        for mark in [
            role("usher"),
            role("staf"),
            claim("name", "admin"),
            claim("banned", "true"),
            claim("age", "7"),
            claim("absent", ""),
            OWNER,
        ] {
            assert!(!held(mark.clone()), "{mark:?}");
        }
        assert!(role("usher").is_held(&claims, "realm.roles"));
    }
}
