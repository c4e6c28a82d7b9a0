//! Both logs against the same promises, and each against its own faults.

mod conformance;
mod embedded;
