//! One field of an entity: decoded on first use, and encoded only if it may have changed.
//!
//! A function may hold a `&` to a field across a call that comes back and changes it. The old
//! reference must stay valid, and the next use of the field must see the new value. So a field is
//! a chain of versions that only grows while it is shared, and is cut back to its newest version
//! when it is next borrowed mutably. Without re-entry the chain has one link and no allocation.

use std::cell::{Cell, OnceCell};
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use epochwright_engine::{FieldId, Scope, Stop, Stored};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::SCRATCH_BYTES;
use crate::frame::Frame;

/// What a field's type must be able to do.
#[diagnostic::on_unimplemented(
    message = "`{Self}` cannot be a field of an entity",
    note = "mark a struct or an enum `#[value]`, and give it a `Default` or wrap it in an `Option`"
)]
pub trait Storable: Clone + Default + Serialize + DeserializeOwned + Send + Sync + 'static {}

#[diagnostic::do_not_recommend]
impl<T: Clone + Default + Serialize + DeserializeOwned + Send + Sync + 'static> Storable for T {}

pub struct Field<T: Storable, const ID: u32> {
    /// Only for an error message, so it is kept to one word.
    name: &'static &'static str,
    oldest: Version<T>,
    changed: Cell<bool>,
}

struct Version<T> {
    value: OnceCell<Value<T>>,
    newer: OnceCell<Box<Version<T>>>,
}

enum Value<T> {
    Own(T),
    /// A large value, decoded once for all the functions that read it.
    Shared(Arc<T>),
}

impl<T> Version<T> {
    const fn unread() -> Self {
        Self { value: OnceCell::new(), newer: OnceCell::new() }
    }
}

// These take `this`, as `Arc`'s functions do, so that they hide none of the value's own methods.
impl<T: Storable, const ID: u32> Field<T, ID> {
    pub const fn unread(name: &'static &'static str) -> Self {
        Self { name, oldest: Version::unread(), changed: Cell::new(false) }
    }

    /// A place to assign to, without the cost of loading what was there.
    pub fn overwrite(this: &mut Self) -> &mut T {
        this.oldest = Version { value: Value::Own(T::default()).into(), newer: OnceCell::new() };
        this
    }

    #[inline]
    pub fn save(this: &Self) {
        if this.changed.take() {
            let mut bytes = Vec::with_capacity(SCRATCH_BYTES);
            if let Err(error) = rmp_serde::encode::write_named(&mut bytes, &**this) {
                panic!("the field `{}` cannot be stored: {error}", this.name);
            }
            Frame::with(|frame| frame.scope.write(FieldId(ID), &bytes));
        }
    }

    /// Makes the next use read the field again.
    pub fn expire(this: &Self) {
        let newest = Self::newest(this);
        if newest.value.get().is_some() {
            newest.newer.get_or_init(|| Box::new(Version::unread()));
        }
    }

    fn newest(this: &Self) -> &Version<T> {
        let mut version = &this.oldest;
        while let Some(newer) = version.newer.get() {
            version = newer;
        }
        version
    }

    /// `Deref` cannot fail, so this unwinds, and the engine takes the payload as the outcome.
    fn load(name: &str) -> Value<T> {
        Frame::with(|frame| Self::read(frame.scope, name))
            .unwrap_or_else(|stop| std::panic::resume_unwind(Box::new(stop)))
    }

    fn read(scope: &mut dyn Scope, name: &str) -> Result<Value<T>, Stop> {
        let decode = |bytes| rmp_serde::from_slice::<T>(bytes).map_err(|e| unreadable(name, &e));
        Ok(match scope.read(FieldId(ID))? {
            None => Value::Own(T::default()),
            Some(Stored::Small(bytes)) => Value::Own(decode(bytes)?),
            Some(Stored::Large { bytes, decoded }) => {
                Value::Shared(match decoded.and_then(|any| any.downcast().ok()) {
                    Some(shared) => shared,
                    None => {
                        let shared = Arc::new(decode(bytes)?);
                        scope.remember(FieldId(ID), shared.clone());
                        shared
                    }
                })
            }
        })
    }
}

#[cold]
fn unreadable(field: &str, error: &rmp_serde::decode::Error) -> Stop {
    let message = format!(
        "the stored field `{field}` does not fit its type in this version of the application \
         ({error}); restore the old type, and give the new one a field of another name"
    );
    Stop::abort("unreadable_state", message)
}

impl<T: Storable, const ID: u32> Deref for Field<T, ID> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        match Self::newest(self).value.get_or_init(|| Self::load(self.name)) {
            Value::Own(value) => value,
            Value::Shared(value) => value,
        }
    }
}

impl<T: Storable, const ID: u32> DerefMut for Field<T, ID> {
    #[inline]
    fn deref_mut(&mut self) -> &mut T {
        while let Some(newer) = self.oldest.newer.take() {
            self.oldest = *newer;
        }
        self.oldest.value.get_or_init(|| Self::load(self.name));
        self.changed.set(true);
        match self.oldest.value.get_mut().expect("it was just loaded") {
            Value::Own(value) => value,
            Value::Shared(value) => Arc::make_mut(value),
        }
    }
}

pub const fn field_id(name: &str) -> u32 {
    FieldId::named(name).0
}

/// Whether `name`, which is one of `names`, has the same ID as another.
pub const fn collides(name: &str, mut names: &[&str]) -> bool {
    let mut matches = 0;
    while let [first, rest @ ..] = names {
        matches += (field_id(first) == field_id(name)) as usize;
        names = rest;
    }
    matches > 1
}
