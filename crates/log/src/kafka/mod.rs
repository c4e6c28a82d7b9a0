//! The clients of Kafka: one that reads a topic for `feed`, one that writes to a topic for `forward`, and
//! one with which a [move](crate::Move) reads a log that an earlier release kept there.

mod admin;
mod background_drop;
mod brokers;
mod cursor;
mod follower;
mod forwarder;
mod old_log;
mod requests;
mod settings;

pub use cursor::KafkaCursor;
pub use follower::{KafkaFollower, KafkaMessage};
pub use forwarder::KafkaForwarder;
pub(crate) use old_log::connect;
