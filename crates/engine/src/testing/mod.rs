//! Random applications, and a serial oracle to check the engine against.

mod device;
mod helpers;
mod oracle;
mod random_application;
mod random_maps;

pub use device::{DeviceState, DiskLost, MemoryDevice};
pub use helpers::RandomHelpers;
pub use oracle::{ExpectedEvent, Oracle};
pub use random_application::{OwnedCall, RandomApplication, SeededRng};
