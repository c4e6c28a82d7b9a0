//! Refuses a program whose functions would let an integer wrap around.
//!
//! Only the compiler can check all of an application's arithmetic, and only Cargo's profile tells it to.
//! Stable Rust cannot ask for that setting. So a program overflows on purpose when it starts, in code
//! that was compiled just as its functions were, and sees whether that panics.
//!
//! The checks must be on for the whole profile, which shows in this crate's own arithmetic. A setting for
//! one package misses its libraries, and even its own `sum`, if the compiler reuses a library's copy.

use std::hint::black_box;
use std::panic;

/// How one entity type was compiled. `#[functions]` writes it.
#[doc(hidden)]
#[derive(Clone, Copy)]
pub struct Arithmetic {
    pub package: &'static str,
    pub add: fn(u8, u8) -> u8,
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
    let unchecked =
        first_unchecked(types, Arithmetic { package: "epochwright", add: |a, b| a + b });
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

fn first_unchecked(types: &[Arithmetic], library: Arithmetic) -> Option<&'static str> {
    let wraps = |it: &&Arithmetic| panic::catch_unwind(|| black_box(it.add)(u8::MAX, 1)).is_ok();
    types.iter().chain([&library]).find(wraps).map(|it| it.package)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_application_and_its_libraries_must_be_checked() {
        let checked = Arithmetic { package: "shop", add: u8::strict_add };
        let wrapping = Arithmetic { package: "stock", add: u8::wrapping_add };
        assert_eq!(first_unchecked(&[checked], checked), None);
        assert_eq!(first_unchecked(&[checked], wrapping), Some("stock"));
        assert_eq!(first_unchecked(&[checked, wrapping], checked), Some("stock"));
    }
}
