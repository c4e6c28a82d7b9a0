//! Calls of the runtime's own entities, whose IDs expire so that the cluster does not keep their replies.
//!
//! An ID expires by the cluster's time, which may be any distance from this machine's clock.

use std::time::{Duration, SystemTime};

use epochwright_client::{Call, Client, Error};
use epochwright_engine::actions::expiring_id;
use serde::de::DeserializeOwned;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

/// The cluster's time may jump or stand still, so it is asked for again after this long.
const TRUSTED_FOR: Duration = Duration::from_secs(5);
const STARTING_PAUSE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct ExpiringCalls {
    /// When the cluster last told its time, and that time since 1970.
    heard: Mutex<Option<(Instant, Duration)>>,
}

impl ExpiringCalls {
    pub(crate) async fn send<T: DeserializeOwned>(
        &self,
        client: &Client,
        call: Call,
    ) -> Result<T, Error> {
        let id = expiring_id(call.id(), self.time(client).await?);
        client.send(call.with_id(id)).await?.into_result()
    }

    async fn time(&self, client: &Client) -> Result<Duration, Error> {
        let mut heard = self.heard.lock().await;
        let time = match *heard {
            Some((at, time)) if at.elapsed() < TRUSTED_FOR => return Ok(time),
            Some((at, time)) => ask_time(client).await.unwrap_or(time + at.elapsed()),
            None => ask_time(client).await?,
        };
        *heard = Some((Instant::now(), time));
        Ok(time)
    }
}

async fn ask_time(client: &Client) -> Result<Duration, Error> {
    loop {
        let status = client.status().await?;
        let time = status["time"].as_str().and_then(|it| humantime::parse_rfc3339(it).ok());
        match time.and_then(|it| it.duration_since(SystemTime::UNIX_EPOCH).ok()) {
            Some(time) if !time.is_zero() => return Ok(time),
            // A gateway that has just started may not have read the control log yet.
            _ => sleep(STARTING_PAUSE).await,
        }
    }
}
