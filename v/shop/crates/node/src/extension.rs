//! Subcommands that an application adds to its binary.

/// An application's own subcommands, beside `up`, `worker` and the others.
///
/// Derive `clap::Subcommand` for an enum, implement this trait, and name the enum in
/// `main!(application = ..., subcommands = Tools)`. They run after logging has been set up, and take
/// the global options such as `--log-file`. Their names must differ from the runtime's.
pub trait Subcommands: clap::Subcommand {
    /// Runs the chosen subcommand. An error is printed, and the process exits with a failure.
    fn run(self) -> anyhow::Result<()>;

    /// Whether the process should keep `--memory-reserve` ready for a sudden load, as a worker does.
    fn keeps_memory_reserve(&self) -> bool {
        false
    }
}

/// The subcommands of an application that adds none.
#[derive(clap::Subcommand)]
pub enum NoSubcommands {}

impl Subcommands for NoSubcommands {
    fn run(self) -> anyhow::Result<()> {
        match self {}
    }
}
