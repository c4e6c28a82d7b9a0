//! The request IDs under which the cluster knows users' calls.
//!
//! Any text of up to 128 bytes is an ID that a token may use, or has used. So a user's is made longer than
//! that: the ID as they sent it, `|`, as many `.` as it takes, and a hash of their issuer and subject. No client
//! can send one of that length, it still begins with its expiry, and workers need not know of users.
//! These IDs are stored, so their form must never change.

use std::fmt::Write;
use std::time::{Duration, SystemTime};

use epochwright_engine::expiry;

use crate::limits::{ID_BYTES, USER_ID_LIFETIME};
use crate::outcome::Refusal;
use crate::tuning::TUNING;

const SCOPE_DIGITS: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Scope(u128);

impl Scope {
    pub(super) fn of(issuer: &str, subject: &str) -> Self {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&(issuer.len() as u64).to_le_bytes());
        let hash = hasher.update(issuer.as_bytes()).update(subject.as_bytes()).finalize();
        Self(u128::from_be_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes")))
    }

    pub(crate) fn stored(self, id: &str) -> String {
        const DOTS: &str = match str::from_utf8(&[b'.'; ID_BYTES - SCOPE_DIGITS]) {
            Ok(dots) => dots,
            Err(_) => unreachable!(),
        };
        let mut stored = String::with_capacity(ID_BYTES + 1 + SCOPE_DIGITS);
        stored.extend([id, "|", DOTS.get(id.len()..).unwrap_or_default()]);
        let _ = write!(stored, "{:0SCOPE_DIGITS$x}", self.0);
        assert!(stored.len() > ID_BYTES, "no client can spell it");
        stored
    }
}

/// Any stored ID as its client sent it.
#[inline]
pub(crate) fn as_sent(stored: &str) -> &str {
    if stored.len() <= ID_BYTES {
        return stored;
    }
    stored.rsplit_once('|').expect("only a user's ID is this long").0
}

/// Anyone can become a user, so the cluster must be able to forget their replies.
pub(crate) fn check_expiry(id: &str) -> Result<(), Refusal> {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let latest = now + USER_ID_LIFETIME + TUNING.public.clock_skew;
    match expiry::of(id.as_bytes()) {
        Some(second) if Duration::from_secs(second.into()) <= latest => Ok(()),
        _ => Err(Refusal::bad_request(
            "a user's call needs a request ID that expires within a day: until:<Unix seconds>:<anything>",
        )),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn the_stored_form_stays() {
        let stored = Scope::of("https://a.example", "ada").stored("until:7:x");
        assert_eq!(stored, format!("until:7:x|{}f33657c7dd54f6f1b99ae2fc26cfb3a2", ".".repeat(87)));
    }

    #[test]
    fn no_two_ids_or_users_share_a_stored_id() {
        let ids = ["a", "a|", "a|.", "a.", &"é".repeat(48), &"|".repeat(97), &"a".repeat(128)];
        let users = [("i", "ab"), ("ia", "b"), ("j", "ab"), ("i", "b")];
        let mut all = BTreeSet::new();
        for (id, (issuer, subject)) in ids.iter().flat_map(|id| users.map(|user| (id, user))) {
            let stored = Scope::of(issuer, subject).stored(id);
            assert_eq!([as_sent(&stored), as_sent(id)], [*id; 2]);
            assert!(all.insert(stored));
        }
    }
}
