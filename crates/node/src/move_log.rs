//! The `move-log` command, which moves a stopped cluster from one log to another.

use std::path::PathBuf;

use epochwright_log::{LogAddress, Move};

#[derive(clap::Args)]
#[command(
    after_help = "First run `drain`, stop the workers, coordinators and gateways, and end `drain`. \
    Both logs must run. If the command is interrupted, run it again."
)]
pub(crate) struct Args {
    /// The cluster's log: embedded://HOST:PORT,..., or an earlier release's kafka://HOST:PORT,...[/PREFIX]
    #[arg(long, value_name = "LOG")]
    from: LogAddress,
    /// An embedded log that was never used
    #[arg(long, value_name = "LOG")]
    to: LogAddress,
    /// The cluster's credentials, if an embedded log needs them
    #[arg(long, env = "EPOCHWRIGHT_CREDENTIALS", value_name = "DIR")]
    credentials: Option<PathBuf>,
}

pub(crate) fn run(Args { from, to, credentials }: Args) -> anyhow::Result<()> {
    crate::backup::block_on(async {
        let links = crate::remote::links(credentials.as_deref())?;
        let is_news = Move::between(&links, [&from, &to]).await?.run().await?;
        let when = if is_news { "" } else { " already" };
        eprintln!("The cluster has moved{when}. Start its nodes with `--log {to}`.");
        Ok(())
    })
}
