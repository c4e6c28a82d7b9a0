//! Gives a hash set the same JSON in every process, so that a repeat of a call is the same call.

use std::any::type_name;

use serde::ser::{self, Serialize, Serializer};
use serde_json::value::to_raw_value;

/// A value for `serde_json` in which each set of a random order is sorted, by its items' JSON.
///
/// It also wraps the serializer and its parts, to reach every level of the value.
pub struct SortedSets<T>(pub T);

/// A set with a fixed hasher keeps its order, under which earlier releases have stored its calls.
fn has_random_order<I: IntoIterator>() -> bool {
    type_name::<I>().split_once('<').is_some_and(|(path, parameters)| {
        let item = type_name::<I::Item>().strip_prefix('&');
        path.ends_with("::HashSet")
            && (parameters.strip_suffix('>') == item || parameters.ends_with("::RandomState>"))
    })
}

impl<T: Serialize> Serialize for SortedSets<T> {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(SortedSets(serializer))
    }
}

type Name = &'static str;

macro_rules! plain {
    ($($method:ident($($name:ident: $type:ty),*);)*) => {$(
        #[inline]
        fn $method(self, $($name: $type),*) -> Result<S::Ok, S::Error> {
            self.0.$method($($name),*)
        }
    )*};
}

macro_rules! wrappers {
    ($($method:ident($($name:ident: $type:ty),*);)*) => {$(
        #[inline]
        fn $method<T: Serialize + ?Sized>(self, $($name: $type,)* value: &T) -> Result<S::Ok, S::Error> {
            self.0.$method($($name,)* &SortedSets(value))
        }
    )*};
}

macro_rules! compounds {
    ($($method:ident($($name:ident: $type:ty),*) -> $part:ident;)*) => {$(
        type $part = SortedSets<S::$part>;

        #[inline]
        fn $method(self, $($name: $type),*) -> Result<Self::$part, S::Error> {
            self.0.$method($($name),*).map(SortedSets)
        }
    )*};
}

impl<S: Serializer> Serializer for SortedSets<S> {
    type Ok = S::Ok;
    type Error = S::Error;

    #[inline]
    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, items: I) -> Result<S::Ok, S::Error> {
        let is_random = has_random_order::<I>();
        let items = items.into_iter().map(SortedSets);
        if !is_random {
            return self.0.collect_seq(items);
        }
        let texts: Result<Vec<_>, _> = items.map(|item| to_raw_value(&item)).collect();
        let mut texts = texts.map_err(ser::Error::custom)?;
        texts.sort_unstable_by(|a, b| a.get().cmp(b.get()));
        self.0.collect_seq(texts)
    }

    plain! {
        serialize_bool(it: bool); serialize_char(it: char);
        serialize_i8(it: i8); serialize_i16(it: i16); serialize_i32(it: i32);
        serialize_i64(it: i64); serialize_i128(it: i128);
        serialize_u8(it: u8); serialize_u16(it: u16); serialize_u32(it: u32);
        serialize_u64(it: u64); serialize_u128(it: u128);
        serialize_f32(it: f32); serialize_f64(it: f64);
        serialize_str(it: &str); serialize_bytes(it: &[u8]);
        serialize_none(); serialize_unit(); serialize_unit_struct(name: Name);
        serialize_unit_variant(name: Name, index: u32, variant: Name);
    }

    wrappers! {
        serialize_some();
        serialize_newtype_struct(name: Name);
        serialize_newtype_variant(name: Name, index: u32, variant: Name);
    }

    compounds! {
        serialize_seq(len: Option<usize>) -> SerializeSeq;
        serialize_tuple(len: usize) -> SerializeTuple;
        serialize_tuple_struct(name: Name, len: usize) -> SerializeTupleStruct;
        serialize_tuple_variant(name: Name, index: u32, variant: Name, len: usize) -> SerializeTupleVariant;
        serialize_map(len: Option<usize>) -> SerializeMap;
        serialize_struct(name: Name, len: usize) -> SerializeStruct;
        serialize_struct_variant(name: Name, index: u32, variant: Name, len: usize) -> SerializeStructVariant;
    }
}

macro_rules! parts {
    ($($part:ident { $($method:ident($($name:ident)?)),* })*) => {$(
        impl<S: ser::$part> ser::$part for SortedSets<S> {
            type Ok = S::Ok;
            type Error = S::Error;

            $(
                #[inline]
                fn $method<T: Serialize + ?Sized>(&mut self, $($name: Name,)? value: &T) -> Result<(), S::Error> {
                    self.0.$method($($name,)? &SortedSets(value))
                }
            )*

            #[inline]
            fn end(self) -> Result<S::Ok, S::Error> {
                self.0.end()
            }
        }
    )*};
}

parts! {
    SerializeSeq { serialize_element() }
    SerializeTuple { serialize_element() }
    SerializeTupleStruct { serialize_field() }
    SerializeTupleVariant { serialize_field() }
    SerializeMap { serialize_key(), serialize_value() }
    SerializeStruct { serialize_field(name) }
    SerializeStructVariant { serialize_field(name) }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, HashSet};
    use std::hash::{BuildHasherDefault, DefaultHasher};

    use super::*;

    #[derive(serde::Serialize)]
    enum Every<T> {
        Unit,
        Newtype(T),
        Tuple(T, u128),
        Struct {
            some: Option<T>,
            #[serde(flatten)]
            rest: BTreeMap<String, Vec<T>>,
        },
    }

    fn everywhere<T: Serialize + Clone>(it: T) -> impl Serialize {
        let rest = BTreeMap::from([("key".to_owned(), vec![it.clone()])]);
        let record = Every::Struct { some: Some(it.clone()), rest };
        let all = [Every::Unit, Every::Newtype(it.clone()), Every::Tuple(it, u128::MAX), record];
        (all, to_raw_value(&[2, 1]).unwrap(), BTreeMap::from([(7, 0.1_f32)]))
    }

    fn json(value: impl Serialize) -> String {
        serde_json::to_string(&value).unwrap()
    }

    #[test]
    fn only_sets_of_a_random_order_are_sorted() {
        let sorted = Vec::from_iter((10..40).map(|it| (it, it.to_string())));
        let set: HashSet<_> = sorted.iter().cloned().collect();
        assert_eq!(json(SortedSets(everywhere(set))), json(everywhere(sorted)));

        let fixed: HashSet<u8, BuildHasherDefault<DefaultHasher>> = (0..30).collect();
        let others = everywhere((fixed, vec![3, 1, 2]));
        assert_eq!(json(SortedSets(&others)), json(&others));
    }
}
