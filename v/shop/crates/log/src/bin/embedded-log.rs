//! The embedded log's server as a standalone program, for the tests that kill it.

use clap::Parser;
use epochwright_log::embedded::{ServerArgs, serve};

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    server: ServerArgs,
}

fn main() -> anyhow::Result<()> {
    serve(Arguments::parse().server)
}
