//! How a run is going, and a display of it for terminals.

use std::io::IsTerminal;
use std::time::{Duration, Instant};

use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressStyle};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    SetUp,
    Load,
    ReadBack,
    Check,
}

#[derive(Clone, Debug)]
pub struct Progress {
    pub phase: Phase,
    /// Requests of this phase that are finished, out of about `total`.
    pub done: u64,
    pub total: u64,
    /// Since the phase began. The load's may begin with a wait, which is not counted.
    pub elapsed: Duration,
    /// Calls of the load, so far.
    pub committed: u64,
    pub aborted: u64,
    pub refused: u64,
    /// Of the commits since the last `Progress`.
    pub recent_p99: Option<Duration>,
    /// What last went wrong, if anything has since the last `Progress`.
    pub trouble: Option<String>,
}

/// Shows progress on stderr: as a bar on a terminal, and elsewhere as a line every few seconds.
pub struct Display {
    bar: ProgressBar,
    last_line: Instant,
}

impl Display {
    pub fn new() -> Self {
        let style = ProgressStyle::with_template("{prefix:>12.bold} {bar:20} {wide_msg}");
        let bar = ProgressBar::new(0).with_style(style.expect("the template is valid"));
        Self { bar: bar.with_finish(ProgressFinish::AndClear), last_line: Instant::now() }
    }

    pub fn show(&mut self, progress: &Progress) {
        let Progress { phase, done, total, .. } = *progress;
        let title = match phase {
            Phase::SetUp => "Setting up",
            Phase::Load => "Calling",
            Phase::ReadBack => "Reading back",
            Phase::Check => "Checking",
        };
        let mut message = if phase == Phase::Load {
            let [committed, aborted, refused] =
                [progress.committed, progress.aborted, progress.refused].map(HumanCount);
            let p99 = progress.recent_p99.map_or("-".into(), |p99| format!("{p99:.0?}"));
            format!("{committed} committed, {aborted} aborted, {refused} refused, p99 {p99}")
        } else {
            format!("{} of {}", HumanCount(done), HumanCount(total))
        };
        if let Some(trouble) = &progress.trouble {
            message = format!("{message} ({trouble})");
        }
        if std::io::stderr().is_terminal() {
            self.bar.set_length(total);
            self.bar.set_position(done);
            self.bar.set_prefix(title);
            self.bar.set_message(message);
        } else if self.last_line.elapsed() >= Duration::from_secs(2) {
            self.last_line = Instant::now();
            eprintln!("{title}, {:.0} s: {message}", progress.elapsed.as_secs_f64());
        }
    }
}

impl Default for Display {
    fn default() -> Self {
        Self::new()
    }
}
