//! Measures a log under the load of a sale. Latency runs from an append's scheduled time to its
//! acknowledgement, and to its arrival at a reader.
//!
//!     cargo run --release -p epochwright-log --example latency -- embedded://A,B,C

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut};
use clap::Parser;
use epochwright_log::{Log, LogAddress, LogError, Stream, connect};
use futures::StreamExt;
use hdrhistogram::Histogram;
use parking_lot::Mutex;

const WARM_UP: Duration = Duration::from_secs(3);
const CONTROL_INTERVAL: Duration = Duration::from_micros(3333);
const TRIM_INTERVAL: Duration = Duration::from_secs(2);
const CONTROL_BYTES: usize = 200;

#[derive(Parser)]
struct Args {
    /// A log whose contents do not matter: it is trimmed afterwards
    log: LogAddress,
    /// How many shards to use
    #[arg(long, default_value_t = 8)]
    shards: u16,
    /// How many clients append to every shard
    #[arg(long, default_value_t = 1)]
    writers: u32,
    /// The time between one writer's batches for one shard
    #[arg(long, default_value_t = 2)]
    batch_ms: u64,
    #[arg(long, default_value_t = 25.0)]
    megabytes_per_second: f64,
    #[arg(long, default_value_t = 12)]
    control_readers: usize,
    /// Append only input
    #[arg(long)]
    no_cuts: bool,
    #[arg(long, default_value_t = 15)]
    seconds: u64,
}

/// Delays in microseconds, each with its scheduled time in microseconds since `start`.
#[derive(Clone)]
struct Delays {
    start: Instant,
    histogram: Arc<Mutex<Histogram<u64>>>,
}

impl Delays {
    fn new(start: Instant) -> Delays {
        Delays { start, histogram: Arc::new(Mutex::new(Histogram::new(3).unwrap())) }
    }

    fn record(&self, scheduled: u64) {
        if scheduled > WARM_UP.as_micros() as u64 {
            let delay = self.start.elapsed().as_micros() as u64 - scheduled;
            self.histogram.lock().record(delay).unwrap();
        }
    }

    fn summary(&self) -> String {
        let at = |quantile| self.histogram.lock().value_at_quantile(quantile) as f64 / 1000.0;
        format!("{:.1} / {:.1} / {:.1}", at(0.5), at(0.99), at(1.0))
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let args = Args::parse();
    let log = connect(&args.log).await?;
    let shards: Vec<_> = (0..args.shards).map(Stream::Shard).collect();
    time_first_uses(&*log).await?;
    let start = Instant::now();
    let end = WARM_UP + Duration::from_secs(args.seconds);
    let [input_acks, input_reads, control_acks, control_reads] = [start; 4].map(Delays::new);

    let controls = std::iter::repeat_n((Stream::Control, &control_reads), args.control_readers);
    for (stream, delays) in shards.iter().map(|&shard| (shard, &input_reads)).chain(controls) {
        let (records, delays) = (log.read(stream, log.bounds(stream).await?.end), delays.clone());
        tokio::spawn(records.for_each(move |record| {
            delays.record(record.unwrap().bytes.get_u64());
            std::future::ready(())
        }));
    }

    let interval = Duration::from_millis(args.batch_ms);
    let batches_per_second =
        f64::from(args.writers * u32::from(args.shards)) / interval.as_secs_f64();
    let size = (args.megabytes_per_second * 1e6 / batches_per_second) as usize;
    let control = vec![Stream::Control];
    let cuts = || write(log.clone(), control, CONTROL_INTERVAL, CONTROL_BYTES, end, &control_acks);
    let mut writers = Vec::from_iter((!args.no_cuts).then(cuts));
    for &stream in shards.iter().chain([&Stream::Control]) {
        tokio::spawn(keep_trimming(log.clone(), stream));
    }
    for _ in 0..args.writers {
        writers.push(write(
            connect(&args.log).await?,
            shards.clone(),
            interval,
            size,
            end,
            &input_acks,
        ));
    }
    futures::future::try_join_all(writers).await?;
    tokio::time::sleep(Duration::from_secs(1)).await;

    println!(
        "p50 / p99 / max in ms.  input: ack {}, read {}.  control: ack {}, read {}",
        input_acks.summary(),
        input_reads.summary(),
        control_acks.summary(),
        control_reads.summary()
    );
    for stream in shards.into_iter().chain([Stream::Control]) {
        log.trim(stream, log.bounds(stream).await?.end).await?;
    }
    Ok(())
}

/// Trims as the workers do, a little behind the end.
async fn keep_trimming(log: Arc<dyn Log>, stream: Stream) -> Result<(), LogError> {
    loop {
        let end = log.bounds(stream).await?.end;
        tokio::time::sleep(TRIM_INTERVAL).await;
        log.trim(stream, end).await?;
    }
}

/// Times what a recovery has to do: open readers, and make a new worker's first append.
async fn time_first_uses(log: &dyn Log) -> Result<(), LogError> {
    let start = Instant::now();
    let offset = log.append(Stream::Control, "first".into()).await?;
    println!("first append: {:.1?}", start.elapsed());
    let mut delays = Vec::new();
    for _ in 0..21 {
        let start = Instant::now();
        log.read(Stream::Control, offset).next().await.transpose()?;
        delays.push(start.elapsed());
    }
    delays.sort();
    println!("a new reader's first record: median {:.1?}, max {:.1?}", delays[10], delays[20]);
    Ok(())
}

/// Appends a record to each stream every `interval`, whether or not the log keeps up.
fn write(
    log: Arc<dyn Log>,
    streams: Vec<Stream>,
    interval: Duration,
    size: usize,
    end: Duration,
    acks: &Delays,
) -> tokio::task::JoinHandle<()> {
    let acks = acks.clone();
    tokio::task::spawn_blocking(move || {
        let mut scheduled = acks.start.elapsed();
        while scheduled < end {
            std::thread::sleep(scheduled.saturating_sub(acks.start.elapsed()));
            let micros = scheduled.as_micros() as u64;
            for &stream in &streams {
                let mut record = Vec::with_capacity(size);
                record.put_u64(micros);
                record.resize(size, b'x');
                let (append, acks) = (log.append(stream, record.into()), acks.clone());
                tokio::spawn(async move {
                    append.await.unwrap();
                    acks.record(micros);
                });
            }
            scheduled += interval;
        }
    })
}
