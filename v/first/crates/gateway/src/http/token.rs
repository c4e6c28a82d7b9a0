//! The bearer token.

use hyper::HeaderMap;
use hyper::header::AUTHORIZATION;

/// The secret that clients must show. Only its hash is kept, and hashes compare in constant time.
pub struct Token(blake3::Hash);

impl Token {
    /// Surrounding whitespace, such as a file's last newline, is no part of the secret.
    pub fn new(secret: &str) -> anyhow::Result<Self> {
        anyhow::ensure!(!secret.trim().is_empty(), "the token is empty; set a secret, or no token");
        Ok(Self(blake3::hash(secret.trim().as_bytes())))
    }

    pub(super) fn is_in(&self, headers: &HeaderMap) -> bool {
        const SCHEME: &[u8] = b"Bearer ";
        let header = headers.get(AUTHORIZATION);
        let parts = header.and_then(|header| header.as_bytes().split_at_checked(SCHEME.len()));
        parts.is_some_and(|(scheme, secret)| {
            scheme.eq_ignore_ascii_case(SCHEME) && blake3::hash(secret.trim_ascii()) == self.0
        })
    }
}
