//! Open-loop load for a Larkspur cluster, and a checker for everything that comes back.
//!
//! ```text
//! workload ─▶ load ─▶ wire ─▶ the public API
//!              │
//!              ▼
//!           history ─▶ check
//!                   └▶ measure ─▶ report
//! ```
//!
//! This crate knows the cluster only by its public API and depends on no other crate of the
//! project, so it shares no mistake with what it checks.

mod call;
mod check;
mod cli;
mod conductor;
mod history;
mod load;
mod measure;
mod options;
mod progress;
mod report;
mod review;
mod run;
mod schedule;
mod search;
mod watcher;
mod wire;
mod workload;

pub use check::{Verdict, Violation};
pub use cli::BenchArgs;
pub use options::{Options, Part, Scale, Transport, Wave};
pub use progress::{Display, Phase, Progress};
pub use report::{Interval, Lag, Outcomes, Report};
pub use review::check_files;
pub use run::run;
pub use search::{Search, Trial, find_rate};
pub use workload::Workload;
