//! Runs an application on the real engine, inside a unit test.
//!
//! A [`Kit`] is a cluster of workers in memory, with no log, store, sockets or clock, so the same
//! test always gives the same results. It runs every call twice, and panics if the two runs differ.
//!
//! ```
//! # use epochwright::{Result, abort, application, entity, functions, testing::Kit};
//! #[entity]
//! pub struct Room {
//!     guest: Option<String>,
//! }
//!
//! #[functions]
//! impl Room {
//!     pub fn book(&mut self, guest: String) -> Result<()> {
//!         if self.guest.is_some() {
//!             return abort("taken", "someone else has this room");
//!         }
//!         self.guest = Some(guest);
//!         Ok(())
//!     }
//! }
//!
//! let kit = Kit::new(application!(Room));
//! kit.entity::<Room>("1").book("ada".into()).unwrap();
//! assert_eq!(kit.entity::<Room>("1").book("bo".into()).unwrap_err().code, "taken");
//!
//! let race = ["ada", "bo", "cy"].map(|guest| kit.queue::<Room>("2").book(guest.into()));
//! assert_eq!(race.iter().filter(|call| call.outcome().is_ok()).count(), 1);
//! ```

mod cluster;
mod routes;

use std::cell::RefCell;
use std::time::Duration;

pub use epochwright_engine::Position;
use epochwright_engine::{Application as _, Call, FunctionId};
pub use serde_json::{Value, json};

use self::cluster::Cluster;
pub use self::routes::Queued;
use self::routes::{Immediate, Queue};
use crate::{Application, Functions};

/// A call's result, or why there is none.
pub type Outcome<T> = Result<T, Refusal>;

/// The `error` that a client would get for an aborted or a rejected call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    pub code: String,
    pub message: String,
}

/// An empty cluster, and a client of it.
pub struct Kit {
    cluster: RefCell<Cluster>,
}

impl Kit {
    /// With three workers, so that most calls between entities cross from one to another.
    pub fn new(application: Application) -> Self {
        Self::with_workers(application, 3)
    }

    pub fn with_workers(application: Application, workers: u16) -> Self {
        assert!(workers > 0, "a cluster needs at least one worker");
        Self { cluster: RefCell::new(Cluster::new(application, workers)) }
    }

    /// A typed reference whose calls run at once and return an [`Outcome`].
    pub fn entity<E: Functions>(&self, key: &str) -> E::Ref<Immediate<'_>> {
        E::reference(Immediate(Queue { kit: self, key: key.into() }))
    }

    /// A typed reference whose calls wait until some outcome is asked for. All that are waiting
    /// then run concurrently, like the lines of a batch.
    pub fn queue<E: Functions>(&self, key: &str) -> E::Ref<Queue<'_>> {
        E::reference(Queue { kit: self, key: key.into() })
    }

    /// Calls a function by name, as a client does over HTTP.
    pub fn call(
        &self,
        entity: &str,
        key: &str,
        function: &str,
        arguments: Value,
    ) -> Outcome<Value> {
        let arguments = arguments.to_string();
        self.submit(Call { entity, key, function, arguments: arguments.as_bytes() }).outcome()
    }

    /// What `now()` gives functions: zero at first, and only [`advance`](Self::advance) moves it.
    pub fn now(&self) -> u64 {
        self.cluster.borrow().time
    }

    pub fn advance(&self, by: Duration) {
        self.cluster.borrow_mut().time += by.as_micros() as u64;
    }

    fn submit<T>(&self, call: Call<'_>) -> Queued<'_, T> {
        let mut cluster = self.cluster.borrow_mut();
        let ticket = admit(&cluster.application, &call).map(|()| cluster.submit(call));
        Queued::new(self, ticket)
    }
}

/// The checks that a gateway makes against the application.
fn admit(application: &Application, call: &Call<'_>) -> Outcome<()> {
    let refuse = |code: &str, message| Refusal { code: code.into(), message };
    let Call { entity, function, .. } = *call;
    let mut functions = application.functions().iter();
    let Some(id) = functions.position(|f| f.entity == entity && f.name == function && !f.internal)
    else {
        return Err(refuse("unknown_function", format!("clients cannot call {entity}.{function}")));
    };
    application
        .check_arguments(FunctionId(id as u16), call.arguments)
        .map_err(|problem| refuse("bad_request", problem))
}
