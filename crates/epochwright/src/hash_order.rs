//! Keeps a `HashMap` or a `HashSet` from being stored, passed on or returned.
//!
//! Their order differs in every run, so a replay would write other bytes. The macros refuse them by
//! name, but cannot see through an alias or into another crate's type. Serde can: a collection passes
//! itself to `collect_seq` or `collect_map`. So a value is first walked by a serializer that writes
//! nothing and only looks at those types. For most values that compiles to nothing.

use std::any::type_name;
use std::fmt::Display;

use serde::ser::{self, Serialize, Serializer};

/// Panics if `value` holds one.
#[inline]
pub(crate) fn refuse_in(value: &impl Serialize, place: impl FnOnce() -> String) {
    if let Err(Found::HashOrder) = value.serialize(Search) {
        refuse(&place());
    }
}

#[cold]
fn refuse(place: &str) -> ! {
    panic!(
        "{place} holds a HashMap or a HashSet, whose order would differ in a replay; use a \
         BTreeMap or a BTreeSet"
    )
}

#[inline]
fn check_collection<T>() -> Searched {
    let name = type_name::<T>();
    let is_hashed =
        name.starts_with("&std::collections::hash::") || name.starts_with("&hashbrown::");
    if is_hashed { Err(Found::HashOrder) } else { Ok(()) }
}

struct Search;

type Searched<T = ()> = Result<T, Found>;

#[derive(Debug, thiserror::Error)]
enum Found {
    #[error("a collection in the order of its hashes")]
    HashOrder,
    /// The real serializer will meet it too, and report it.
    #[error("a value that cannot be serialized")]
    OtherError,
}

impl ser::Error for Found {
    fn custom<T: Display>(_: T) -> Self {
        Self::OtherError
    }
}

/// Methods that ignore their arguments.
macro_rules! skip {
    ($result:ty = $value:expr; $($method:ident($($argument:ty),*))+) => {$(
        #[inline]
        fn $method(self, $(_: $argument),*) -> Searched<$result> {
            Ok($value)
        }
    )+};
}

/// Methods that search their last argument.
macro_rules! descend {
    ($receiver:ty; $($method:ident($($argument:ty),*))+) => {$(
        #[inline]
        fn $method<T: Serialize + ?Sized>(self: $receiver, $(_: $argument,)* part: &T) -> Searched {
            part.serialize(Search)
        }
    )+};
}

macro_rules! compounds {
    ($($compound:ident { $($methods:tt)+ })+) => {$(
        impl ser::$compound for Search {
            type Ok = ();
            type Error = Found;
            descend!(&mut Self; $($methods)+);
            skip!(() = (); end());
        }
    )+};
}

type Name = &'static str;

compounds! {
    SerializeSeq { serialize_element() }
    SerializeTuple { serialize_element() }
    SerializeTupleStruct { serialize_field() }
    SerializeTupleVariant { serialize_field() }
    SerializeMap { serialize_key() serialize_value() }
    SerializeStruct { serialize_field(Name) }
    SerializeStructVariant { serialize_field(Name) }
}

impl Serializer for Search {
    type Ok = ();
    type Error = Found;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    #[inline]
    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, items: I) -> Searched {
        check_collection::<I>()?;
        items.into_iter().try_for_each(|item| item.serialize(Self))
    }

    #[inline]
    fn collect_map<K: Serialize, V: Serialize, I>(self, entries: I) -> Searched
    where
        I: IntoIterator<Item = (K, V)>,
    {
        check_collection::<I>()?;
        entries.into_iter().try_for_each(|entry| entry.serialize(Self))
    }

    #[inline]
    fn collect_str<T: Display + ?Sized>(self, _: &T) -> Searched {
        Ok(())
    }

    descend! { Self;
        serialize_some() serialize_newtype_struct(Name) serialize_newtype_variant(Name, u32, Name)
    }

    skip! { Self = Self;
        serialize_seq(Option<usize>) serialize_map(Option<usize>) serialize_tuple(usize)
        serialize_struct(Name, usize) serialize_struct_variant(Name, u32, Name, usize)
        serialize_tuple_struct(Name, usize) serialize_tuple_variant(Name, u32, Name, usize)
    }

    skip! { () = ();
        serialize_i8(i8) serialize_i16(i16) serialize_i32(i32) serialize_i64(i64)
        serialize_u8(u8) serialize_u16(u16) serialize_u32(u32) serialize_u64(u64)
        serialize_i128(i128) serialize_u128(u128) serialize_f32(f32) serialize_f64(f64)
        serialize_bool(bool) serialize_char(char) serialize_str(&str) serialize_bytes(&[u8])
        serialize_none() serialize_unit() serialize_unit_struct(Name)
        serialize_unit_variant(Name, u32, Name)
    }
}
