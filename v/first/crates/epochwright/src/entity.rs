//! What `#[entity]` and `#[functions]` give a struct.

use crate::application::Declaration;
use crate::frame::Context;
use crate::route::{Heard, Unheard};

/// What every entity can do. Inside a `#[functions]` block it needs no import.
#[diagnostic::on_unimplemented(
    message = "`{Self}` is not an entity type",
    note = "mark its struct `#[entity]`"
)]
pub trait Entity: Sized + 'static {
    /// The name that clients call it by.
    const NAME: &'static str;

    /// A typed reference to the entity of type `E` with this key, which may be `self`.
    ///
    /// Its methods are `E`'s functions. They run as part of this transaction, in program order.
    fn entity<'a, E: Functions>(&'a self, key: &'a str) -> E::Ref<Heard<'a, Self>> {
        E::reference(Heard { caller: self, key })
    }

    /// This entity's own key.
    fn key(&self) -> &str {
        self.context().key()
    }

    /// The time in microseconds since 1970. It stands still during a transaction, never goes back,
    /// and is the same in a replay.
    fn now(&self) -> u64 {
        self.context().now()
    }

    /// A random number that is the same in a replay. It is not fit for secrets.
    fn random(&self) -> u64 {
        self.context().random()
    }

    #[doc(hidden)]
    const FIELDS_FINGERPRINT: u64;

    #[doc(hidden)]
    fn entity_unheard<'a, E: Functions>(&'a self, key: &'a str) -> E::Ref<Unheard<'a, Self>> {
        E::reference(Unheard(Heard { caller: self, key }))
    }

    #[doc(hidden)]
    fn unread() -> Self;

    #[doc(hidden)]
    fn context(&self) -> &Context;

    #[doc(hidden)]
    fn save_fields(&self);

    #[doc(hidden)]
    fn expire_fields(&self);
}

/// An entity type that can be called.
#[diagnostic::on_unimplemented(
    message = "`{Self}` has no functions",
    note = "mark its struct `#[entity]` and one of its `impl` blocks `#[functions]`"
)]
pub trait Functions: Entity {
    /// Its typed reference, whose calls travel by the route `R`.
    type Ref<R>;

    #[doc(hidden)]
    const FUNCTIONS_FINGERPRINT: u64;

    #[doc(hidden)]
    const DECLARATIONS: &'static [Declaration];

    #[doc(hidden)]
    fn reference<R>(route: R) -> Self::Ref<R>;
}
