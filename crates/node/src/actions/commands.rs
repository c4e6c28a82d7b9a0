//! `actions list`, `actions retry` and `actions give-up`.

use std::io::Write;

use anyhow::{Context, bail};
use epochwright_client::{Client, Error};
use epochwright_engine::actions::{Listed, Listing, OPERATOR, TYPE};
use serde_json::json;

use crate::client_commands::Cluster;
use crate::expiring::ExpiringCalls;

const NEGLECT_MILLIS: u64 = 2000;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Print the actions that have not finished, one JSON object a line, with the stuck ones first
    List {
        /// Print only the stuck ones
        #[arg(long)]
        stuck: bool,
        #[command(flatten)]
        cluster: Cluster,
    },
    /// Run a stuck action's continuation again, or a waiting action at once
    Retry(Chosen),
    /// Remove a stuck action, or make another one fail
    GiveUp(Chosen),
}

#[derive(clap::Args)]
pub(crate) struct Chosen {
    /// Each action is printed as it was before
    #[arg(value_name = "ID", required_unless_present = "all_stuck")]
    ids: Vec<String>,
    /// Take all the stuck ones of the action with this name
    #[arg(long, value_name = "ACTION", conflicts_with = "ids")]
    all_stuck: Option<String>,
    #[command(flatten)]
    cluster: Cluster,
}

impl Command {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        match runtime.block_on(self.ask()) {
            Err(error) => match error.downcast_ref() {
                Some(Error::Rejected(it) | Error::Aborted(it)) if it.code == "unknown_function" => {
                    bail!("the cluster's application has no actions")
                }
                _ => Err(error),
            },
            done => done,
        }
    }

    async fn ask(self) -> anyhow::Result<()> {
        let (function, Chosen { mut ids, all_stuck, cluster }) = match self {
            Self::List { stuck, cluster } => {
                let client = cluster.client()?;
                let (mut total, mut is_read) = (0, true);
                for stuck in [true].into_iter().chain((!stuck).then_some(false)) {
                    each(&client, stuck, |action| {
                        (total, is_read) = (total + 1, is_read && print(&action).is_ok());
                        is_read
                    })
                    .await?;
                }
                eprintln!("{total} listed");
                return warn_of_neglect(&client).await;
            }
            Self::Retry(chosen) => ("retry", chosen),
            Self::GiveUp(chosen) => ("give_up", chosen),
        };
        let client = cluster.client()?;
        if let Some(name) = all_stuck {
            each(&client, true, |action| {
                ids.extend((action.action == name).then_some(action.id));
                true
            })
            .await?;
            eprintln!("{} of `{name}` are stuck", ids.len());
        }
        let (calls, restored) = (ExpiringCalls::default(), super::restored(&client).await?);
        for id in ids {
            let call = client.prepare(
                TYPE,
                OPERATOR,
                function,
                &json!({"id": id, "restored": restored}),
            )?;
            let before: Listed = calls.send(&client, call).await?;
            print(&before).context("cannot print the action")?;
        }
        Ok(())
    }
}

/// A runner would have claimed an action that is due while none of its kind is running, and one whose lease
/// has run out.
pub(crate) async fn warn_of_neglect(client: &Client) -> anyhow::Result<()> {
    let page = super::list(client, &Listing { limit: Some(0), ..Listing::default() }).await?;
    for (action, counts) in page.counts {
        let due_for =
            if counts.running == 0 { counts.overdue_millis } else { counts.lapsed_millis };
        if due_for >= NEGLECT_MILLIS {
            eprintln!(
                "warning: `{action}` has been due for {} s, and no runner has taken it. Is a \
                 `runner` of this version up?",
                due_for / 1000
            );
        }
    }
    Ok(())
}

/// Goes on for as long as `take` returns true.
async fn each(
    client: &Client,
    stuck: bool,
    mut take: impl FnMut(Listed) -> bool,
) -> Result<(), Error> {
    let mut listing =
        Listing { stuck, restored: super::restored(client).await?, ..Listing::default() };
    loop {
        let page = super::list(client, &listing).await?;
        if !page.actions.into_iter().all(&mut take) || page.next.is_none() {
            return Ok(());
        }
        listing.after = page.next;
    }
}

fn print(action: &Listed) -> std::io::Result<()> {
    writeln!(std::io::stdout(), "{}", serde_json::to_string(action)?)
}
