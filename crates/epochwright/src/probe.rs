//! What the macros use of a type if it has that.
//!
//! A type needs only serde's traits to be an argument, so it may have no schema and no declaration. Method
//! lookup tells such types apart: `(&Probe::<T>::NEW).schema(..)` finds [`Described`] if `T` has a schema,
//! and otherwise borrows again and finds [`Undescribed`].

use std::marker::PhantomData;

use schemars::{JsonSchema, SchemaGenerator};

use crate::stored::value::Type;
use crate::{Opaque, Value};

pub struct Probe<T: ?Sized>(PhantomData<T>);

impl<T: ?Sized> Probe<T> {
    pub const NEW: Self = Self(PhantomData);
}

pub trait Described {
    fn schema(&self, generator: &mut SchemaGenerator) -> serde_json::Value;
}

impl<T: JsonSchema + ?Sized> Described for Probe<T> {
    fn schema(&self, generator: &mut SchemaGenerator) -> serde_json::Value {
        generator.subschema_for::<T>().to_value()
    }
}

pub trait Undescribed {
    fn schema(&self, _: &mut SchemaGenerator) -> serde_json::Value {
        serde_json::json!({})
    }
}

impl<T: ?Sized> Undescribed for &Probe<T> {}

/// The first of three, which `(&&&Probe::<T>::NEW).declaration()` tries in this order.
pub trait Declared {
    fn declaration(&self) -> Type;
}

impl<T: Value> Declared for &&Probe<T> {
    fn declaration(&self) -> Type {
        Type::of::<T>()
    }
}

pub trait OnlySerde<T: serde::Serialize + serde::de::DeserializeOwned + 'static> {
    fn declaration(&self) -> Type {
        Type::of_serde::<T>()
    }
}

impl<T: serde::Serialize + serde::de::DeserializeOwned + 'static> OnlySerde<T> for &Probe<T> {}

pub trait Undeclared<T: 'static> {
    fn declaration(&self) -> Type {
        Type::undeclared::<T>()
    }
}

impl<T: 'static> Undeclared<T> for Probe<T> {}

/// The first of three comparisons, which `(&&&Probe::<T>::NEW).is_same(..)` tries in this order.
pub trait ByDeclaration<T: ?Sized> {
    fn is_same(&self, a: &T, b: &T) -> bool;
}

impl<T: Value> ByDeclaration<T> for &&Probe<T> {
    #[inline]
    fn is_same(&self, a: &T, b: &T) -> bool {
        a.is_same_value(b)
    }
}

impl<T: Value> ByDeclaration<[T]> for &&Probe<[T]> {
    #[inline]
    fn is_same(&self, a: &[T], b: &[T]) -> bool {
        a.len() == b.len() && a.iter().zip(b).all(|(a, b)| a.is_same_value(b))
    }
}

pub trait ByEquality<T: PartialEq + ?Sized> {
    #[inline]
    fn is_same(&self, a: &T, b: &T) -> bool {
        a == b
    }
}

impl<T: PartialEq + ?Sized> ByEquality<T> for &Probe<T> {}

/// Such a type [passes](crate::route::Carries) only between a client and a function.
pub trait Incomparable<T: ?Sized> {
    fn is_same(&self, _: &T, _: &T) -> bool {
        true
    }
}

impl<T: ?Sized> Incomparable<T> for Probe<T> {}

/// The type itself if it has a JSON Schema, and otherwise one whose schema allows any value.
#[doc(hidden)]
#[macro_export]
macro_rules! __with_schema {
    ($type:ty) => {
        <$type as $crate::glue::probe::WithSchema<
            {
                #[allow(unused_imports)]
                use $crate::glue::probe::LacksSchema as _;
                <$crate::glue::probe::Probe<$type>>::HAS_SCHEMA
            },
            {
                #[allow(unused_imports)]
                use $crate::glue::probe::LacksSchema as _;
                <$crate::glue::probe::Probe<$type>>::IS_OPTION
            },
        >>::Type
    };
}

impl<T: JsonSchema> Probe<T> {
    pub const HAS_SCHEMA: bool = true;
}

impl<T> Probe<Option<T>> {
    pub const IS_OPTION: bool = true;
}

/// A trait's constant is found only if the type has none of its own.
pub trait LacksSchema {
    const HAS_SCHEMA: bool = false;
    const IS_OPTION: bool = false;
}

impl<T> LacksSchema for Probe<T> {}

pub trait WithSchema<const HAS_SCHEMA: bool, const IS_OPTION: bool> {
    type Type;
}

impl<T, const IS_OPTION: bool> WithSchema<true, IS_OPTION> for T {
    type Type = T;
}

impl<T> WithSchema<false, false> for T {
    type Type = Opaque<T>;
}

impl<T> WithSchema<false, true> for T {
    type Type = Option<Opaque<T>>;
}
