//! The check that `#[functions]` puts around `as`, and the way to drop bits on purpose.

use std::any::type_name;

use crate::frame::Frame;

/// Panics, as an overflow does, if both types are integers and the cast changes the number.
#[inline]
#[track_caller]
pub fn checked_cast<S, T>(operand: S, cast: impl FnOnce(S) -> T) -> T {
    compared(whole(&operand), cast(operand))
}

/// The result of a cast, if it is the number that was given or either is no integer.
#[inline]
#[track_caller]
pub fn compared<T>(given: Option<(bool, u128)>, result: T) -> T {
    if let (Some(given @ (is_negative, size)), Some(got)) = (given, whole(&result))
        && given != got
        && !Frame::replays_earlier_release()
    {
        panic!(
            "{0}{size} does not fit in `{1}`. To drop bits on purpose, write \
             `epochwright::truncate::<{1}>(n)`",
            if is_negative { "-" } else { "" },
            type_name::<T>()
        );
    }
    result
}

/// Keeps the lowest bits of an integer, as `as` does in plain Rust. In a [`#[functions]`](crate::functions) block,
/// `as` aborts instead if the number does not fit.
///
/// ```
/// assert_eq!(epochwright::truncate::<u8>(0x1234), 0x34);
/// assert_eq!(epochwright::truncate::<u64>(-1), u64::MAX);
/// ```
#[inline]
pub fn truncate<T: Bits>(number: impl Bits) -> T {
    T::from_bits(number.to_bits())
}

/// One of Rust's integer types.
pub trait Bits {
    fn to_bits(self) -> u128;
    fn from_bits(bits: u128) -> Self;
}

macro_rules! bits {
    ($($type:ty)+) => {$(
        impl Bits for $type {
            #[inline]
            fn to_bits(self) -> u128 {
                self as u128
            }

            #[inline]
            fn from_bits(bits: u128) -> Self {
                bits as Self
            }
        }
    )+};
}

bits!(i8 i16 i32 i64 i128 isize u8 u16 u32 u64 u128 usize);

/// Whether an integer is negative, and its absolute value. It goes by the type's name, because `Any` takes no borrow,
/// and `as _` may coerce one.
#[inline(always)]
#[allow(unsafe_code)]
pub fn whole<T>(value: &T) -> Option<(bool, u128)> {
    macro_rules! find {
        ($wide:ty: $($type:ty)+) => {
            None$(.or_else(|| {
                let is_it = size_of::<T>() == size_of::<$type>()
                    && type_name::<T>() == type_name::<$type>();
                // SAFETY: `T` is that integer, since every type that is not built in has a path in its name.
                is_it.then(|| unsafe { std::mem::transmute_copy::<T, $type>(value) } as $wide)
            }))+
        };
    }
    let signed = find!(i128: i8 i16 i32 i64 i128 isize).map(|it| (it < 0, it.unsigned_abs()));
    signed.or_else(|| find!(u128: u8 u16 u32 u64 u128 usize char).map(|it| (false, it)))
}
