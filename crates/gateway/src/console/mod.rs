//! The web console: its files, and the cluster overview that it polls.
//!
//! The gateway queries the workers only while a console is open, so an unused console costs
//! nothing.

pub(crate) mod browser;
mod functions;

use std::io;
use std::time::Instant;

use bytes::Bytes;
use epochwright_cluster::{ControlLog, Handshake, Member, WorkerStats};
use epochwright_link::Links;
use futures::TryStreamExt;
use futures::future::join_all;
use serde::Serialize;
use tokio::sync::{Mutex, watch};
use tokio::time::timeout;

use crate::control::Status;
use crate::latency::FunctionLatency;
use crate::links;
use crate::tuning::TUNING;

/// The content security policy: the page loads nothing from other sites and cannot be framed.
pub(crate) const POLICY: &str = "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'";

/// The media type and the text of one of the console's files.
pub(crate) fn file(path: &str) -> Option<(&'static str, &'static str)> {
    const SCRIPT: &str = "text/javascript; charset=utf-8";
    Some(match path {
        "/" | "/console" => ("text/html; charset=utf-8", include_str!("index.html")),
        "/console/style.css" => ("text/css; charset=utf-8", include_str!("style.css")),
        "/console/page.js" => (SCRIPT, include_str!("page.js")),
        "/console/overview.js" => (SCRIPT, include_str!("overview.js")),
        "/console/breakdown.js" => (SCRIPT, include_str!("breakdown.js")),
        "/console/functions.js" => (SCRIPT, include_str!("functions.js")),
        "/console/chart.js" => (SCRIPT, include_str!("chart.js")),
        "/console/entities.js" => (SCRIPT, include_str!("entities.js")),
        "/console/suspects.js" => (SCRIPT, include_str!("suspects.js")),
        "/console/jobs.js" => (SCRIPT, include_str!("jobs.js")),
        "/console/actions.js" => (SCRIPT, include_str!("actions.js")),
        "/console/forms.js" => (SCRIPT, include_str!("forms.js")),
        _ => return None,
    })
}

#[derive(Serialize)]
struct Overview {
    status: Status,
    members: Vec<MemberStatus>,
    functions: Vec<functions::FunctionSummary>,
}

#[derive(Serialize)]
struct MemberStatus {
    name: String,
    address: String,
    /// `None` if the worker did not answer.
    worker_stats: Option<WorkerStats>,
}

pub(crate) struct Console {
    pub(crate) workers: Links,
    latency: FunctionLatency,
    latest: Mutex<Option<(Instant, Bytes)>>,
}

impl Console {
    pub(crate) fn new(workers: Links, latency: FunctionLatency) -> Self {
        Self { workers, latency, latest: Mutex::default() }
    }

    /// Returns the overview as JSON.
    pub(crate) async fn overview(
        &self,
        control: &watch::Receiver<ControlLog>,
        status: impl FnOnce() -> Status,
    ) -> Bytes {
        let mut latest = self.latest.lock().await;
        if let Some((_, text)) =
            latest.as_ref().filter(|(at, _)| at.elapsed() < TUNING.http.console_cache)
        {
            return text.clone();
        }
        let status = status();
        let members = control.borrow().home().map(|view| view.members.clone());
        let members =
            join_all(members.into_iter().flatten().map(|Member { name, address, .. }| async {
                let worker_stats =
                    timeout(TUNING.http.console_timeout, fetch_status(&self.workers, &address))
                        .await
                        .ok()
                        .and_then(Result::ok);
                MemberStatus { name, address, worker_stats }
            }));
        let mut members = members.await;
        let worker_stats = members.iter_mut().filter_map(|member| member.worker_stats.as_mut());
        let functions = functions::summarize(worker_stats, &self.latency);
        let overview = Overview { status, members, functions };
        let text = Bytes::from(serde_json::to_vec(&overview).expect("a vector takes any write"));
        *latest = Some((Instant::now(), text.clone()));
        text
    }
}

async fn fetch_status(workers: &Links, address: &str) -> io::Result<WorkerStats> {
    let frame = links::dial(workers, &Handshake::WorkerStats, address).await?.try_next().await?;
    WorkerStats::decode(&frame.ok_or(io::ErrorKind::UnexpectedEof)?).map_err(io::Error::other)
}
