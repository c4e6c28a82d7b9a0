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

use crate::Value;
use crate::error::unwind;
use crate::frame::Frame;
use crate::layout::{Layout, Parts};
use crate::scratch::Scratch;

/// What a field's type must be able to do, besides being a [`Value`].
#[diagnostic::on_unimplemented(
    message = "`{Self}` cannot be a field of an entity",
    note = "give it a `Default`, or wrap it in an `Option`",
    note = "write the type of a sorted map as `SortedMap<K, V>`, without an alias or a wrapper"
)]
pub trait Storable: Clone + Default + Send + Sync {}

#[diagnostic::do_not_recommend]
impl<T: Clone + Default + Send + Sync> Storable for T {}

pub struct Field<T: Value + Storable, const ID: u32> {
    layout: &'static Layout<T>,
    oldest: Version<T>,
    changed: Cell<bool>,
}

struct Version<T> {
    value: OnceCell<Loaded<T>>,
    newer: OnceCell<Box<Version<T>>>,
}

enum Loaded<T> {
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
impl<T: Value + Storable, const ID: u32> Field<T, ID> {
    pub const fn unread(layout: &'static Layout<T>) -> Self {
        Self { layout, oldest: Version::unread(), changed: Cell::new(false) }
    }

    /// A place to assign to, without the cost of loading what was there.
    pub fn overwrite(this: &mut Self) -> &mut T {
        this.oldest = Version { value: Loaded::Own(T::default()).into(), newer: OnceCell::new() };
        this
    }

    #[inline]
    pub fn save(this: &Self) {
        if this.changed.take() {
            let mut bytes = Scratch::default();
            this.layout.encode(this, &mut bytes);
            Frame::with(|frame| {
                frame.scope.write(FieldId(ID), &bytes);
                this.layout.earlier.iter().for_each(|(id, _)| frame.scope.erase(*id));
            });
        }
    }

    /// Whether the engine has the field's current value, in its current type.
    #[inline]
    pub(crate) fn is_unread(this: &Self) -> bool {
        Self::newest(this).value.get().is_none() && this.layout.earlier.is_empty()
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
    fn load(layout: &Layout<T>) -> Loaded<T> {
        Frame::with(|frame| Self::read(frame.scope, layout)).unwrap_or_else(|stop| unwind(stop))
    }

    fn read(scope: &mut dyn Scope, layout: &Layout<T>) -> Result<Loaded<T>, Stop> {
        if let Some(value) = Self::read_at(scope, FieldId(ID), layout, layout.decoder())? {
            return Ok(value);
        }
        for &(id, convert) in layout.earlier {
            if let Some(value) = Self::read_at(scope, id, layout, convert)? {
                return Ok(value);
            }
        }
        Ok(Loaded::Own(T::default()))
    }

    #[inline]
    fn read_at(
        scope: &mut dyn Scope,
        id: FieldId,
        layout: &Layout<T>,
        decode: impl Fn(&[u8], Parts) -> Result<T, String>,
    ) -> Result<Option<Loaded<T>>, Stop> {
        let decode = |bytes| decode(bytes, Parts::Skip).map_err(|e| unreadable(layout.name, &e));
        Ok(Some(match scope.read(id)? {
            None => return Ok(None),
            Some(Stored::Small(bytes)) => Loaded::Own(decode(bytes)?),
            // What a reader left in a cell would reach later calls, but only on this worker.
            Some(Stored::Large { bytes, .. }) if !layout.proof.is_fully_declared => {
                Loaded::Own(decode(bytes)?)
            }
            Some(Stored::Large { bytes, decoded }) => {
                Loaded::Shared(match decoded.and_then(|any| any.downcast().ok()) {
                    Some(shared) => shared,
                    None => {
                        let shared = Arc::new(decode(bytes)?);
                        scope.remember(id, shared.clone());
                        shared
                    }
                })
            }
        }))
    }
}

#[cold]
pub(crate) fn unreadable(field: &str, error: &str) -> Stop {
    let message = format!(
        "the stored field `{field}` does not fit its type in this version of the application \
         ({error}); restore the old type, or give the field a conversion"
    );
    Stop::abort("unreadable_state", message)
}

impl<T: Value + Storable, const ID: u32> Deref for Field<T, ID> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        match Self::newest(self).value.get_or_init(|| Self::load(self.layout)) {
            Loaded::Own(value) => value,
            Loaded::Shared(value) => value,
        }
    }
}

impl<T: Value + Storable, const ID: u32> DerefMut for Field<T, ID> {
    #[inline]
    fn deref_mut(&mut self) -> &mut T {
        while let Some(newer) = self.oldest.newer.take() {
            self.oldest = *newer;
        }
        self.oldest.value.get_or_init(|| Self::load(self.layout));
        self.changed.set(true);
        match self.oldest.value.get_mut().expect("it was just loaded") {
            Loaded::Own(value) => value,
            Loaded::Shared(value) => Arc::make_mut(value),
        }
    }
}

/// Whether `id`, which is one of `ids`, is there twice.
pub const fn collides(id: FieldId, mut ids: &[FieldId]) -> bool {
    let mut matches = 0;
    while let [first, rest @ ..] = ids {
        matches += (first.0 == id.0) as usize;
        ids = rest;
    }
    matches > 1
}
