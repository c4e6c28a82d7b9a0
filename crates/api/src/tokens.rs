//! A value as serde sees it, which says more than its stored form: `Some(None)` differs from `None`, a
//! variant from a string, and a struct from a map.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use serde::de::value::Error as Failed;
use serde::ser::{self, Serialize, Serializer};

type Name = &'static str;

#[derive(Hash)]
pub enum Token<'a> {
    None,
    Unit,
    Bool(bool),
    /// Each number comes with its type's width in bits.
    Signed(i128, u8),
    Unsigned(u128, u8),
    /// The bits of an `f64`.
    Float(u64, u8),
    Text(&'a str),
    Bytes(&'a [u8]),
    /// `Some` or a newtype struct, around the next value.
    Wrapper(Name),
    /// Its contents follow, and then [`End`](Self::End).
    Begin(Compound),
    /// The name of the next value, in a struct.
    Member(Name),
    /// A member that `skip_serializing_if` leaves out.
    Skipped(Name),
    End,
}

#[derive(Clone, Copy, Hash)]
pub enum Compound {
    List,
    Tuple,
    Map,
    Struct(Name),
    /// It contains one value or none.
    Variant(Name),
}

pub fn walk(value: &impl Serialize, take: impl FnMut(Token)) -> Result<(), String> {
    value.serialize(&mut Tokens(take, Mode::Stored)).map_err(|error| error.to_string())
}

/// As [`walk`], for the form that the value takes in JSON.
pub fn walk_as_json(
    value: &(impl Serialize + ?Sized),
    take: impl FnMut(Token),
) -> Result<(), String> {
    value.serialize(&mut Tokens(take, Mode::Json)).map_err(|error| error.to_string())
}

/// False if its JSON would have a `null` in the place of an infinity or a NaN.
pub fn is_finite(value: &(impl Serialize + ?Sized)) -> bool {
    let mut is_finite = true;
    let take = |token: Token| {
        is_finite &= !matches!(token, Token::Float(bits, _) if !f64::from_bits(bits).is_finite());
    };
    walk_as_json(value, take).ok();
    is_finite
}

/// Whether a `Some` in it would be `null` in JSON, as `None` is.
pub fn has_some_null(value: &impl Serialize) -> bool {
    let (mut has_it, mut is_in_some) = (false, false);
    let take = |token: Token| {
        has_it |= is_in_some && matches!(token, Token::None | Token::Unit);
        is_in_some = matches!(token, Token::Wrapper(name) if is_in_some || name.is_empty());
    };
    walk_as_json(value, take).ok();
    has_it
}

/// Whether a type of this name is a map that keeps the order in which it was filled.
pub fn is_ordered_map(type_name: &str) -> bool {
    type_name.split('<').next().is_some_and(|path| path.ends_with("::IndexMap"))
}

/// The keys of each such map in it, in their order. The maps are sorted, since a hash map may hold them.
pub fn ordered_keys(value: &(impl Serialize + ?Sized)) -> Vec<String> {
    let (mut all, mut follow) = (Vec::new(), false);
    let take = |token: Token| match token {
        Token::Text(keys) if std::mem::take(&mut follow) => all.push(keys.to_owned()),
        _ => follow = matches!(token, Token::Wrapper(ORDERED_KEYS)),
    };
    value.serialize(&mut Tokens(take, Mode::OrderedKeys)).ok();
    all.sort_unstable();
    all
}

/// The keys of each map in it that is flattened, in their order and quoted as in JSON. Serde hides the type of
/// such a map, so it is known by its path, which has an index or the hash of a key for each level.
pub fn flattened_keys(value: &(impl Serialize + ?Sized)) -> BTreeMap<Vec<u64>, Vec<String>> {
    #[derive(Default)]
    struct Level {
        is_map: bool,
        parts: u64,
        step: u64,
        keys: Vec<String>,
    }
    let (mut all, mut open, mut is_flattened) = (BTreeMap::new(), Vec::<Level>::new(), false);
    let take = |token: Token| match token {
        Token::Member(FLATTENED_KEY) => is_flattened = true,
        Token::Member(_) | Token::Skipped(_) | Token::Wrapper(_) => {}
        Token::End => {
            let keys = open.pop().map(|it| it.keys).filter(|keys| keys.len() > 1);
            all.extend(keys.map(|keys| (open.iter().map(|it| it.step).collect(), keys)));
        }
        _ => {
            if let Some(level) = open.last_mut() {
                level.parts += 1;
                if !level.is_map {
                    level.step = level.parts;
                } else if level.parts % 2 == 1 {
                    level.step = BuildHasherDefault::<DefaultHasher>::default().hash_one(&token);
                }
                if std::mem::take(&mut is_flattened)
                    && let Token::Text(key) | Token::Begin(Compound::Variant(key)) = token
                {
                    level.keys.extend(serde_json::to_string(key));
                }
            }
            if let Token::Begin(compound) = token {
                open.push(Level { is_map: matches!(compound, Compound::Map), ..Level::default() });
            }
        }
    };
    value.serialize(&mut Tokens(take, Mode::OrderedKeys)).ok();
    all
}

const ORDERED_KEYS: Name = "$ordered keys";
const FLATTENED_KEY: Name = "$flattened key";

/// What takes the tokens, and which ones.
struct Tokens<F>(F, Mode);

#[derive(PartialEq)]
enum Mode {
    Stored,
    Json,
    /// As JSON, but each ordered map ends with a text of its keys, wrapped in [`ORDERED_KEYS`].
    /// And [`FLATTENED_KEY`] comes before each key of a flattened map.
    OrderedKeys,
}

/// The contents of a compound, after which so many compounds end.
struct Inside<'a, F>(&'a mut Tokens<F>, u8);

