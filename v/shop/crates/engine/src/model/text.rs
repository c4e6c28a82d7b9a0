//! Checking short text. The standard check of UTF-8 goes through a key or a name a byte at a time.

use serde::de::{Deserialize, Deserializer, Error};

/// As [`str::from_utf8`].
#[inline]
pub fn text(bytes: &[u8]) -> Result<&str, std::str::Utf8Error> {
    if bytes.is_ascii() {
        // SAFETY: ASCII is UTF-8.
        #[allow(unsafe_code)]
        return Ok(unsafe { str::from_utf8_unchecked(bytes) });
    }
    str::from_utf8(bytes)
}

/// For postcard, in which text and bytes have one form.
#[inline]
pub(crate) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<&'de str, D::Error> {
    text(<&[u8]>::deserialize(from)?).map_err(D::Error::custom)
}
