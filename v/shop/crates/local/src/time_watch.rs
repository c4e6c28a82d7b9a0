//! Tells the user of `up` when the cluster's time stands still, as after a holiday or a long suspension.

use std::convert::Infallible;
use std::io::Write;
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use crate::Program;
use crate::readiness::StatusClient;

const INTERVAL: Duration = Duration::from_secs(2);

/// Watches until it is dropped. It has a thread of its own, so that a frozen gateway delays no restart.
pub(crate) struct TimeWatch {
    _running: mpsc::Sender<Infallible>,
}

impl TimeWatch {
    pub(crate) fn start(
        client: StatusClient,
        gateways: Vec<String>,
        dir: &Path,
    ) -> anyhow::Result<Self> {
        let (Program { path, arguments }, dir) = (Program::own()?, dir.to_string_lossy());
        let program = [&path].into_iter().chain(&arguments).map(String::as_str);
        let command = shlex::try_join(program.chain(["confirm-time", "--dir", &dir]))?;
        let (running, dropped) = mpsc::channel();
        std::thread::spawn(move || {
            let mut told = None;
            loop {
                if let Some(status) = gateways.iter().find_map(|url| client.status(url)) {
                    let standstill = status.time_standstill;
                    if let Some(news) =
                        standstill.as_ref().filter(|it| told.as_ref() != Some(&it.code))
                    {
                        let offer = match &*news.code {
                            "clocks_disagree" | "clocks_behind" => String::new(),
                            _ => format!("\nIf the clock is right, run:\n\n    {command}\n"),
                        };
                        // Ignore a closed stdout, which is no reason to stop a cluster.
                        let _ = writeln!(std::io::stdout(), "{}{offer}", news.message);
                    }
                    told = standstill.map(|it| it.code);
                }
                if dropped.recv_timeout(INTERVAL) == Err(RecvTimeoutError::Disconnected) {
                    return;
                }
            }
        });
        Ok(Self { _running: running })
    }
}
