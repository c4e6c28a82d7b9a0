//! Random applications, and a serial oracle to judge the engine by.

mod oracle;
mod random_application;

pub use oracle::Oracle;
pub use random_application::{Dice, OwnedCall, RandomApplication};
