//! Watchers of sections that each change at fixed times.
//!
//! A message's *age* is the time since the oldest change that its watcher had not seen was due to be sent. So it
//! includes that call's own latency, and a watcher that skips values is charged for the first that it skipped.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, ensure};
use epochwright::client::Entities;
use larkspur_bench::count;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::usage::resident_bytes;
use crate::{Block, Setup, Stage, quantile};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// For each phase
    #[arg(long, default_value = "0,2k,250k", value_delimiter = ',', value_parser = count::<usize>)]
    watchers: Vec<usize>,
    /// Beyond this many, watchers share connections. Both ends need that many open files
    #[arg(long, default_value = "10k", value_parser = count::<usize>)]
    connections: usize,
    /// How often each section changes
    #[arg(long, default_value = "250ms", value_parser = humantime::parse_duration)]
    period: Duration,
    #[command(flatten)]
    pub(crate) setup: Setup,
}

/// What all connections of a phase share.
struct Crowd {
    period: Duration,
    sections: u32,
    /// The changes that every section had before this phase.
    earlier: u64,
    began: std::sync::OnceLock<Instant>,
    /// How many watchers have had their first value, and how many changes all have seen.
    served: AtomicUsize,
    seen: AtomicU64,
    /// In milliseconds.
    ages: Mutex<Vec<f32>>,
}

impl Args {
    pub(crate) async fn play(&self, stage: &Stage<'_>) -> anyhow::Result<()> {
        let (period, sections) = (self.period, self.setup.sections);
        let changes = self.setup.duration.div_duration_f64(period) as u64;
        let gateway = stage.cluster.pid("gateway-0")?;
        let idle_bytes = resident_bytes(gateway)?;
        for (phase, &watchers) in (0..).zip((0..self.setup.rounds).flat_map(|_| &self.watchers)) {
            let (began, served, seen, ages) = Default::default();
            let earlier = phase * changes;
            let crowd = Arc::new(Crowd { period, sections, earlier, began, served, seen, ages });
            let mut connections = JoinSet::new();
            let each = watchers.div_ceil(self.connections).max(1);
            for first in (0..watchers).step_by(each) {
                let socket =
                    TcpStream::connect(stage.crowds_gateway().trim_start_matches("http://"))
                        .await?;
                let section = |watcher| (watcher as u64 * 7919 % u64::from(sections)) as u32;
                let sections = (first..watchers.min(first + each)).map(section).collect();
                connections.spawn(crowd.clone().watch(socket, sections));
            }
            while crowd.served.load(Relaxed) < watchers {
                connections.try_join_next().transpose()?.transpose()?;
                sleep(Duration::from_millis(50)).await;
            }
            let bytes = (resident_bytes(gateway)? - idle_bytes) / watchers.max(1) as f64;
            let changing = async {
                let late = crowd.change(stage, changes, watchers).await;
                connections.shutdown().await;
                let mut ages = std::mem::take(&mut *crowd.ages.lock().expect("no panic"));
                ages.sort_by(f32::total_cmp);
                let rate = ages.len() as f64 / self.setup.duration.as_secs_f64();
                let [p50, p99] = [0.5, 0.99].map(|share| quantile(&ages, share));
                format!(
                    "{rate:.0} messages/s, age p50 {p50:.0} p99 {p99:.0} ms, {late} missed, {bytes:.0} B each"
                )
            };
            stage.phase(&format!("{watchers} watchers"), changing).await?;
        }
        Ok(())
    }
}

impl Crowd {
    /// Of this phase's changes to a section, counted from zero.
    fn due(&self, section: u32, change: u64) -> Instant {
        let began = *self.began.get_or_init(Instant::now);
        began + self.period * change as u32 + self.period * section / self.sections
    }

    /// Returns how many changes the watchers have yet to see a second after the last.
    async fn change(&self, stage: &Stage<'_>, changes: u64, watchers: usize) -> u64 {
        let mut calls = JoinSet::new();
        for (change, section) in
            (0..changes).flat_map(|it| (0..self.sections).map(move |at| (it, at)))
        {
            if self.due(section, change) > Instant::now() {
                sleep_until(self.due(section, change)).await;
            }
            calls.spawn(stage.client.entity::<Block>(&section.to_string()).change());
        }
        assert!(calls.join_all().await.iter().all(Result::is_ok), "a change was lost");
        let (missed, end) =
            (|| changes * watchers as u64 - self.seen.load(Relaxed), Instant::now());
        while missed() > 0 && end.elapsed() < Duration::from_secs(1) {
            sleep(Duration::from_millis(10)).await;
        }
        missed()
    }

    /// It reads HTTP's chunks as if they were lines, since no small event is divided between two.
    async fn watch(
        self: Arc<Self>,
        mut socket: TcpStream,
        sections: Vec<u32>,
    ) -> anyhow::Result<()> {
        let line = |(id, key): (usize, &u32)| json!({"id": id.to_string(), "entity": "block", "key": key.to_string(), "function": "map"});
        let body =
            String::from_iter(sections.iter().enumerate().map(|it| format!("{}\n", line(it))));
        let request = match sections[..] {
            [one] => {
                format!("GET /v1/watch/block/{one}/map HTTP/1.1\r\nidempotency-key: 0\r\n\r\n")
            }
            _ => format!("POST /v1/watch HTTP/1.1\r\ncontent-length: {}\r\n\r\n{body}", body.len()),
        };
        socket.write_all(request.as_bytes()).await?;
        let (mut socket, mut line) = (BufReader::new(socket), String::new());
        let (mut last, mut ages) = (vec![None; sections.len()], Ages(Vec::new(), self.clone()));
        loop {
            line.clear();
            ensure!(socket.read_line(&mut line).await? > 0, "a stream has ended");
            ensure!(!line.starts_with("HTTP/") || line.contains(" 200 "), "{line}");
            let Some(reply) = line.strip_prefix("data: {\"id\":\"") else { continue };
            let (id, rest) = reply.split_once('"').context("no ID")?;
            let rest = rest.strip_prefix(r#","outcome":"committed","result":{"changes":"#);
            let (changes, _) =
                rest.and_then(|it| it.split_once(',')).with_context(|| line.clone())?;
            let (id, changes) = (id.parse::<usize>()?, changes.parse::<u64>()? - self.earlier);
            let Some(before) = last[id].replace(changes) else {
                self.served.fetch_add(1, Relaxed);
                continue;
            };
            ensure!(changes > before, "a watcher went back");
            self.seen.fetch_add(changes - before, Relaxed);
            ages.0.push(self.due(sections[id], before).elapsed().as_secs_f32() * 1e3);
        }
    }
}

/// One connection's, which join the crowd's when it ends.
struct Ages(Vec<f32>, Arc<Crowd>);

impl Drop for Ages {
    fn drop(&mut self) {
        self.1.ages.lock().expect("no panic").append(&mut self.0);
    }
}
