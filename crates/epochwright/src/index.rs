//! Indexes, and the queries that read them. `docs/guide/indexes.md` describes both.

use std::marker::PhantomData;

use epochwright_engine::Invocation;
use epochwright_engine::indexes::{self, IndexedField, ValueKind};
#[doc(inline)]
pub use epochwright_engine::indexes::{Entry, Page};
use epochwright_engine::jobs::Source;
use serde::Serialize;

use crate::error::unwind;
use crate::frame::Frame;
use crate::{Entity, Error, Result, Value, job, stored};

/// An index of the entity type `E`. [`#[entity]`](macro@crate::entity) makes a constant for each.
pub struct Index<E> {
    pub(crate) name: &'static str,
    entity: PhantomData<fn() -> E>,
}

impl<E> Index<E> {
    #[doc(hidden)]
    pub const fn named(name: &'static str) -> Self {
        Self { name, entity: PhantomData }
    }
}

/// A type that an indexed field can have.
#[diagnostic::on_unimplemented(
    message = "a field of the type `{Self}` cannot be indexed",
    note = "an indexed field is a number, a `bool`, a `String`, a `#[value]` enum without data, or an `Option` of one"
)]
pub trait Indexable {
    #[doc(hidden)]
    const KIND: ValueKind;
}

macro_rules! indexable {
    ($kind:ident: $($type:ty),+) => {$(
        impl Indexable for $type {
            const KIND: ValueKind = ValueKind::$kind;
        }
    )+};
}

indexable!(Integer: i8, i16, i32, i64, isize, u8, u16, u32, u64, usize);
indexable!(Float: f64);
indexable!(Boolean: bool);
indexable!(Text: String);
#[cfg(feature = "chrono")]
indexable!(Time: chrono::DateTime<chrono::Utc>, chrono::DateTime<chrono::FixedOffset>);
#[cfg(feature = "jiff")]
indexable!(Time: jiff::Timestamp);

impl<T: Indexable> Indexable for Option<T> {
    const KIND: ValueKind = T::KIND;
}

#[doc(hidden)]
pub fn indexed_field<T: Indexable + Value + Default>(name: &str) -> IndexedField {
    let mut default = Vec::new();
    stored::write(&T::default(), &mut default).expect("a scalar can be stored");
    IndexedField { name: name.into(), kind: T::KIND, default }
}

/// Delivers a query. The same [`Query`] serves functions, clients and the test kit.
#[doc(hidden)]
pub trait Reader {
    type Reply<T>;

    fn read<T: 'static>(
        &self,
        index: (&str, &str),
        query: &indexes::Query,
        finish: fn(Page) -> T,
    ) -> Self::Reply<T>;
}

/// A part of an index of `E`. An entry's parts are its fields' values, and then its entity's key.
#[must_use = "a query reads nothing until `get`, `ascending` or `descending` is called"]
pub struct Query<'a, R, E> {
    reader: R,
    /// The names of the type and of the index.
    index: (&'a str, &'a str),
    query: indexes::Query,
    entity: PhantomData<fn() -> E>,
}

fn json(value: impl Serialize) -> serde_json::Value {
    assert!(stored::is_finite(&value), "a query's numbers must be finite");
    serde_json::to_value(value).expect("a query's values are JSON")
}

/// Only the index knows which of two bounds is the tighter, so a second one is refused.
fn bound<T: PartialEq>(part: &mut Option<T>, value: T, name: &str) {
    assert!(part.as_ref().is_none_or(|it| *it == value), "a query takes only one `{name}`");
    *part = Some(value);
}

impl<'a, R: Reader, E> Query<'a, R, E> {
    pub(crate) fn new(reader: R, index: (&'a str, &'a str)) -> Self {
        Self { reader, index, query: indexes::Query::default(), entity: PhantomData }
    }

    /// Keeps the entries whose next field has this value. A tuple gives the values of several fields.
    pub fn prefix(mut self, values: impl Serialize) -> Self {
        match json(values) {
            serde_json::Value::Array(values) => self.query.prefix.extend(values),
            value => self.query.prefix.push(value),
        }
        self
    }

    /// Keeps those whose part after the prefix is at least this.
    pub fn start(mut self, value: impl Serialize) -> Self {
        bound(&mut self.query.start, json(value), "start");
        self
    }

    /// Keeps those whose part after the prefix is below this, and is not `None`.
    pub fn stop(mut self, value: impl Serialize) -> Self {
        bound(&mut self.query.stop, json(value), "stop");
        self
    }

    /// Keeps those whose part after the prefix begins with this text.
    pub fn starts_with(mut self, text: &str) -> Self {
        bound(&mut self.query.starts_with, text.into(), "starts_with");
        self
    }

    /// Goes on from the [`next`](Page::next) of an earlier page. With `None` it begins at the start.
    pub fn after(mut self, next: Option<String>) -> Self {
        self.query.after = next;
        self
    }

    /// The key of the one entity that has these values. It aborts with `not_unique` if several do.
    pub fn get(self, values: impl Serialize) -> R::Reply<Option<String>> {
        let Self { reader, index, query, .. } = self.prefix(values);
        reader.read(index, &indexes::Query { single: true, ..query }, |page| page.keys().pop())
    }

    /// Its lowest `limit` entries, the lowest first. The limit is 1 to 1,000.
    pub fn ascending(self, limit: u32) -> R::Reply<Page> {
        self.reader
            .read(self.index, &indexes::Query { limit: Some(limit), ..self.query }, |page| page)
    }

    /// Its highest `limit` entries, the highest first.
    pub fn descending(mut self, limit: u32) -> R::Reply<Page> {
        self.query.descending = true;
        self.ascending(limit)
    }
}

/// The reader of a running function.
#[doc(hidden)]
pub struct InFunction<'a, C>(pub(crate) &'a C);

impl<C: Entity> Reader for InFunction<'_, C> {
    type Reply<T> = Result<T>;

    fn read<T>(
        &self,
        index: (&str, &str),
        query: &indexes::Query,
        finish: fn(Page) -> T,
    ) -> Result<T> {
        self.0.save_fields();
        let query = serde_json::to_vec(query).expect("a vector takes any write");
        let page = Frame::with(|Frame { application, scope, .. }| {
            let function = indexes::query_function(*application, application.index_number(index)?);
            scope.call(Invocation {
                function,
                key: indexes::CATALOG,
                arguments: &query,
                result_used: true,
            })
        });
        Ok(finish(serde_json::from_slice(&page.map_err(Error)?).expect("a query returns a page")))
    }
}

impl<C, E> job::Entities<E> for Query<'_, InFunction<'_, C>, E> {
    fn source(self) -> Source {
        let query = serde_json::to_vec(&self.query).expect("a vector takes any write");
        let source = Frame::with(|Frame { application, .. }| {
            indexes::job_source(*application, application.index_number(self.index)?, &query)
        });
        source.unwrap_or_else(|stop| unwind(stop))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Nowhere;

    impl Reader for Nowhere {
        type Reply<T> = ();

        fn read<T>(&self, _: (&str, &str), _: &indexes::Query, _: fn(Page) -> T) {}
    }

    #[test]
    fn a_second_bound_does_not_replace_the_first() {
        let query = || Query::<_, ()>::new(Nowhere, ("order", "by_day"));
        let query = || query().start(3).stop(6).starts_with("ab");
        query().start(3).ascending(1);
        assert!(std::panic::catch_unwind(|| query().start(1)).is_err());
        assert!(std::panic::catch_unwind(|| query().stop(9)).is_err());
        assert!(std::panic::catch_unwind(|| query().starts_with("a")).is_err());
    }
}
