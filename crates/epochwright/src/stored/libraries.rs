//! The declarations of the standard library's types, and of those of some common crates.
//!
//! Hash collections are missing because their order differs between processes, and cells and locks because
//! a reader can change them.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, LinkedList, VecDeque};
use std::marker::PhantomData;
use std::num::{NonZero, Saturating, Wrapping};
use std::ops::{Bound, Range, RangeFrom, RangeInclusive, RangeTo};
use std::rc::Rc;
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::is_equal_and_written_alike;
use super::value::{Body, Conversion, Kind, Names, Style, Tagging, Type, Value, Variant};

/// Each line has the parameters, the type, its kind and its comparison.
macro_rules! declare {
    ($([$($parameters:tt)*] $type:ty => $kind:expr, |$a:pat_param, $b:pat_param| $is_same:expr;)+) => {$(
        impl<$($parameters)*> Value for $type where Self: Serialize + DeserializeOwned {
            fn kind() -> Kind {
                $kind
            }

            #[inline]
            fn is_like<const ALL: bool>(&self, other: &Self) -> bool {
                let ($a, $b) = (self, other);
                $is_same
            }
        }
    )+};
}

macro_rules! fixed {
    ($kind:ident: $($type:ty),+) => {
        declare!($([] $type => $kind, |a, b| is_equal_and_written_alike(a, b);)+);
    };
}

const EXACT: Kind = Kind::Fixed { is_text: false, is_exact: true };
const EXACT_TEXT: Kind = Kind::Fixed { is_text: true, is_exact: true };
const CHECKED: Kind = Kind::Fixed { is_text: false, is_exact: false };
const CHECKED_TEXT: Kind = Kind::Fixed { is_text: true, is_exact: false };

macro_rules! integers {
    ($($type:ty)+) => {$(
        declare!([] $type => Kind::Integer { bits: Self::BITS, is_signed: Self::MIN != 0 }, |a, b| a == b;);
        fixed!(EXACT: NonZero<$type>);
    )+};
}

macro_rules! tuples {
    ($($done:ident $at:tt)*;) => {};
    ($($done:ident $at:tt)*; $next:ident $next_at:tt $($rest:tt)*) => {
        declare! {
            [$($done: Value,)* $next: Value] ($($done,)* $next,) =>
                Kind::Tuple(vec![$(Type::of::<$done>(),)* Type::of::<$next>()]),
                |a, b| $(a.$at.is_like::<ALL>(&b.$at) &&)* a.$next_at.is_like::<ALL>(&b.$next_at);
        }
        tuples!($($done $at)* $next $next_at; $($rest)*);
    };
}

macro_rules! pointers {
    ($($pointer:ident)+) => {$(declare! {
        [T: Value] $pointer<T> => Kind::Pointer(Type::of::<T>()), |a, b| T::is_like::<ALL>(a, b);
        [T: Value] $pointer<[T]> => Kind::List(Type::of::<T>()), |a, b| same_items::<ALL, _>(&**a, &**b);
        [] $pointer<str> => Kind::Text, |a, b| a == b;
    })+};
}

integers!(u8 u16 u32 u64 u128 usize i8 i16 i32 i64 i128 isize);
tuples!(; A 0 B 1 C 2 D 3 E 4 F 5 G 6 H 7 I 8 J 9 K 10 L 11 M 12 N 13 O 14 P 15);
pointers!(Box Rc Arc);

