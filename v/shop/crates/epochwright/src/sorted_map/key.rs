//! The keys of sorted maps, as bytes that sort in the same order.
//!
//! The encoding is that of FoundationDB's tuples. Each part says what kind it is, so the schema check
//! can tell whether stored keys fit a new type. All integers are encoded alike, so a key's type can be
//! widened. A tuple is its parts end to end, so keys that begin alike are neighbours.

pub use epochwright_engine::decode_part;
use foundationdb_tuple::{TuplePack, pack_into};

/// A type that the keys of a [`SortedMap`](super::SortedMap) can have.
#[diagnostic::on_unimplemented(
    message = "`{Self}` cannot be the key of a sorted map",
    note = "a key is an integer, a `bool`, a `String`, a `Vec<u8>`, or a tuple of up to five of these"
)]
pub trait Key: AsKey<Self> + serde::Serialize + Sized + 'static {
    /// Reads one from the start of `bytes`.
    #[doc(hidden)]
    fn decode(bytes: &mut &[u8]) -> Option<Self>;
}

/// A key of type `K`, a reference to one, or a borrowed form such as `&str` or `(&str, u32)`.
#[diagnostic::on_unimplemented(message = "`{Self}` is not a key of this map, whose keys are `{K}`")]
pub trait AsKey<K> {
    #[doc(hidden)]
    fn encode(&self, bytes: &mut Vec<u8>);
}

/// A tuple of the first parts of a key of type `K`, such as `("ada",)` for `(String, u32)`.
#[diagnostic::on_unimplemented(
    message = "`{Self}` is not a prefix of `{K}`",
    note = "a prefix is a shorter tuple, so write one part as `(part,)`"
)]
pub trait Prefix<K> {
    #[doc(hidden)]
    fn encode(&self, bytes: &mut Vec<u8>);
}

/// `None` unless all of `bytes` are one key of this type.
pub(super) fn decode<K: Key>(mut bytes: &[u8]) -> Option<K> {
    K::decode(&mut bytes).filter(|_| bytes.is_empty())
}

pub(super) fn encode<K>(key: &impl AsKey<K>) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(32);
    key.encode(&mut bytes);
    bytes
}

fn encode_part(part: impl TuplePack, bytes: &mut Vec<u8>) {
    pack_into(&part, bytes);
}

impl<K, T: AsKey<K> + ?Sized> AsKey<K> for &T {
    fn encode(&self, bytes: &mut Vec<u8>) {
        T::encode(self, bytes);
    }
}

macro_rules! integers {
    ($($integer:ty)*) => {$(
        impl Key for $integer {
            fn decode(bytes: &mut &[u8]) -> Option<Self> {
                decode_part::<i128>(bytes)?.try_into().ok()
            }
        }

        impl AsKey<$integer> for $integer {
            fn encode(&self, bytes: &mut Vec<u8>) {
                encode_part(*self as i128, bytes);
            }
        }
    )*};
}

integers!(i8 i16 i32 i64 isize u8 u16 u32 u64 usize);

macro_rules! others {
    ($($key:ty: $($form:ty),+;)*) => {$(
        impl Key for $key {
            fn decode(bytes: &mut &[u8]) -> Option<Self> {
                decode_part(bytes)
            }
        }

        $(impl AsKey<$key> for $form {
            fn encode(&self, bytes: &mut Vec<u8>) {
                encode_part(self, bytes);
            }
        })+
    )*};
}

others! {
    bool: bool;
    String: String, str;
    Vec<u8>: Vec<u8>, [u8];
}

/// Implements `$trait` of the tuple `$key` for tuples whose parts are those of `$part`.
macro_rules! parts {
    ($trait:ident<($($key:ident),+)> for ($($at:tt $form:ident: $part:ident),+)) => {
        impl<$($key),+, $($form: AsKey<$part>),+> $trait<($($key,)+)> for ($($form,)+) {
            fn encode(&self, bytes: &mut Vec<u8>) {
                $(self.$at.encode(bytes);)+
            }
        }
    };
}

macro_rules! tuples {
    ($($key:tt = $whole:tt, $($prefix:tt),+;)*) => {$(
        tuples!(@key $key);
        parts!(AsKey<$key> for $whole);
        $(parts!(Prefix<$key> for $prefix);)+
    )*};
    (@key ($($part:ident),+)) => {
        impl<$($part: Key),+> Key for ($($part,)+) {
            fn decode(bytes: &mut &[u8]) -> Option<Self> {
                Some(($($part::decode(bytes)?,)+))
            }
        }
    };
}

tuples! {
    (A, B) = (0 P: A, 1 Q: B), (0 P: A);
    (A, B, C) = (0 P: A, 1 Q: B, 2 R: C), (0 P: A), (0 P: A, 1 Q: B);
    (A, B, C, D) = (0 P: A, 1 Q: B, 2 R: C, 3 S: D),
        (0 P: A), (0 P: A, 1 Q: B), (0 P: A, 1 Q: B, 2 R: C);
    (A, B, C, D, E) = (0 P: A, 1 Q: B, 2 R: C, 3 S: D, 4 T: E),
        (0 P: A), (0 P: A, 1 Q: B), (0 P: A, 1 Q: B, 2 R: C), (0 P: A, 1 Q: B, 2 R: C, 3 S: D);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_in_order<K: Key + Ord + std::fmt::Debug>(mut keys: Vec<K>) {
        keys.sort();
        assert!(keys.iter().map(encode::<K>).is_sorted_by(|a, b| a < b));
        keys.into_iter().for_each(|key| assert_eq!(decode(&encode::<K>(&key)), Some(key)));
    }

    #[test]
    fn encoded_keys_sort_as_the_keys_do() {
        let numbers = [i64::MIN, -65_536, -256, -255, -1, 0, 1, 255, 256, i64::MAX];
        let texts = ["", "\0", "\0\0", "a", "a\0", "a\0b", "ab", "b", "é"].map(String::from);
        assert_in_order(vec![0, 1, u64::MAX - 1, u64::MAX]);
        assert_in_order(vec![vec![], vec![0], vec![0, 255], vec![255u8]]);
        let pairs = texts.iter().flat_map(|text| numbers.map(|number| (text.clone(), number)));
        assert_in_order(pairs.flat_map(|it| [(it.clone(), false), (it, true)]).collect());
    }

    #[test]
    fn a_key_is_read_as_any_type_that_it_fits() {
        assert_eq!(decode(&encode(&300u16)), Some(300i64));
        assert_eq!(decode::<u8>(&encode(&300u16)), None);
        assert_eq!(decode::<u64>(&encode(&-1i8)), None);
        assert_eq!(decode::<String>(&encode(&1u8)), None);
        assert_eq!(decode::<u8>(&encode::<(u8, u8)>(&(1, 2))), None);
    }
}
