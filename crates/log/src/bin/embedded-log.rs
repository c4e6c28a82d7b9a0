//! The embedded log's server as a standalone program, for the tests that kill it.

use clap::Parser;
use epochwright_log::embedded::{ServerArgs, serve};

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    server: ServerArgs,
}

fn main() -> anyhow::Result<()> {
    if let Some(path) = std::env::var_os("EMBEDDED_LOG_OUTPUT") {
        tracing_subscriber::fmt().with_writer(std::fs::File::create(path)?).init();
    }
    serve(Arguments::parse().server)
}
