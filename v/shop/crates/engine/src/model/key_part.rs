//! The parts of the keys of sorted maps and indexes, in the encoding of FoundationDB's tuples.

use foundationdb_tuple::{PackResult, TupleDepth, TupleUnpack, unpack};

/// Reads one part from the start of `bytes`, if it has this type.
pub fn decode_part<'a, T: TupleUnpack<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    /// The library reads only whole keys, so this takes the rest of the key too.
    struct WithRest<'a, T>(&'a [u8], T);

    impl<'a, T: TupleUnpack<'a>> TupleUnpack<'a> for WithRest<'a, T> {
        fn unpack(input: &'a [u8], depth: TupleDepth) -> PackResult<(&'a [u8], Self)> {
            T::unpack(input, depth).map(|(rest, part)| (&[][..], Self(rest, part)))
        }
    }

    let WithRest(rest, part) = unpack(bytes).ok()?;
    *bytes = rest;
    Some(part)
}
