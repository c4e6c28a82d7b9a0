//! Measures a log under the load of a sale: gateways append input, machines send their parts of cuts, and all
//! read. The defaults are those of 96 workers on twelve machines, four of them owners, at 250,000 calls a second.
//!
//!     cargo run --release -p epochwright-log --example latency -- embedded://A,B,C

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use bytes::{Buf, Bytes};
use clap::Parser;
use epochwright_log::{
    CutName, Log, LogAddress, LogError, Offset, Pace, Part, Receipt, Record, Stream, connect,
};
use futures::future::{ready, try_join_all};
use futures::stream::{BoxStream, FuturesOrdered};
use futures::{FutureExt, StreamExt};
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

const WARM_UP: Duration = Duration::from_secs(2);
const TRIM_INTERVAL: Duration = Duration::from_secs(2);
/// What each machine adds to the record that all readers get.
const LABEL_BYTES: usize = 400;
/// The last machine ends an epoch this much later than the first.
const SKEW: Duration = Duration::from_millis(2);

#[derive(Parser)]
struct Args {
    /// A log whose contents do not matter: it is trimmed
    log: LogAddress,
    #[arg(long, default_value_t = 3)]
    gateways: usize,
    /// The time between one gateway's appends
    #[arg(long, default_value = "1500us", value_parser = humantime::parse_duration)]
    spacing: Duration,
    /// To how many shards each of them goes
    #[arg(long, default_value_t = 4)]
    shards_at_once: u16,
    /// In MB/s, compressed
    #[arg(long, default_value_t = 6.0)]
    input: f64,
    /// The same for outputs
    #[arg(long, default_value_t = 14.0)]
    outputs: f64,
    #[arg(long, default_value = "20ms", value_parser = humantime::parse_duration)]
    epoch: Duration,
    /// How many machines send parts
    #[arg(long, default_value_t = 4)]
    owners: u16,
    #[arg(long, default_value_t = 12)]
    hubs: usize,
    #[arg(long, default_value_t = 84)]
    spokes: usize,
    /// Have hubs and spokes read as gateways do
    #[arg(long)]
    one_pace: bool,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
}

/// Delays from the times at which something was due, which are in microseconds since `start`.
#[derive(Clone)]
struct Delays {
    start: Instant,
    histogram: Arc<Mutex<Histogram<u64>>>,
}

impl Delays {
    fn new(start: Instant) -> Delays {
        Delays { start, histogram: Arc::new(Mutex::new(Histogram::new(3).unwrap())) }
    }

    fn record(&self, due: u64) {
        if due > WARM_UP.as_micros() as u64 {
            self.histogram.lock().record(self.start.elapsed().as_micros() as u64 - due).unwrap();
        }
    }

    /// Records begin with the time at which they were due.
    fn follow(&self, records: BoxStream<'static, Result<Record, LogError>>) {
        let delays = self.clone();
        let record = move |read: Result<Record, _>| delays.record(read.unwrap().bytes.get_u64());
        tokio::spawn(records.map(record).for_each(ready));
    }

