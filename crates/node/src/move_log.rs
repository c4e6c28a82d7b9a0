//! The `move-log` command, which moves a stopped cluster from one log to another.

use std::path::PathBuf;

use bytes::Bytes;
use epochwright_cluster::{ControlLog, ControlRecord};
use epochwright_log::{LogAddress, Meanings, Move, Record};
use serde::Deserialize;

#[derive(clap::Args)]
#[command(
    after_help = "First run `drain`, stop the workers, coordinators and gateways, and end `drain`. \
    Both logs must run. If the command is interrupted, run it again."
)]
pub(crate) struct Args {
    /// The cluster's log
    #[arg(long, value_name = "LOG")]
    from: LogAddress,
    /// A log that was never used
    #[arg(long, value_name = "LOG")]
    to: LogAddress,
    /// The cluster's credentials, if an embedded log needs them
    #[arg(long, env = "EPOCHWRIGHT_CREDENTIALS", value_name = "DIR")]
    credentials: Option<PathBuf>,
}

pub(crate) fn run(Args { from, to, credentials }: Args) -> anyhow::Result<()> {
    crate::backup::block_on(async {
        let links = crate::remote::links(credentials.as_deref())?;
        let is_news = Move::between(&links, [&from, &to], Meanings { key_of, is_drained })
            .await?
            .run()
            .await?;
        let when = if is_news { "" } else { " already" };
        eprintln!("The cluster has moved{when}. Start its nodes with `--log {to}`.");
        Ok(())
    })
}

fn is_drained(records: &[Record]) -> bool {
    let mut control = ControlLog::default();
    for Record { offset, bytes } in records {
        let Ok(record) = ControlRecord::decode(bytes) else { return false };
        control.accept(*offset, &record);
    }
    control.last_cut().is_some_and(|cut| cut.quiesced)
}

/// The key that a worker gives an event. Any other record gets none.
fn key_of(event: &[u8]) -> Bytes {
    #[derive(Deserialize)]
    struct Emitter {
        entity: String,
        key: String,
    }
    let key = |Emitter { entity, key }| format!("{entity}/{key}").into();
    serde_json::from_slice(event).map(key).unwrap_or_default()
}
