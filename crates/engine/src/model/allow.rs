//! The marks that open a function to end users. Gateways and test kits check them, and engines do not.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use serde_json::Value;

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

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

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
