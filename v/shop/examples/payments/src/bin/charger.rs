//! A reader of events, which takes each invoice's charge to the provider and brings the answer back.
//!
//! It may be killed at any line and started again. The provider charges once for each idempotency
//! key, and the cluster runs each request ID once. Both are the event's ID.

use std::fs;
use std::path::PathBuf;

use clap::Parser;
use epochwright::client::{Client, Entities};
use payments::invoice::{Invoice, Status};

#[derive(Parser)]
struct Args {
    /// The URL to which charges are posted
    provider: String,
    cursor_file: PathBuf,
    #[arg(default_value = "http://127.0.0.1:7400")]
    gateways: Vec<String>,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let Args { provider, cursor_file, gateways } = Args::parse();
    let (client, http) = (Client::new(gateways)?, reqwest::Client::new());
    let mut charges = client.events("charges").after(fs::read_to_string(&cursor_file).ok());
    while let Some(event) = charges.next().await? {
        let request = http.post(&provider).header("Idempotency-Key", event.id());
        let response = request.body(event.value.to_string()).send().await?.error_for_status()?;
        let status: Status = serde_json::from_slice(&response.bytes().await?)?;
        client.entity_with_id::<Invoice>(&event.key, &event.id()).settle(status).await?;
        fs::write(&cursor_file, &event.cursor)?;
    }
    Ok(())
}
