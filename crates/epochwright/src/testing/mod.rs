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

#[doc(hidden)]
pub(crate) mod actions;
#[doc(hidden)]
pub(crate) mod cluster;
mod jobs;
mod routes;
#[doc(hidden)]
pub(crate) mod visitor;
mod watch;

use std::cell::RefCell;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;
use std::{env, thread};

#[doc(inline)]
pub use epochwright_api::Event;
pub use epochwright_engine::Position;
pub use epochwright_engine::actions::Listed as ListedAction;
pub use epochwright_engine::jobs::ListedJob;
use epochwright_engine::{Call, Function};
pub use serde_json::{Value, json};

pub use self::actions::OpenAttempt;
use self::cluster::{Cluster, Finished};
pub use self::routes::Queued;
use self::routes::{Immediate, Queue};
use self::visitor::Identity;
#[doc(inline)]
pub use self::visitor::Visitor;
pub use self::watch::Watch;
use crate::index::Query;
use crate::{Application, Entity, Functions, Index};

/// A call's result, or why there is none.
pub type Outcome<T> = Result<T, Refusal>;

/// The `error` that a client would get for an aborted or a rejected call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    /// A stable name, such as `insufficient_funds`.
    pub code: String,
    /// An explanation, which may be empty.
    pub message: String,
}

/// An empty cluster, and a client of it.
pub struct Kit {
    cluster: RefCell<Cluster>,
}

impl Kit {
    /// A cluster of three workers, so that most calls between entities cross from one worker to
    /// another.
    pub fn new(application: Application) -> Self {
        Self::with_workers(application, 3)
    }

    /// A cluster of this many workers, which must be at least one.
    pub fn with_workers(application: Application, workers: u16) -> Self {
        assert!(workers > 0, "a cluster needs at least one worker");
        Self { cluster: RefCell::new(Cluster::new(Arc::new(application), workers)) }
    }

    /// A typed reference whose calls run at once and return an [`Outcome`].
    pub fn entity<E: Functions>(&self, key: &str) -> E::Ref<Immediate<'_>> {
        E::reference(Immediate(Queue { kit: self, identity: Identity::Token, key: key.into() }))
    }

    /// A typed reference whose calls wait until some outcome is asked for. All that are waiting
    /// then run concurrently, like the lines of a batch.
    pub fn queue<E: Functions>(&self, key: &str) -> E::Ref<Queue<'_>> {
        E::reference(Queue { kit: self, identity: Identity::Token, key: key.into() })
    }

    /// All of an index, as a client reads it.
    pub fn index<E: Entity>(&self, index: Index<E>) -> Query<'static, &Self, E> {
        Query::new(self, (E::NAME, index.name))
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

    /// Every event that calls have emitted to a topic so far, once each, in order of position and
    /// index. Calls that are still [queued](Self::queue) have not run.
    pub fn events(&self, topic: &str) -> Vec<Event> {
        self.cluster.borrow().events(topic)
    }

    /// What `now()` gives functions: zero at first, and only [`advance`](Self::advance) moves it.
    pub fn now(&self) -> u64 {
        self.cluster.borrow().time
    }

    /// Moves the cluster's time forward, and runs the timers that fall due, each at its own time.
    pub fn advance(&self, by: Duration) {
        self.cluster.borrow_mut().advance(by.as_micros() as u64).unwrap_or_else(not_deterministic);
    }

    /// Goes on with another version. It is for the runtime's own tests.
    #[doc(hidden)]
    pub fn take_over(&self, application: Application) {
        self.cluster.borrow_mut().take_over(Arc::new(application));
    }

    /// Runs the current test again in a new process, and panics unless the kit there comes to the
    /// same state and replies. This finds what is stable only within a process, such as an address
    /// or the order of a static `HashMap`. The test must make the same calls each time.
    pub fn compare_with_another_process(&self) {
        const IS_COPY: &str = "EPOCHWRIGHT_KIT_IS_COPY";
        let digest = format!("the kit's digest is {:016x}", self.cluster.borrow().digest);
        if env::var_os(IS_COPY).is_some() {
            return println!("{digest}");
        }
        let mut copy = Command::new(env::current_exe().expect("the test has a path"));
        // The test harness names each thread after its test.
        if let Some(test) = thread::current().name().filter(|name| *name != "main") {
            copy.args([test, "--exact", "--include-ignored", "--nocapture"]);
        }
        let output = copy.env(IS_COPY, "1").output().expect("the test can be started again");
        assert!(
            String::from_utf8_lossy(&output.stdout).contains(&digest),
            "the state or the replies differed in another process. Look for an address, a process \
             ID or a static HashMap. That process wrote:\n{}",
            String::from_utf8_lossy(&output.stderr)
        );
    }

    fn submit<T>(&self, call: Call<'_>) -> Queued<'_, T> {
        self.submit_as(&Identity::Token, call)
    }

    fn submit_as<T>(&self, identity: &Identity, call: Call<'_>) -> Queued<'_, T> {
        Queued::new(self, self.cluster.borrow_mut().submit_as(identity, call))
    }

    fn finish(&self, ticket: usize) -> Finished {
        self.cluster.borrow_mut().finish(ticket).unwrap_or_else(not_deterministic)
    }
}

fn not_deterministic<T>(Function { entity, name, .. }: Function) -> T {
    panic!(
        "{entity}.{name} is not deterministic: two runs on the same state differed. Look in it, and \
         in what it calls, for a clock, a random number, a static variable, IO or a HashMap. Use \
         self.now(), self.random(), fields and BTreeMap instead."
    )
}
