//! Reads a stored value by position, if its members are stored in the order of their definition.
//!
//! A stored struct has the name of each member, so that a later version can add and reorder them. Nearly
//! always the names are those that this version would write. So each is only compared with the one that is
//! expected next, and not decoded and looked up. At anything unexpected this gives up, and the general
//! decoder starts again.

use rmp::Marker;
use serde::de::value::BorrowedBytesDeserializer;
use serde::de::{self, DeserializeOwned, DeserializeSeed, Deserializer, Visitor};

type Name = &'static str;
type Read<T> = Result<T, GaveUp>;

/// Only for a type that [round-trips](super::proof::Proof::round_trips). Any other may contain itself, or
/// may read a list otherwise than a map.
#[inline]
pub(crate) fn read_in_order<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    T::deserialize(&mut Reader(bytes)).ok()
}

#[derive(Debug, thiserror::Error)]
#[error("it is not as this version writes it")]
struct GaveUp;

impl de::Error for GaveUp {
    fn custom<T>(_: T) -> Self {
        Self
    }
}

#[inline]
fn require(holds: bool) -> Read<()> {
    holds.then_some(()).ok_or(GaveUp)
}

/// The MessagePack that is left.
struct Reader<'de>(&'de [u8]);

impl<'de> Reader<'de> {
    #[inline]
    fn array<const N: usize>(&mut self) -> Read<[u8; N]> {
        let (bytes, rest) = self.0.split_first_chunk().ok_or(GaveUp)?;
        self.0 = rest;
        Ok(*bytes)
    }

    #[inline]
    fn marker(&mut self) -> Read<Marker> {
        self.array().map(|[byte]| Marker::from_u8(byte))
    }

    #[inline]
    fn length(&mut self, marker: Marker) -> Read<usize> {
        use Marker::*;
        Ok(match marker {
            FixStr(length) | FixArray(length) | FixMap(length) => length.into(),
            Str8 | Bin8 => u8::from_be_bytes(self.array()?).into(),
            Str16 | Bin16 | Array16 | Map16 => u16::from_be_bytes(self.array()?).into(),
            _ => u32::from_be_bytes(self.array()?) as usize,
        })
    }

    #[inline]
    fn bytes(&mut self, marker: Marker) -> Read<&'de [u8]> {
        let length = self.length(marker)?;
        self.0.split_off(..length).ok_or(GaveUp)
    }

    #[inline]
    fn name(&mut self) -> Read<&'de [u8]> {
        match self.marker()? {
            marker @ (Marker::FixStr(_) | Marker::Str8) => self.bytes(marker),
            _ => Err(GaveUp),
        }
    }

    /// Has `visit` read all the items of a list or a map. With `names`, each item follows its name.
    #[inline]
    fn items<T>(
        &mut self,
        marker: Marker,
        names: Option<&'static [Name]>,
        visit: impl FnOnce(&mut Items<'_, 'de>) -> Read<T>,
    ) -> Read<T> {
        let left = self.length(marker)?;
        require(names.is_none_or(|names| names.len() == left))?;
        let mut items = Items { reader: self, left, names };
        let value = visit(&mut items)?;
        require(items.left == 0).map(|()| value)
    }
}