type Walked<T = ()> = Result<T, Failed>;

impl<F: FnMut(Token)> Tokens<F> {
    #[inline]
    fn begin<const N: usize>(&mut self, compounds: [Compound; N]) -> Inside<'_, F> {
        compounds.into_iter().for_each(|compound| (self.0)(Token::Begin(compound)));
        Inside(self, N as u8)
    }
}

impl<F: FnMut(Token)> Inside<'_, F> {
    #[inline]
    fn part<T: Serialize + ?Sized>(&mut self, value: &T) -> Walked {
        value.serialize(&mut *self.0)
    }

    #[inline]
    fn close(self) -> Walked {
        (0..self.1).for_each(|_| (self.0.0)(Token::End));
        Ok(())
    }
}

macro_rules! scalars {
    ($($method:ident($($value:ident: $type:ty)?) => $token:expr,)+) => {$(
        #[inline]
        fn $method(self, $($value: $type)?) -> Walked {
            (self.0)($token);
            Ok(())
        }
    )+};
}

macro_rules! beginnings {
    ($($method:ident($($argument:tt: $type:ty),+) => $compounds:expr,)+) => {$(
        #[inline]
        fn $method(self, $($argument: $type),+) -> Walked<Inside<'a, F>> {
            Ok(self.begin($compounds))
        }
    )+};
}

impl<'a, F: FnMut(Token)> Serializer for &'a mut Tokens<F> {
    type Ok = ();
    type Error = Failed;
    type SerializeSeq = Inside<'a, F>;
    type SerializeTuple = Inside<'a, F>;
    type SerializeTupleStruct = Inside<'a, F>;
    type SerializeTupleVariant = Inside<'a, F>;
    type SerializeMap = Inside<'a, F>;
    type SerializeStruct = Inside<'a, F>;
    type SerializeStructVariant = Inside<'a, F>;

    fn is_human_readable(&self) -> bool {
        self.1 != Mode::Stored
    }

    fn collect_map<K: Serialize, V: Serialize, I: IntoIterator<Item = (K, V)>>(
        self,
        map: I,
    ) -> Walked {
        let is_listed = self.1 == Mode::OrderedKeys && is_ordered_map(std::any::type_name::<I>());
        let (mut inside, mut keys) = (self.begin([Compound::Map]), Vec::new());
        for (key, value) in map {
            keys.extend(is_listed.then(|| serde_json::to_string(&key).unwrap_or_default()));
            inside.part(&key)?;
            inside.part(&value)?;
        }
        if is_listed {
            inside.0.serialize_newtype_struct(ORDERED_KEYS, &keys.join(","))?;
        }
        inside.close()
    }

