//! Stateful functions with serializable transactions.
//!
//! An application is a set of entity types. Each has plain fields and plain methods, and a method
//! can call other entities by key. A client's call and all that it calls are one transaction: it
//! commits as a whole, exactly once, or aborts and leaves no trace.
//!
//! ```no_run
//! use epochwright::{Result, abort, entity, functions};
//!
//! #[entity]
//! pub struct Wallet {
//!     balance: u64,
//! }
//!
//! #[functions]
//! impl Wallet {
//!     pub fn deposit(&mut self, amount: u64) {
//!         self.balance += amount;
//!     }
//!
//!     pub fn transfer(&mut self, to: &str, amount: u64) -> Result<()> {
//!         if self.balance < amount {
//!             return abort("insufficient_funds", "the balance is too low");
//!         }
//!         self.balance -= amount;
//!         self.entity::<Wallet>(to).deposit(amount)
//!     }
//! }
//!
//! fn main() -> std::process::ExitCode {
//!     epochwright::main!(Wallet)
//! }
//! ```
//!
//! `docs/programming.md` describes the model, and the rules that keep a function deterministic.
//!
//! # How it works
//!
//! Functions are synchronous, yet their callees may be on other machines. A call whose answer is
//! not here yet fails, `?` unwinds the function, and the engine runs it again from the start once
//! it has the answer. This crate keeps nothing between runs, so that is always safe. Its
//! invariants:
//!
//! - A field is decoded on first use and encoded only if it was borrowed mutably, so a function
//!   pays only for the fields that it touches.
//! - Changed fields are written before every call, and read again after a call that came back to
//!   the entity. A call borrows the whole entity, so no `&mut` to a field can outlive that write.
//!
//! Ordering, conflicts, retries and durability are all the engine's business.

mod application;
mod arguments;
mod entity;
mod error;
mod field;
mod frame;
mod integer;
mod route;
pub mod testing;

pub use application::Application;
pub use entity::{Entity, Functions};
pub use error::{Error, Result, abort, all};
pub use integer::Integer;

/// Makes a struct an entity type.
///
/// Clients know it by its name in snake case, or by `#[entity(name = "...")]`. Each field starts
/// as its type's `Default` and is stored under its own name, so fields can be added and reordered.
/// A field's type is anything that is `Clone + Default + Send + Sync` and that serde can write and
/// read, such as a [`macro@value`].
pub use epochwright_macros::entity;
/// Makes the methods of one `impl` block an entity type's functions.
///
/// A `pub` method can be called by clients and by other entities, and one marked `#[internal]`
/// only by other entities. Any other method is a plain helper. A function takes `&self` or
/// `&mut self` and named arguments (owned, `&str`, `&[T]` or `&T`), and returns a value, or a
/// [`Result`] if it can abort.
pub use epochwright_macros::functions;
/// Makes a struct or an enum usable as a field, an argument or a result.
///
/// It derives `Clone`, `Debug`, `PartialEq` and serde's two traits, and takes serde's attributes.
pub use epochwright_macros::value;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/programming.md")]
struct ExamplesInTheGuide;

/// Room for a typical encoded value. Serializers make many tiny writes, and those are so much
/// quicker into a `Vec` than into a `SmallVec` that the allocation pays for itself.
const SCRATCH_BYTES: usize = 128;

/// What the macros expand to. Not for use by hand.
#[doc(hidden)]
pub mod glue {
    pub use epochwright_node::main;
    pub use mimalloc::MiMalloc;
    pub use serde;

    pub use crate::application::{Declaration, run};
    pub use crate::arguments::{Arguments, parse};
    pub use crate::field::{Field, collides, field_id};
    pub use crate::frame::Context;
    pub use crate::route::Route;
}

/// Makes an [`Application`] of the listed entity types, versioned as the calling crate is.
#[macro_export]
macro_rules! application {
    ($($entity:ty),+ $(,)?) => {
        $crate::Application::new(::core::env!("CARGO_PKG_VERSION"))$(.with::<$entity>())+
    };
}

/// The body of an application's `main`: gives its binary every subcommand of the runtime.
///
/// Takes the entity types, as `main!(Wallet, Seat)`, or an [`Application`] made elsewhere, as
/// `main!(application = shop::application())`. It also sets the global allocator.
#[macro_export]
macro_rules! main {
    (application = $application:expr) => {{
        #[global_allocator]
        static ALLOCATOR: $crate::glue::MiMalloc = $crate::glue::MiMalloc;
        $crate::glue::main(::std::sync::Arc::new($application))
    }};
    ($($entity:ty),+ $(,)?) => {
        $crate::main!(application = $crate::application!($($entity),+))
    };
}