impl<'de> Deserializer<'de> for &mut Reader<'de> {
    type Error = GaveUp;

    fn is_human_readable(&self) -> bool {
        false
    }

    #[inline]
    fn deserialize_any<V: Visitor<'de>>(self, to: V) -> Read<V::Value> {
        use Marker::*;
        let marker = self.marker()?;
        match marker {
            Null => to.visit_unit(),
            True | False => to.visit_bool(marker == True),
            FixPos(number) => to.visit_u8(number),
            FixNeg(number) => to.visit_i8(number),
            U8 => to.visit_u8(u8::from_be_bytes(self.array()?)),
            U16 => to.visit_u16(u16::from_be_bytes(self.array()?)),
            U32 => to.visit_u32(u32::from_be_bytes(self.array()?)),
            U64 => to.visit_u64(u64::from_be_bytes(self.array()?)),
            I8 => to.visit_i8(i8::from_be_bytes(self.array()?)),
            I16 => to.visit_i16(i16::from_be_bytes(self.array()?)),
            I32 => to.visit_i32(i32::from_be_bytes(self.array()?)),
            I64 => to.visit_i64(i64::from_be_bytes(self.array()?)),
            F32 => to.visit_f32(f32::from_be_bytes(self.array()?)),
            F64 => to.visit_f64(f64::from_be_bytes(self.array()?)),
            FixStr(_) | Str8 | Str16 | Str32 => to
                .visit_borrowed_str(epochwright_engine::text(self.bytes(marker)?).or(Err(GaveUp))?),
            Bin8 | Bin16 | Bin32 => to.visit_borrowed_bytes(self.bytes(marker)?),
            FixArray(_) | Array16 | Array32 => self.items(marker, None, |all| to.visit_seq(all)),
            FixMap(_) | Map16 | Map32 => self.items(marker, None, |all| to.visit_map(all)),
            _ => Err(GaveUp),
        }
    }

    #[inline]
    fn deserialize_option<V: Visitor<'de>>(self, to: V) -> Read<V::Value> {
        let Some(rest) = self.0.strip_prefix(&[Marker::Null.to_u8()]) else {
            return to.visit_some(self);
        };
        self.0 = rest;
        to.visit_none()
    }

    #[inline]
    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: Name, to: V) -> Read<V::Value> {
        to.visit_newtype_struct(self)
    }

    #[inline]
    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: Name,
        names: &'static [Name],
        to: V,
    ) -> Read<V::Value> {
        let marker = self.marker()?;
        require(matches!(marker, Marker::FixMap(_) | Marker::Map16))?;
        self.items(marker, Some(names), |all| to.visit_seq(all))
    }

    #[inline]
    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: Name,
        _: &'static [Name],
        to: V,
    ) -> Read<V::Value> {
        let content = self.0.strip_prefix(&[Marker::FixMap(1).to_u8()]);
        self.0 = content.unwrap_or(self.0);
        to.visit_enum(Variant { reader: self, has_content: content.is_some() })
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf unit unit_struct seq
        tuple tuple_struct map identifier ignored_any
    }
}

struct Items<'a, 'de> {
    reader: &'a mut Reader<'de>,
    left: usize,
    names: Option<&'static [Name]>,
}

impl<'de> de::SeqAccess<'de> for Items<'_, 'de> {
    type Error = GaveUp;

    #[inline]
    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Read<Option<S::Value>> {
        if self.left == 0 {
            return Ok(None);
        }
        if let Some(names) = self.names {
            require(self.reader.name()? == names[names.len() - self.left].as_bytes())?;
        }
        self.left -= 1;
        seed.deserialize(&mut *self.reader).map(Some)
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.left)
    }
}

impl<'de> de::MapAccess<'de> for Items<'_, 'de> {
    type Error = GaveUp;

    #[inline]
    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Read<Option<S::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    #[inline]
    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Read<S::Value> {
        seed.deserialize(&mut *self.reader)
    }
}

struct Variant<'a, 'de> {
    reader: &'a mut Reader<'de>,
    has_content: bool,
}

impl<'a, 'de> Variant<'a, 'de> {
    #[inline]
    fn content(self) -> Read<&'a mut Reader<'de>> {
        require(self.has_content).and(Ok(self.reader))
    }
}

impl<'de> de::EnumAccess<'de> for Variant<'_, 'de> {
    type Error = GaveUp;
    type Variant = Self;

    #[inline]
    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Read<(S::Value, Self)> {
        Ok((seed.deserialize(BorrowedBytesDeserializer::new(self.reader.name()?))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_, 'de> {
    type Error = GaveUp;

    #[inline]
    fn unit_variant(self) -> Read<()> {
        require(!self.has_content)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Read<S::Value> {
        seed.deserialize(self.content()?)
    }

    fn tuple_variant<V: Visitor<'de>>(self, _: usize, to: V) -> Read<V::Value> {
        self.content()?.deserialize_any(to)
    }

    fn struct_variant<V: Visitor<'de>>(self, names: &'static [Name], to: V) -> Read<V::Value> {
        self.content()?.deserialize_struct("", names, to)
    }
}

#[cfg(test)]
mod tests;
