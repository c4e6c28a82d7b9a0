//! Open-loop load for a Larkspur cluster, and a checker for every reply.
//!
//! ```text
//! workload ─▶ load ─▶ wire ─▶ the public API
//!              │
//!              ▼
//!           history ─▶ check
//!                   └▶ measure ─▶ report
//! ```
//!
//! This crate uses the cluster only through its public API and shares no code with the runtime, so
//! it cannot share a mistake with what it checks.

mod breakdown;
mod call;
mod check;
mod cli;
mod events;
mod history;
mod load;
mod measure;
mod options;
mod progress;
mod report;
mod restored;
mod review;
mod run;
mod runner;
mod schedule;
mod search;
mod target;
mod watcher;
mod wire;
mod workload;

pub use breakdown::{Breakdown, Epochs, Stage, Straggler};
pub use check::{HoldFigures, Verdict, Violation};
pub use cli::BenchArgs;
pub use options::{Options, Part, Scale, Transport, Wave, count};
pub use progress::{Display, Phase, Progress};
pub use report::{Interval, Lag, Outcomes, Report};
pub use restored::{Restored, check_restored};
pub use review::check_files;
pub use run::run;
pub use search::{Search, Trial, find_rate};
pub use workload::Workload;
