//! The types that every other part of the engine uses: applications, keys, rows, requests and replies.

pub(crate) mod application;
pub(crate) mod description;
pub(crate) mod encoding;
pub(crate) mod event;
pub mod expiry;
pub(crate) mod extent;
pub(crate) mod field;
pub(crate) mod integer;
pub(crate) mod key;
pub mod kind;
pub(crate) mod large;
pub(crate) mod map;
pub(crate) mod monitor;
pub(crate) mod placement;
pub(crate) mod prefetch;
pub(crate) mod reply;
pub(crate) mod request;
pub(crate) mod reservation;
pub(crate) mod row;
pub(crate) mod schema;
pub(crate) mod schema_history;
pub(crate) mod secret;
pub(crate) mod stamp;
pub(crate) mod text;
pub(crate) mod transaction;
pub(crate) mod waiter;