declare! {
    [] () => Kind::Unit, |_, _| true;
    [] bool => Kind::Bool, |a, b| a == b;
    [] f32 => Kind::Float { bits: 32 }, |a, b| a.to_bits() == b.to_bits();
    [] f64 => Kind::Float { bits: 64 }, |a, b| a.to_bits() == b.to_bits();
    [] String => Kind::Text, |a, b| a == b;
    [] Cow<'static, str> => Kind::Text, |a, b| a == b;
    [T: ?Sized + 'static] PhantomData<T> => Kind::Struct(Body::plain(Style::Unit, [])), |_, _| true;

    [T: Value] Vec<T> => Kind::List(Type::of::<T>()), |a, b| same_items::<ALL, _>(a, b);
    [T: Value] VecDeque<T> => Kind::List(Type::of::<T>()), |a, b| same_items::<ALL, _>(a, b);
    [T: Value] LinkedList<T> => Kind::List(Type::of::<T>()), |a, b| same_items::<ALL, _>(a, b);
    [T: Value] BinaryHeap<T> => Kind::List(Type::of::<T>()), |a, b| same_items::<ALL, _>(a, b);
    [T: Value + Clone] Cow<'static, [T]> => Kind::List(Type::of::<T>()), |a, b| same_items::<ALL, _>(&**a, &**b);
    [T: Value] BTreeSet<T> => Kind::Set(Type::of::<T>()), |a, b| same_items::<ALL, _>(a, b);
    [T: Value, const N: usize] [T; N] => Kind::Array(Type::of::<T>(), N), |a, b| same_items::<ALL, _>(a, b);
    [K: Value, V: Value] BTreeMap<K, V> => Kind::Map(Type::of::<K>(), Type::of::<V>()),
        |a, b| same_items::<ALL, _>(a.keys(), b.keys()) && same_items::<ALL, _>(a.values(), b.values());

    [T: Value] Option<T> => Kind::Option(Type::of::<T>()), |a, b| same_items::<ALL, _>(a, b);
    [T: Value, E: Value] Result<T, E> =>
        variants([("Ok", Some(Type::of::<T>())), ("Err", Some(Type::of::<E>()))]),
        |a, b| same_items::<ALL, _>(a, b) && same_items::<ALL, _>(a.as_ref().err(), b.as_ref().err());
    [T: Value] Bound<T> => {
        let limit = Some(Type::of::<T>());
        variants([("Unbounded", None), ("Included", limit), ("Excluded", limit)])
    }, |a, b| match (a, b) {
        (Self::Included(a), Self::Included(b)) | (Self::Excluded(a), Self::Excluded(b)) => a.is_like::<ALL>(b),
        both => matches!(both, (Self::Unbounded, Self::Unbounded)),
    };

    [T: Value] std::cmp::Reverse<T> => Kind::Pointer(Type::of::<T>()), |a, b| a.0.is_like::<ALL>(&b.0);
    [T: Value] Wrapping<T> => Kind::Pointer(Type::of::<T>()), |a, b| a.0.is_like::<ALL>(&b.0);
    [T: Value] Saturating<T> => Kind::Pointer(Type::of::<T>()), |a, b| a.0.is_like::<ALL>(&b.0);

    [T: Value] Range<T> => limits::<T>(&["start", "end"]),
        |a, b| same_items::<ALL, _>([&a.start, &a.end], [&b.start, &b.end]);
    [T: Value] RangeFrom<T> => limits::<T>(&["start"]), |a, b| a.start.is_like::<ALL>(&b.start);
    [T: Value] RangeTo<T> => limits::<T>(&["end"]), |a, b| a.end.is_like::<ALL>(&b.end);
    // Whether it is exhausted is not stored.
    [T: Value + PartialEq] RangeInclusive<T> => Kind::Converted(Conversion {
        source: limits::<T>(&["start", "end"]).into(),
        can_fail: false,
        code: "",
        variants: Vec::new(),
        parts: vec![Type::of::<T>()],
    }), |a, b| (!ALL || a == b) && same_items::<ALL, _>([a.start(), a.end()], [b.start(), b.end()]);
}

fixed!(EXACT_TEXT: char, std::path::PathBuf);
fixed!(EXACT: crate::Integer, std::time::Duration, std::time::SystemTime);
fixed!(EXACT: std::net::IpAddr, std::net::Ipv4Addr, std::net::Ipv6Addr, std::net::SocketAddrV4);
fixed!(CHECKED: std::net::SocketAddr, std::net::SocketAddrV6, std::ffi::CString, std::ffi::OsString);
fixed!(CHECKED_TEXT: Box<std::path::Path>);
fixed!(CHECKED: serde_json::Value, serde_json::Number, serde_json::Map<String, serde_json::Value>);

// Other features of these crates change what they write, and some lose precision. So most are read back.
#[cfg(feature = "bigdecimal")]
fixed!(CHECKED: bigdecimal::BigDecimal);
#[cfg(feature = "bytes")]
fixed!(EXACT: bytes::Bytes, bytes::BytesMut);
#[cfg(feature = "chrono")]
fixed!(CHECKED_TEXT: chrono::DateTime<chrono::Utc>, chrono::DateTime<chrono::FixedOffset>,
    chrono::NaiveDate, chrono::NaiveTime, chrono::NaiveDateTime, chrono::Weekday, chrono::Month);
#[cfg(feature = "chrono")]
fixed!(CHECKED: chrono::TimeDelta);
#[cfg(feature = "jiff")]
fixed!(CHECKED_TEXT: jiff::Timestamp, jiff::ZonedDateTime, jiff::SignedDuration,
    jiff::civil::Date, jiff::civil::Time, jiff::civil::DateTime);
#[cfg(feature = "rust_decimal")]
fixed!(CHECKED: rust_decimal::Decimal);
#[cfg(feature = "time")]
fixed!(CHECKED: time::OffsetDateTime, time::UtcDateTime, time::PrimitiveDateTime, time::Date,
    time::Time, time::Duration, time::UtcOffset, time::Weekday, time::Month);
#[cfg(feature = "url")]
fixed!(CHECKED_TEXT: url::Url);
#[cfg(feature = "uuid")]
fixed!(EXACT_TEXT: uuid::Uuid);

#[cfg(feature = "indexmap")]
declare! {
    [T: Value, S: 'static] indexmap::IndexSet<T, S> => Kind::Set(Type::of::<T>()), |a, b| same_items::<ALL, _>(a, b);
    [K: Value, V: Value, S: 'static] indexmap::IndexMap<K, V, S> =>
        Kind::Map(Type::of::<K>(), Type::of::<V>()),
        |a, b| same_items::<ALL, _>(a.keys(), b.keys()) && same_items::<ALL, _>(a.values(), b.values());
}

#[cfg(feature = "smallvec")]
declare! {
    [A: smallvec::Array<Item: Value> + 'static] smallvec::SmallVec<A> =>
        Kind::List(Type::of::<A::Item>()), |a, b| same_items::<ALL, _>(a, b);
}

#[inline]
fn same_items<'a, const ALL: bool, T: Value>(
    a: impl IntoIterator<Item = &'a T>,
    b: impl IntoIterator<Item = &'a T>,
) -> bool {
    let mut b = b.into_iter();
    a.into_iter().all(|a| b.next().is_some_and(|b| a.is_like::<ALL>(b))) && b.next().is_none()
}

fn limits<T: Value>(names: &[&'static str]) -> Kind {
    Kind::Struct(Body::plain(Style::Named, names.iter().map(|name| (*name, Type::of::<T>()))))
}

fn variants<const N: usize>(all: [(&'static str, Option<Type>); N]) -> Kind {
    Kind::Enum(Vec::from(all.map(|(name, content)| {
        let style = if content.is_some() { Style::Newtype } else { Style::Unit };
        let body = Body::plain(style, content.map(|it| ("0", it)));
        Variant { names: Names::plain(name), tagging: Tagging::External, body }
    })))
}
