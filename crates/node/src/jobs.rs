//! The operator's commands for [jobs](epochwright_engine::jobs).

use std::io::Write;
use std::num::NonZeroU32;

use anyhow::Context;
use epochwright_client::{Client, Error};
use epochwright_engine::jobs::{ListedJob, Listing, OPERATOR, Page, TYPE};
use serde_json::json;

use crate::client_commands::Cluster;
use crate::expiring::ExpiringCalls;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Print the jobs that have not finished, with their progress, one JSON object a line
    List {
        #[command(flatten)]
        cluster: Cluster,
    },
    /// Make no more of a job's calls. Its continuation still runs
    Cancel(Chosen),
    /// Find no more entities for a job. Those that it has found are still called
    Pause(Chosen),
    /// Go on with a paused job, or change a job's rate
    Resume {
        #[command(flatten)]
        chosen: Chosen,
        /// The most calls that it makes in a second [default: as before]
        #[arg(long, value_name = "CALLS")]
        per_second: Option<NonZeroU32>,
    },
    /// Go on with a stuck job
    Retry(Chosen),
    /// Remove a stuck job, without running its continuation
    GiveUp(Chosen),
}

#[derive(clap::Args)]
pub(crate) struct Chosen {
    /// Each job is printed as it was before
    #[arg(value_name = "ID", required = true)]
    ids: Vec<String>,
    #[command(flatten)]
    cluster: Cluster,
}

impl Command {
    pub(crate) async fn ask(self) -> anyhow::Result<()> {
        let mut arguments = json!({});
        let (function, Chosen { ids, cluster }) = match self {
            Self::List { cluster } => return print_all(&cluster.client()?).await,
            Self::Cancel(chosen) => ("cancel", chosen),
            Self::Pause(chosen) => ("pause", chosen),
            Self::Resume { chosen, per_second } => {
                arguments["per_second"] = json!(per_second);
                ("resume", chosen)
            }
            Self::Retry(chosen) => ("retry", chosen),
            Self::GiveUp(chosen) => ("give_up", chosen),
        };
        let client = cluster.client()?;
        let calls = ExpiringCalls::default();
        for id in ids {
            arguments["id"] = id.into();
            let call = client.prepare(TYPE, OPERATOR, function, &arguments)?;
            let before = calls.send(&client, call).await?;
            print(&before).context("cannot print the job")?;
        }
        Ok(())
    }
}

async fn page(client: &Client, after: Option<String>) -> Result<Page, Error> {
    client.read(TYPE, OPERATOR, "list", &Listing { after }).await
}

async fn print_all(client: &Client) -> anyhow::Result<()> {
    let (mut total, mut after) = (0, None);
    loop {
        let Page { jobs, next } = page(client, after).await?;
        (total, after) = (total + jobs.len(), next);
        // A reader that has seen enough, as `head` has, is no error.
        if jobs.iter().try_for_each(print).is_err() || after.is_none() {
            eprintln!("{total} listed");
            return Ok(());
        }
    }
}

fn print(job: &ListedJob) -> std::io::Result<()> {
    writeln!(std::io::stdout(), "{}", serde_json::to_string(job)?)
}

/// For `status`: a line for each of the first jobs.
pub(crate) async fn summary(client: &Client) -> Result<Vec<String>, Error> {
    let line = |job: ListedJob| {
        let ListedJob { id, state, function, entity, key, found, committed, aborted, .. } = job;
        let so_far = if job.found_all { "" } else { " found so far" };
        let cause = job.stuck.map_or_else(String::new, |it| format!(" ({it})"));
        format!(
            "{id} of {entity}/{key} is {state}{cause}: {function} has committed on {committed} and \
             aborted on {aborted}, of {found}{so_far}"
        )
    };
    let Page { jobs, next } = page(client, None).await?;
    let more = next.map(|_| "`jobs list` shows more jobs.".into());
    Ok(jobs.into_iter().map(line).chain(more).collect())
}