    fn summary(&self) -> String {
        let at = |quantile| self.histogram.lock().value_at_quantile(quantile) as f64 / 1000.0;
        format!("{:.1} / {:.1} / {:.1}", at(0.5), at(0.99), at(1.0))
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let args = Arc::new(Args::parse());
    let clients = |count| try_join_all((0..count).map(|_| connect(&args.log)));
    let (gateways, workers) =
        (clients(args.gateways).await?, clients(args.hubs + args.spokes).await?);
    let (log, start) = (gateways[0].clone(), Instant::now());
    let [input_acks, input_reads, at_gateways, at_hubs, at_spokes] = [start; 5].map(Delays::new);

    for stream in (0..log.shards()).map(Stream::Shard) {
        input_reads.follow(log.read(stream, log.bounds(stream).await?.end));
        tokio::spawn(keep_trimming(log.clone(), stream));
    }
    tokio::spawn(keep_trimming(log.clone(), Stream::Control));
    let from = log.bounds(Stream::Control).await?.end;
    gateways.iter().for_each(|it| at_gateways.follow(it.read(Stream::Control, from)));
    for (number, worker) in workers.iter().enumerate() {
        let (delays, pace) =
            if number < args.hubs { (&at_hubs, Pace::Second) } else { (&at_spokes, Pace::Slow) };
        delays.follow(worker.read_control(from, if args.one_pace { Pace::First } else { pace }));
    }

    let inputs = gateways.into_iter().map(|log| {
        let (args, acks) = (args.clone(), input_acks.clone());
        spawn_blocking(move || append_input(&args, &*log, &acks))
    });
    let view = SystemTime::UNIX_EPOCH.elapsed()?.as_secs();
    let parts = (0..args.owners).zip(workers).map(|(number, log)| {
        let args = args.clone();
        spawn_blocking(move || send_parts(&args, log, (view, number), from, start))
    });
    try_join_all(Vec::from_iter(inputs.chain(parts))).await?;
    tokio::time::sleep(Duration::from_secs(1)).await;

    println!("p50 / p99 / max in ms");
    println!("input: acknowledged {}, read {}", input_acks.summary(), input_reads.summary());
    let [at_gateways, at_hubs, at_spokes] =
        [at_gateways, at_hubs, at_spokes].map(|it| it.summary());
    println!("from the last part to gateways {at_gateways}, hubs {at_hubs}, spokes {at_spokes}");
    for replica in log.replicas() {
        let stages = replica.stages.iter().map(|(stage, (count, total))| {
            format!("{} {count} x {:.2?}", stage.name(), *total / *count as u32)
        });
        println!(
            "{:?} in term {}: {}",
            replica.state,
            replica.term,
            Vec::from_iter(stages).join(", ")
        );
    }
    std::process::exit(0)
}

/// Trims as the workers do, a little behind the end.
async fn keep_trimming(log: Arc<dyn Log>, stream: Stream) -> Result<(), LogError> {
    loop {
        let end = log.bounds(stream).await?.end;
        tokio::time::sleep(TRIM_INTERVAL).await;
        log.trim(stream, end).await.ok();
    }
}

/// Yields `early` before each multiple of `interval`, whether or not the log keeps up, with that time.
fn ticks(
    args: &Args,
    start: Instant,
    interval: Duration,
    early: Duration,
) -> impl Iterator<Item = u64> + use<> {
    let end = WARM_UP + Duration::from_secs(args.seconds);
    (1..).map(move |it| interval * it).take_while(move |due| *due < end).map(move |due| {
        std::thread::sleep(due.saturating_sub(early + start.elapsed()));
        due.as_micros() as u64
    })
}

fn noise(bytes: f64) -> Vec<u8> {
    Vec::from_iter((0..bytes as usize).map(|_| rand::random::<u8>()))
}

fn append_input(args: &Args, log: &dyn Log, acks: &Delays) {
    let records = args.gateways as f64 * f64::from(args.shards_at_once);
    let calls = noise(args.input * 1e6 * args.spacing.as_secs_f64() / records);
    // Gateways do not keep step.
    let spacing = args.spacing.mul_f64(rand::random_range(0.98..1.02));
    let mut shards = (0..log.shards()).cycle();
    for due in ticks(args, acks.start, spacing, Duration::ZERO) {
        let (record, acks) = (Bytes::from([&due.to_be_bytes(), &calls[..]].concat()), acks.clone());
        let records =
            shards.by_ref().take(args.shards_at_once.into()).map(|it| (it, record.clone()));
        let appended = log.append_to_shards(records.collect());
        tokio::spawn(appended.map(move |outcome| match outcome {
            Ok(_) => acks.record(due),
            Err(error) => eprintln!("{error}"),
        }));
    }
}

/// Like a hub, it sends all its parts again that are not in a cut yet, if the leader may lack one.
fn send_parts(
    args: &Args,
    log: Arc<dyn Log>,
    (view, number): (u64, u16),
    from: Offset,
    start: Instant,
) {
    let (parts, mut made) = mpsc::unbounded_channel::<Part>();
    tokio::spawn(async move {
        let (mut cuts, mut answers) = (log.read_control(from, Pace::Second), FuturesOrdered::new());
        let (mut kept, mut accepted) = (VecDeque::<Part>::new(), 0);
        let send =
            |part: &Part, accepted| log.append_part(Part { accepted, ..part.clone() }, Offset::MAX);
        loop {
            tokio::select! {
                Some(part) = made.recv() => {
                    answers.push_back(send(&part, accepted));
                    kept.push_back(part);
                }
                Some(cut) = cuts.next() => {
                    accepted += u64::from(cut.unwrap().bytes.slice(8..).get_u64() == accepted + 1);
                    kept.retain(|part| part.cut.epoch > accepted);
                }
                Some(answer) = answers.next() => {
                    if !answer.is_ok_and(|it| it.receipt == Receipt::Taken) {
                        answers = kept.iter().map(|part| send(part, accepted)).collect();
                    }
                }
            }
        }
    });
    let output =
        Bytes::from(noise(args.outputs * 1e6 * args.epoch.as_secs_f64() / f64::from(args.owners)));
    let early = SKEW * u32::from(number) / u32::from(args.owners);
    for (epoch, due) in (1u64..).zip(ticks(args, start, args.epoch, early)) {
        let record =
            [&due.to_be_bytes()[..], &epoch.to_be_bytes(), &[0; LABEL_BYTES]].concat().into();
        let (cut, count, attachment) = (CutName { view, epoch }, args.owners, vec![output.clone()]);
        parts.send(Part { cut, number, count, record, attachment, ..Part::default() }).unwrap();
    }
}
