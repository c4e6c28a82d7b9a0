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
