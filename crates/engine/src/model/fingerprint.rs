//! What tells a repeated call from another one with the same ID.
//!
//! Fingerprints are stored with replies, so that of a call must never change. Gateways used to write
//! an integer that ends in over 64 zeros with an exponent. They now write it out, and here it gets its
//! exponent back. The hash of a function's marks is left out, so that a repeat matches at a gateway of any version.

use super::allow::AllowHash;
use super::request::Call;
use super::secret::Secret;

const MAX_ZEROS: usize = 64;

/// `encoded` is a [`Call`].
#[inline]
pub(crate) fn fingerprint(secret: &Secret, encoded: &[u8]) -> [u8; 16] {
    const HALF: usize = MAX_ZEROS / 2;
    let unmarked = AllowHash::may_end(encoded).then(|| without_marks(encoded)).flatten();
    let encoded = unmarked.as_deref().unwrap_or(encoded);
    let may_be_round = encoded.chunks_exact(HALF).any(|chunk| chunk == [b'0'; HALF]);
    let shortened = may_be_round.then(|| shorten(encoded)).flatten();
    secret.identify(shortened.as_deref().unwrap_or(encoded)).to_le_bytes()
}

#[cold]
fn without_marks(encoded: &[u8]) -> Option<Vec<u8>> {
    let call: Call = postcard::from_bytes(encoded).ok()?;
    postcard::to_stdvec(&Call { arguments: AllowHash::split(call.arguments).0, ..call }).ok()
}

fn shorten(encoded: &[u8]) -> Option<Vec<u8>> {
    let call: Call = postcard::from_bytes(encoded).ok()?;
    let (mut rest, mut arguments) = (call.arguments, Vec::new());
    while let Some(token) = rest.split_off(..token_length(rest)).filter(|it| !it.is_empty()) {
        let zeros = token.iter().rev().take_while(|byte| **byte == b'0').count();
        if zeros > MAX_ZEROS && token.iter().all(u8::is_ascii_digit) {
            arguments.extend_from_slice(&token[..token.len() - zeros]);
            arguments.extend_from_slice(format!("e{zeros}").as_bytes());
        } else {
            arguments.extend_from_slice(token);
        }
    }
    postcard::to_stdvec(&Call { arguments: &arguments, ..call }).ok()
}

/// The length of the string, the unsigned number or the other byte that canonical JSON starts with.
fn token_length(json: &[u8]) -> usize {
    match json.first() {
        None => 0,
        Some(b'"') => {
            let mut at = 1;
            while json.get(at).is_some_and(|byte| *byte != b'"') {
                at += if json[at] == b'\\' { 2 } else { 1 };
            }
            json.len().min(at + 1)
        }
        Some(b'0'..=b'9') => {
            json.iter().take_while(|byte| matches!(byte, b'0'..=b'9' | b'.' | b'e' | b'-')).count()
        }
        Some(_) => 1,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_keeps_the_fingerprint_that_it_was_stored_with() {
        let encode = |arguments: &str| {
            let arguments = arguments.replace('Z', &"0".repeat(64));
            let call =
                Call { entity: "a", key: "k", function: "f", arguments: arguments.as_bytes() };
            postcard::to_stdvec(&call).unwrap()
        };
        for (sent, stored) in [
            ("@3:ada{}0123456789abcdef!", "@3:ada{}"),
            (r#"{"a":[-15Z0,1Z,"\"",7Z00]}"#, r#"{"a":[-15e65,1Z,"\"",7e66]}"#),
            (
                r#"{"\"1Z0":"1Z0","b":[1Z01,1Z0.5,1e65]}"#,
                r#"{"\"1Z0":"1Z0","b":[1Z01,1Z0.5,1e65]}"#,
            ),
        ] {
            let stored = Secret::PUBLIC.identify(&encode(stored)).to_le_bytes();
            assert_eq!(fingerprint(&Secret::PUBLIC, &encode(sent)), stored, "{sent}");
        }
    }
}
