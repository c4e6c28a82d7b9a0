//! `self.f += n` on an integer that the function has not read: the engine adds it, if it can.
//!
//! A function that only does this never needs its entity, so a hot one is not a bottleneck. The macro
//! cannot see types. It writes the same call for every `+=` and `-=`, and method resolution picks
//! [`OfIntegers`] where that applies, since it needs one `&` less.

use epochwright_engine::{FieldId, IntegerField};

use crate::field::{Field, Storable};
use crate::frame::Frame;

/// A field and an amount.
pub struct Addition<'a, F, A>(pub &'a F, pub &'a A);

/// What the language itself can add to a `T`. An application's own `AddAssign` may do anything.
pub trait Amount<T> {
    const BITS: u32;
    const IS_SIGNED: bool;

    fn widen(&self) -> i128;
}

/// The types that have [`Amount`]s. It rules out other fields while the amount's type is unknown.
pub trait Summable: crate::Value + Storable {}

macro_rules! amounts {
    ($($integer:ty)*) => {$(
        impl Summable for $integer {}
        amounts!(@ $integer, $integer);
        amounts!(@ $integer, &$integer);
    )*};
    (@ $integer:ty, $amount:ty) => {
        impl Amount<$integer> for $amount {
            const BITS: u32 = <$integer>::BITS;
            const IS_SIGNED: bool = <$integer>::MIN != 0;

            #[inline]
            fn widen(&self) -> i128 {
                *std::borrow::Borrow::<$integer>::borrow(self) as i128
            }
        }
    };
}

amounts!(i8 i16 i32 i64 isize u8 u16 u32 u64 usize);

pub trait OfIntegers {
    /// Returns whether the engine did the addition. If not, the plain operator runs.
    fn add_unread(&self, subtracts: bool) -> bool;
}

impl<T: Summable, A: Amount<T>, const ID: u32> OfIntegers for Addition<'_, Field<T, ID>, A> {
    #[inline]
    fn add_unread(&self, subtracts: bool) -> bool {
        let Self(field, amount) = *self;
        let amount = if subtracts { -amount.widen() } else { amount.widen() };
        let integer = const { IntegerField::new(FieldId(ID), A::BITS, A::IS_SIGNED) };
        Field::is_unread(field)
            && i64::try_from(amount)
                .is_ok_and(|amount| Frame::with(|frame| frame.scope.add(integer, amount)))
    }
}

pub trait OfOthers {
    #[inline]
    fn add_unread(&self, _subtracts: bool) -> bool {
        false
    }
}

impl<F, A> OfOthers for &Addition<'_, F, A> {}
