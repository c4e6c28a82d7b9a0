//! Request IDs that expire: `until:<Unix seconds>:<anything>`.
//!
//! The ID itself says when it expires, so it can be rejected for ever without remembering anything.
//! Only an epoch's time decides, and that never goes back in accepted epochs.
//!
//! - An epoch whose time has passed the ID's second neither admits nor defers a call with that ID.
//!   So the cut that releases `id_expired` is the last in which the ID can take effect.
//! - A reply is forgotten only according to the time of a checkpoint whose cut was accepted. An
//!   epoch that is not accepted may have had a later time than the one that replaces it.

use crate::model::kind;

/// Unix seconds. An ID that outlasts their range is stored like one that never expires.
pub type Second = u32;

const MICROS: u64 = 1_000_000;

/// The second that an ID names, if it has the form.
fn parse(id: &[u8]) -> Option<u64> {
    let rest = id.strip_prefix(b"until:")?;
    let (digits, rest) = rest.split_at(rest.iter().position(|byte| !byte.is_ascii_digit())?);
    let add = |sum: u64, digit: &u8| sum.saturating_mul(10).saturating_add((digit - b'0').into());
    (!digits.is_empty() && rest[0] == b':').then(|| digits.iter().fold(0, add))
}

/// The ID without its `until:<Unix seconds>:`, or all of it if it does not have that form.
pub fn after_expiry(id: &[u8]) -> &[u8] {
    parse(id).and_then(|_| id.splitn(3, |&byte| byte == b':').last()).unwrap_or(id)
}

/// When the reply to this ID may be forgotten, if ever.
pub fn of(id: &[u8]) -> Option<Second> {
    parse(id)?.try_into().ok()
}

/// When a snapshot may drop the entry with this key, if ever.
pub fn of_entry(key: &[u8]) -> Option<Second> {
    match key {
        [kind::EXPIRING, id @ ..] => of(id),
        [kind::EXPIRING_MARKS, rest @ ..] => rest.first_chunk().copied().map(Second::from_be_bytes),
        _ => None,
    }
}

/// `time` is the cluster's, in microseconds.
pub fn has_passed(second: impl Into<u64>, time: u64) -> bool {
    second.into() < first_valid_second(time)
}

pub fn has_expired(id: &[u8], time: u64) -> bool {
    parse(id).is_some_and(|second| has_passed(second, time))
}

/// Every earlier second has passed at `time`.
pub fn first_valid_second(time: u64) -> u64 {
    time.div_ceil(MICROS)
}

/// The kind of entry under which a snapshot has the reply to this ID.
pub fn reply_kind(id: &[u8]) -> u8 {
    if of(id).is_some() { kind::EXPIRING } else { kind::REPLY }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_exact_form_expires() {
        for id in ["until:7:x", "until:7:", "until:007:a:b", "until:0:x"] {
            assert!(has_expired(id.as_bytes(), 7 * MICROS + 1), "{id}");
        }
        assert!(!has_expired(b"until:7:x", 7 * MICROS));
        let ordinary = ["until:7", "until::x", "until:+7:x", "until:-7:x", "until:7.0:x"];
        for id in ordinary.into_iter().chain(["Until:7:x", " until:7:x", "until: 7:x", "until:"]) {
            assert!(!has_expired(id.as_bytes(), u64::MAX), "{id}");
        }
    }

    #[test]
    fn a_second_of_any_size_is_compared_exactly() {
        let (far, endless) = (b"until:4294967297:x", b"until:18446744073709551617:x");
        assert_eq!((of(far), of(endless)), (None, None));
        assert!(!has_expired(far, 1 << 50) && has_expired(far, 1 << 53));
        assert!(!has_expired(endless, u64::MAX));
    }
}
