//! What the [tokens](epochwright_api::tokens) of a value tell about it as a whole.

use std::hash::{Hash, Hasher};

use epochwright_api::tokens::{Token, walk};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// False if it has an infinity, a NaN, or the number that stands for a huge [`Integer`](crate::Integer).
#[inline]
pub(crate) fn has_only_ordinary_numbers(value: &impl Serialize) -> bool {
    let mut are_ordinary = true;
    let walked = walk(value, |token| match token {
        Token::Float(bits, _) => are_ordinary &= f64::from_bits(bits).is_finite(),
        Token::Unsigned(number, _) => are_ordinary &= number != crate::Integer::HUGE.into(),
        _ => {}
    });
    walked.is_ok() && are_ordinary
}

/// A hash of all the tokens of a value.
#[inline]
pub(super) fn digest(value: &impl Serialize) -> Result<u64, String> {
    let mut digest = Digest(0);
    walk(value, |token| token.hash(&mut digest))?;
    Ok(digest.finish())
}

/// The same, whatever the types of its numbers.
pub(crate) fn digest_of_order(value: &(impl Serialize + ?Sized)) -> Result<u64, String> {
    let mut digest = Digest(0);
    walk(&value, |token| match token {
        Token::Signed(number, _) => (number as f64).to_bits().hash(&mut digest),
        Token::Unsigned(number, _) => (number as f64).to_bits().hash(&mut digest),
        Token::Float(bits, _) => (f64::from_bits(bits) + 0.0).to_bits().hash(&mut digest),
        other => other.hash(&mut digest),
    })?;
    Ok(digest.finish())
}

/// The same, whatever their order. A hash collection is read back in another, and `==` judges that.
#[inline]
pub(crate) fn unordered_digest(value: &impl Serialize) -> Result<u64, String> {
    let mut sum = 0u64;
    walk(value, |token| {
        let mut digest = Digest(0);
        token.hash(&mut digest);
        sum = sum.wrapping_add(digest.finish());
    })?;
    Ok(sum)
}

/// The library's own hasher takes longer to start than most fields take to hash.
struct Digest(u64);

impl Hasher for Digest {
    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        self.0 = xxh3_64_with_seed(bytes, self.0);
    }

    fn finish(&self) -> u64 {
        self.0
    }
}
