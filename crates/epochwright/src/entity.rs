//! What `#[entity]` and `#[functions]` give a struct.

use std::time::Duration;

use epochwright_engine::indexes::IndexType;
use epochwright_engine::{FieldId, StoredEntity, TypeSchema};

use crate::action::Start;
use crate::application::Declaration;
use crate::caller::Caller;
use crate::export::FieldWriter;
use crate::frame::{Context, Frame};
use crate::index::{InFunction, Index, Query};
use crate::job::{self, Entities, Job};
use crate::route::{ResultDropped, ResultUsed};
use crate::timer::{self, Timer};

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
    fn entity<'a, E: Functions>(&'a self, key: &'a str) -> E::Ref<ResultUsed<'a, Self>> {
        E::reference(ResultUsed { caller: self, key })
    }

    /// All of an index, as in `self.index(Order::BY_SHOW).prefix("hamlet").ascending(100)?`. It is read as
    /// part of this transaction, whose changes so far it shows. `docs/guide/indexes.md` has the details.
    ///
    /// A type that has a function of its own with this name writes `Entity::index(self, ..)`.
    fn index<E: Entity>(&self, index: Index<E>) -> Query<'static, InFunction<'_, Self>, E> {
        Query::new(InFunction(self), (E::NAME, index.name))
    }

    /// This entity's own key.
    fn key(&self) -> &str {
        self.context().key()
    }

    /// The time in microseconds since 1970. It is constant during a transaction, never goes back,
    /// and is the same in a replay.
    fn now(&self) -> u64 {
        self.context().now()
    }

    /// A random number that is the same in a replay. Do not use it for secrets.
    fn random(&self) -> u64 {
        self.context().random()
    }

    /// Who began this transaction. Every function that it calls sees the same.
    ///
    /// A type that has a function of its own with this name writes `Entity::caller(self)`.
    fn caller(&self) -> Caller {
        Frame::with(|frame| Caller::of(frame.scope.caller()))
    }

    /// Deletes this entity. From here on its fields have their defaults, as if it had never been
    /// written, so read what you need first. Assigning a field makes it exist again.
    ///
    /// A type that has a function of its own with this name writes `Entity::delete(self)`.
    fn delete(&mut self) {
        *self = Self::unread();
        Frame::with(|frame| frame.scope.delete());
    }

    /// Emits an event to a topic, as JSON. It is published if and only if the transaction commits.
    ///
    /// A bad name for a topic aborts the transaction with `bad_topic`, and a value over 512 KiB with
    /// `event_too_large`. `docs/guide/events.md` describes how events are read.
    fn emit(&self, topic: &str, value: impl serde::Serialize) {
        crate::event::emit(topic, &value);
    }

    /// Schedules a call, as in `self.after(delay).lapse()`. If this transaction commits, the call runs
    /// once, as a transaction of its own. `docs/guide/timers.md` has the details.
    fn after(&self, delay: Duration) -> Timer<'_, Self>
    where
        Self: Functions,
    {
        let delay = delay.as_micros().try_into().unwrap_or(u64::MAX);
        Timer::at(self.context().now().saturating_add(delay), self.context().key())
    }

    /// The same for a `time` in microseconds since 1970, as [`now`](Self::now) gives. A call whose
    /// time has passed runs soon.
    fn at(&self, time: u64) -> Timer<'_, Self>
    where
        Self: Functions,
    {
        Timer::at(time, self.context().key())
    }

    /// Cancels this entity's timer of that [name](Timer::named), if it has one that has not run.
    fn cancel(&self, name: &str) {
        timer::cancel(name);
    }

    /// Starts an [action](macro@crate::action), as in `self.start(charge(card).then(Self::settle))`, and
    /// returns its ID. It runs if this transaction commits. `docs/guide/actions.md` has the details.
    ///
    /// A type that has a function of its own with this name writes `Entity::start(self, ..)`.
    fn start<T>(&self, action: Start<Self, T>) -> String
    where
        Self: Functions,
    {
        action.start()
    }

    /// Starts a job that calls one function on many entities of the type `E`, as in
    /// `self.for_each::<Order>(self.orders.all()).then(Self::called_off).refund()`. If this transaction
    /// commits, each call runs once, as a transaction of its own. `docs/guide/jobs.md` has the details.
    fn for_each<E: Functions>(&self, entities: impl Entities<E>) -> Job<'_, Self, E>
    where
        Self: Functions,
    {
        Job::over(entities)
    }

    /// Cancels this entity's unfinished jobs of that [name](Job::named), if it has any.
    fn cancel_job(&self, name: &str) {
        job::cancel(name);
    }

    #[doc(hidden)]
    fn entity_dropping_result<'a, E: Functions>(
        &'a self,
        key: &'a str,
    ) -> E::Ref<ResultDropped<'a, Self>> {
        E::reference(ResultDropped(ResultUsed { caller: self, key }))
    }

    #[doc(hidden)]
    const PLACE_BY_PREFIX: Option<u8> = None;

    #[doc(hidden)]
    fn schema() -> TypeSchema;

    /// The shape of each type that its fields have had.
    #[doc(hidden)]
    fn shapes() -> Vec<(FieldId, String)>;

    #[doc(hidden)]
    fn field_types() -> Vec<(&'static str, crate::glue::FieldType)>;

    #[doc(hidden)]
    fn check_field(id: FieldId, value: &[u8]) -> Result<(), String>;

    #[doc(hidden)]
    fn check_entry(id: FieldId, key: &[u8], value: &[u8]) -> Result<(), String>;

    #[doc(hidden)]
    fn export_fields(stored: &StoredEntity, out: &mut FieldWriter) -> Result<(), String>;

    #[doc(hidden)]
    fn indexes() -> Vec<IndexType>;

    #[doc(hidden)]
    fn convert_field(id: FieldId, value: &[u8]) -> Option<Result<Vec<u8>, String>>;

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
    const ARITHMETIC: crate::overflow::Arithmetic;

    #[doc(hidden)]
    const DECLARATIONS: &'static [Declaration];

    #[doc(hidden)]
    fn reference<R>(route: R) -> Self::Ref<R>;
}
