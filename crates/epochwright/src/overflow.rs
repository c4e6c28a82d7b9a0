//! Refuses a program whose functions would let an integer wrap around.
//!
//! Only the compiler can check all of an application's arithmetic, and only Cargo's profile tells it to.
//! Stable Rust cannot ask for that setting. So a program overflows on purpose when it starts, in code
//! that was compiled just as its functions were, and sees whether that panics.
//!
//! A profile may turn the checks on for single packages. That is enough for a package that has all of
//! the application's code. One that depends on more of the application's crates needs them in the whole
//! profile, which shows in this crate's own arithmetic.

use std::hint::black_box;
use std::panic;

/// How one entity type was compiled. `#[functions]` writes it.
#[doc(hidden)]
#[derive(Clone, Copy)]
pub struct Arithmetic {
    pub package: &'static str,
    pub add: fn(u8, u8) -> u8,
    /// Another crate of the application that the package depends on.
    pub own_dependency: Option<&'static str>,
}

/// Call this before other threads start, because it replaces the panic hook for a moment.
pub(crate) fn ensure_checked(types: &[Arithmetic]) -> Result<(), String> {
    if cfg!(panic = "abort") {
        return Err("this program was built with `panic = \"abort\"`, so an overflow or an abort \
                    would stop its worker. Remove that line from Cargo.toml, and build it again"
            .into());
    }
    let hook = panic::take_hook();
    panic::set_hook(Box::new(|_| {}));
    let unchecked = first_unchecked(types, |a, b| a + b);
    panic::set_hook(hook);
    let Some(name) = unchecked else { return Ok(()) };
    let profile = if cfg!(debug_assertions) { "dev" } else { "release" };
    Err(format!(
        "this program was built without overflow checks, so in the crate `{name}` a result such as \
         2 - 3 could wrap around and be committed. Add this to the Cargo.toml at the root of your \
         workspace, remove any setting that turns them off, and build it again:\n\n\
         [profile.{profile}]\noverflow-checks = true"
    ))
}

fn first_unchecked(types: &[Arithmetic], add_elsewhere: fn(u8, u8) -> u8) -> Option<&'static str> {
    let wraps = |add: fn(u8, u8) -> u8| panic::catch_unwind(|| black_box(add)(u8::MAX, 1)).is_ok();
    types.iter().find_map(|it| match wraps(it.add) {
        true => Some(it.package),
        false => it.own_dependency.filter(|_| wraps(add_elsewhere)),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_crate_of_the_application_must_be_checked() {
        let (checked, wrapping) = (u8::strict_add, u8::wrapping_add);
        let alone = Arithmetic { package: "shop", add: checked, own_dependency: None };
        let with_fees = Arithmetic { own_dependency: Some("fees"), ..alone };
        let careless = Arithmetic { package: "stock", add: wrapping, ..alone };
        assert_eq!(first_unchecked(&[alone], wrapping), None);
        assert_eq!(first_unchecked(&[alone, with_fees], checked), None);
        assert_eq!(first_unchecked(&[alone, with_fees], wrapping), Some("fees"));
        assert_eq!(first_unchecked(&[alone, careless], checked), Some("stock"));
    }
}
