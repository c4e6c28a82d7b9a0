//! The `check-log` command, which says whether a replica of the log may be stopped.

use std::path::PathBuf;

use anyhow::{bail, ensure};
use epochwright_log::LogAddress;
use epochwright_log::embedded::are_replicas_healthy;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The replicas, as embedded://HOST:PORT,HOST:PORT,HOST:PORT
    #[arg(long)]
    log: LogAddress,
    /// The cluster's credentials, if it has any
    #[arg(long, env = "EPOCHWRIGHT_CREDENTIALS", value_name = "DIR")]
    credentials: Option<PathBuf>,
}

pub(crate) fn run(Args { log, credentials }: Args) -> anyhow::Result<()> {
    let LogAddress::Embedded(replicas) = log else { bail!("only an embedded log can be checked") };
    ensure!(
        are_replicas_healthy(&crate::remote::links(credentials.as_deref())?, &replicas),
        "the log does not have three replicas that answer and are up to date"
    );
    eprintln!("All three replicas are up to date.");
    Ok(())
}
