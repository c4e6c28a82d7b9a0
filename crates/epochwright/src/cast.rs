//! The check that `#[functions]` puts around `as`.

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
            "{}{size} does not fit in `{}`. To drop bits on purpose, mask them first, as in \
             `(n & 0xff) as u8`",
            if is_negative { "-" } else { "" },
            type_name::<T>()
        );
    }
    result
}

/// For an operand that may be a random number or a hash, whose high bits may be dropped.
#[inline]
#[track_caller]
pub fn checked_if_negative<S, T>(operand: S, cast: impl FnOnce(S) -> T) -> T {
    match whole(&operand) {
        Some((true, _)) => checked_cast(operand, cast),
        _ => cast(operand),
    }
}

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
    signed.or_else(|| find!(u128: u8 u16 u32 u64 u128 usize).map(|it| (false, it)))
}