    scalars! {
        serialize_none() => Token::None,
        serialize_unit() => Token::Unit,
        serialize_bool(value: bool) => Token::Bool(value),
        serialize_i8(value: i8) => Token::Signed(value.into(), 8),
        serialize_i16(value: i16) => Token::Signed(value.into(), 16),
        serialize_i32(value: i32) => Token::Signed(value.into(), 32),
        serialize_i64(value: i64) => Token::Signed(value.into(), 64),
        serialize_i128(value: i128) => Token::Signed(value, 128),
        serialize_u8(value: u8) => Token::Unsigned(value.into(), 8),
        serialize_u16(value: u16) => Token::Unsigned(value.into(), 16),
        serialize_u32(value: u32) => Token::Unsigned(value.into(), 32),
        serialize_u64(value: u64) => Token::Unsigned(value.into(), 64),
        serialize_u128(value: u128) => Token::Unsigned(value, 128),
        serialize_f32(value: f32) => Token::Float(f64::from(value).to_bits(), 32),
        serialize_f64(value: f64) => Token::Float(value.to_bits(), 64),
        serialize_char(value: char) => Token::Text(value.encode_utf8(&mut [0; 4])),
        serialize_str(value: &str) => Token::Text(value),
        serialize_bytes(value: &[u8]) => Token::Bytes(value),
    }

    beginnings! {
        serialize_seq(_: Option<usize>) => [Compound::List],
        serialize_tuple(_: usize) => [Compound::Tuple],
        serialize_tuple_struct(_: Name, _: usize) => [Compound::Tuple],
        serialize_map(_: Option<usize>) => [Compound::Map],
        serialize_struct(name: Name, _: usize) => [Compound::Struct(name)],
        serialize_tuple_variant(_: Name, _: u32, variant: Name, _: usize) =>
            [Compound::Variant(variant), Compound::Tuple],
        serialize_struct_variant(name: Name, _: u32, variant: Name, _: usize) =>
            [Compound::Variant(variant), Compound::Struct(name)],
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Walked {
        self.serialize_newtype_struct("", value)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: Name, value: &T) -> Walked {
        (self.0)(Token::Wrapper(name));
        value.serialize(self)
    }

    fn serialize_unit_struct(self, _: Name) -> Walked {
        if self.is_human_readable() {
            self.serialize_unit()
        } else {
            self.begin([Compound::List]).close()
        }
    }

    fn serialize_unit_variant(self, _: Name, _: u32, variant: Name) -> Walked {
        self.begin([Compound::Variant(variant)]).close()
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: Name,
        _: u32,
        variant: Name,
        value: &T,
    ) -> Walked {
        let inside = self.begin([Compound::Variant(variant)]);
        value.serialize(&mut *inside.0)?;
        inside.close()
    }
}

macro_rules! contents {
    ($($compound:ident { $($method:ident)* } $({ $($more:tt)+ })?)+) => {$(
        impl<F: FnMut(Token)> ser::$compound for Inside<'_, F> {
            type Ok = ();
            type Error = Failed;

            $(#[inline]
            fn $method<T: Serialize + ?Sized>(&mut self, value: &T) -> Walked {
                self.part(value)
            })*

            $($($more)+)?

            #[inline]
            fn end(self) -> Walked {
                self.close()
            }
        }
    )+};
}

macro_rules! members {
    () => {
        #[inline]
        fn serialize_field<T: Serialize + ?Sized>(&mut self, name: Name, value: &T) -> Walked {
            (self.0.0)(Token::Member(name));
            self.part(value)
        }

        #[inline]
        fn skip_field(&mut self, name: Name) -> Walked {
            (self.0.0)(Token::Skipped(name));
            Ok(())
        }
    };
}

contents! {
    SerializeSeq { serialize_element }
    SerializeTuple { serialize_element }
    SerializeTupleStruct { serialize_field }
    SerializeTupleVariant { serialize_field }
    SerializeMap { serialize_value } {
        /// A struct's own member is named by a `str`. A map that is flattened into it lends its keys.
        #[inline]
        fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Walked {
            if self.0.1 == Mode::OrderedKeys && std::any::type_name::<T>().starts_with('&') {
                (self.0.0)(Token::Member(FLATTENED_KEY));
            }
            self.part(key)
        }
    }
    SerializeStruct {} { members!(); }
    SerializeStructVariant {} { members!(); }
}
