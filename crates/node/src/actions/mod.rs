//! [Actions](epochwright_engine::actions): the process that runs them, and the operator's commands.

pub(crate) mod commands;
mod metrics;
mod queue;
pub(crate) mod replies;
pub(crate) mod runner;

use epochwright_client::{Client, Error};
use epochwright_engine::actions::{Listing, OPERATOR, Page, TYPE};

async fn list(client: &Client, listing: &Listing) -> Result<Page, Error> {
    client.read(TYPE, OPERATOR, "list", listing).await
}

/// See [`Report::restored`](epochwright_engine::actions::Report::restored).
async fn restored(client: &Client) -> Result<u64, Error> {
    let mut status = client.status().await?;
    // A gateway that has just started may not have read the control log yet. No read is answered until then.
    while status["epoch"] == 0 {
        list(client, &Listing { limit: Some(0), ..Listing::default() }).await?;
        status = client.status().await?;
    }
    Ok(status["restored_time_millis"].as_u64().unwrap_or_default())
}
