//! Open-loop load: calls are due at even intervals, and are sent whether or not earlier ones have
//! been answered. Latency runs from when a call was due, so it includes any delay of the sender's.

use std::str::FromStr;
use std::time::Duration;

use anyhow::Context;
use epochwright::client::{Client, Outcome};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::report::{Ending, Record, Report};
use super::{Mix, Population, Terminal};

#[derive(Clone, clap::Args)]
pub struct Load {
    /// Calls a second and for how long, such as 5000:10s. Several follow one another
    #[arg(required = true, value_name = "RATE:DURATION")]
    pub waves: Vec<Wave>,
    #[arg(long, default_value = "standard")]
    pub mix: Mix,
    /// Send a call again when the cluster says that it is overloaded, instead of giving it up
    #[arg(long)]
    pub retry_refused: bool,
    /// Senders, each with its own thread and connections
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u64).range(1..))]
    pub threads: u64,
    #[arg(long, default_value_t = rand::random(), hide_default_value = true)]
    pub seed: u64,
}

#[derive(Clone, Copy)]
pub struct Wave {
    pub rate: u64,
    pub duration: Duration,
}

impl FromStr for Wave {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (rate, duration) = text.split_once(':').context("write it as 5000:10s")?;
        Ok(Self { rate: rate.parse()?, duration: humantime::parse_duration(duration)? })
    }
}

impl Load {
    /// When each call is due.
    fn schedule(&self) -> impl Iterator<Item = Duration> {
        let mut end = Duration::ZERO;
        self.waves.iter().flat_map(move |&Wave { rate, duration }| {
            let start = end;
            end += duration;
            let calls = 0..rate * duration.as_millis() as u64 / 1_000;
            calls.map(move |call| start + Duration::from_micros(call * 1_000_000 / rate))
        })
    }
}

/// Sends the load, and waits for every reply.
pub fn run(gateways: &[String], population: Population, load: &Load) -> anyhow::Result<Report> {
    let start = Instant::now() + Duration::from_millis(100);
    let records = std::thread::scope(|threads| {
        let senders =
            Vec::from_iter((0..load.threads).map(|sender| {
                threads.spawn(move || send(gateways, population, load, sender, start))
            }));
        let records = senders.into_iter().map(|sender| sender.join().expect("a sender panicked"));
        records.collect::<anyhow::Result<Vec<_>>>()
    })?;
    Ok(Report::of(&records.concat(), load))
}

#[tokio::main(flavor = "current_thread")]
async fn send(
    gateways: &[String],
    population: Population,
    load: &Load,
    sender: u64,
    start: Instant,
) -> anyhow::Result<Vec<Record>> {
    let client = Client::new(gateways)?;
    let mut terminal = Terminal::new(population, load.mix, load.seed ^ sender << 48);
    let (finished, mut received) = mpsc::unbounded_channel();
    for due in load.schedule().skip(sender as usize).step_by(load.threads as usize) {
        sleep_until(start + due).await;
        let request = terminal.request();
        let (call, function) = (request.call(), request.function);
        let call = if load.retry_refused { call } else { call.unless_overloaded() };
        let (client, finished) = (client.clone(), finished.clone());
        tokio::spawn(async move {
            let ending = match client.send(call).await.map(|reply| (reply.outcome, reply.error)) {
                Ok((Outcome::Committed, _)) => Ending::Committed,
                Ok((Outcome::Aborted, Some(it))) if it.code == "unknown_item" => Ending::Aborted,
                Ok((Outcome::Retry, _)) => Ending::Refused,
                Ok((_, problem)) => Ending::Failed(problem.unwrap_or_default().to_string().into()),
                Err(error) => Ending::Failed(error.to_string().into()),
            };
            finished.send(Record { function, due, answered: start.elapsed(), ending })
        });
    }
    drop(finished);
    let mut records = Vec::new();
    while received.recv_many(&mut records, usize::MAX).await > 0 {}
    Ok(records)
}
