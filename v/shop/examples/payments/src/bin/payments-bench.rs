//! Measures how soon an event reaches a reader after its call's reply, and checks every event.
//!
//! Calls are sent open-loop, in random bursts. Each checks out a new order and emits one event, except
//! that one in ten repeats a recent order, and then exactly one of the two must abort.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use clap::Parser;
use epochwright::client::{Client, Entities, Error, Options, Outcome};
use hdrhistogram::Histogram;
use payments::invoice::{Charge, Invoice, Status};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// One task cannot start 250,000 calls a second.
const SENDERS: usize = 4;

#[derive(Parser)]
struct Args {
    /// Events a second. A tenth more calls are sent, which abort
    #[arg(long, default_value_t = 100_000)]
    rate: u64,
    #[arg(long, default_value = "20s")]
    duration: humantime::Duration,
    /// The time at the start that is checked but not measured
    #[arg(long, default_value = "3s")]
    warm_up: humantime::Duration,
    /// Also check, again and again, that a stream which ends has the event of the last reply
    #[arg(long)]
    probe: bool,
    #[arg(default_value = "http://127.0.0.1:7400")]
    gateways: Vec<String>,
}

/// A committed call, or the first copy of an event.
#[derive(Clone)]
struct Seen {
    at: Instant,
    position: Vec<i64>,
    key: String,
}

/// For a call that committed, its number, when it was due, and its reply.
type Reply = anyhow::Result<Option<(usize, Instant, Seen)>>;

#[tokio::main(worker_threads = 8)]
async fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let options = Options { id_lifetime: Some(Duration::from_secs(120)), ..Options::default() };
    let client = Client::with_options(&args.gateways, options)?;
    let (stop, stopped) = oneshot::channel();
    let start = client.backlog("charges", None).await?.end;
    let reader = tokio::spawn(read(client.clone(), start, stopped));

    let (run, began, length) = (rand::random(), Instant::now(), *args.warm_up + *args.duration);
    let probes = args.probe.then(|| tokio::spawn(probe(client.clone(), run, began + length)));
    let rate = args.rate as f64 / SENDERS as f64;
    let orders = (rate * length.as_secs_f64()) as u64;
    let senders =
        (0..SENDERS).map(|sender| send(client.clone(), (run, sender), began, rate, orders));
    let replies = JoinSet::from_iter(senders).join_all().await;
    if let Some(probes) = probes {
        println!("{} streams that end were complete", probes.await??);
    }
    stop.send(()).ok();
    let (mut events, repeats) = reader.await??;

    let mut times = [(); 3].map(|()| Histogram::<u64>::new(3).expect("three digits are allowed"));
    let mut committed = 0;
    for reply in replies.into_iter().flatten() {
        let Some((number, due, call)) = reply? else { continue };
        let event = events.get_mut(number).and_then(Option::take);
        let event = event.with_context(|| format!("the event of {} is missing", call.key))?;
        ensure!(
            (&event.position, &event.key) == (&call.position, &call.key),
            "{} has a wrong event",
            call.key
        );
        committed += 1;
        if due >= began + *args.warm_up {
            let spans =
                [call.at - due, event.at.saturating_duration_since(call.at), event.at - due];
            for (times, span) in times.iter_mut().zip(spans) {
                times.record(span.as_micros() as u64)?;
            }
        }
    }
    ensure!(events.iter().all(Option::is_none), "a call that aborted has an event");
    let orders = orders * SENDERS as u64;
    ensure!(committed == orders, "{committed} calls committed, for {orders} orders");
    println!("{committed} events checked, at {} a second; {repeats} appeared again", args.rate);
    for (name, times) in ["send to reply", "reply to event", "send to event"].iter().zip(times) {
        let [p50, p99, max] =
            [0.5, 0.99, 1.0].map(|at| times.value_at_quantile(at) as f64 / 1000.0);
        println!("{name}: p50 {p50:.1} ms, p99 {p99:.1} ms, max {max:.1} ms");
    }
    Ok(())
}

/// Checks out so many orders, each when it is due.
async fn send(
    client: Client,
    (run, sender): (u32, usize),
    began: Instant,
    rate: f64,
    orders: u64,
) -> Vec<Reply> {
    let (mut calls, mut replies, mut order) = (JoinSet::new(), Vec::new(), 0);
    for number in (sender..).step_by(SENDERS) {
        let due = began + Duration::from_secs_f64(order as f64 / rate);
        if order == orders {
            break;
        } else if due > Instant::now() {
            let burst = Duration::from_micros(rand::random_range(0..2000));
            tokio::time::sleep_until((due + burst).into()).await;
            replies.extend(std::iter::from_fn(|| calls.try_join_next()?.ok()));
        }
        let is_repeat = order > 100 && rand::random_ratio(1, 11);
        order += u64::from(!is_repeat);
        let key = format!(
            "{run:x}-{sender}-{}",
            order - u64::from(is_repeat) * rand::random_range(0..100)
        );
        calls.spawn(check_out(client.clone(), key, number, due));
    }
    replies.extend(calls.join_all().await);
    replies
}

/// The call's number is its amount, by which its event is found.
async fn check_out(client: Client, key: String, number: usize, due: Instant) -> Reply {
    let charge = Charge { card: "tok_4242424242424242".into(), cents: number as u64 };
    let reply = client.send(client.prepare("order", &key, "check_out", &charge)?).await?;
    match (reply.outcome, reply.position) {
        (Outcome::Committed, Some(position)) => {
            Ok(Some((number, due, Seen { at: Instant::now(), position, key })))
        }
        (Outcome::Aborted, _) => Ok(None),
        _ => bail!("{key} got {:?}", reply.error),
    }
}

/// Follows the topic until it is stopped, and then reads to its end. Returns the events by their
/// calls' numbers, and how many repeats there were.
async fn read(
    client: Client,
    mut cursor: String,
    mut stopped: oneshot::Receiver<()>,
) -> anyhow::Result<(Vec<Option<Seen>>, u64)> {
    let mut reader = client.events("charges").after(Some(cursor.clone()));
    let (mut events, mut repeats) = (Vec::<Option<Seen>>::new(), 0);
    loop {
        let batch = tokio::select! {
            batch = reader.next_batch() => batch?,
            _ = &mut stopped, if !stopped.is_terminated() => {
                reader = client.events("charges").after(Some(cursor.clone())).until_now();
                continue;
            }
        };
        let (at, Some(last)) = (Instant::now(), batch.last()) else { return Ok((events, repeats)) };
        cursor.clone_from(&last.cursor);
        for event in batch {
            let number = event.value::<Charge>()?.cents as usize;
            events.resize(events.len().max(number + 1), None);
            repeats += u64::from(events[number].is_some());
            let first = events[number].get_or_insert(Seen {
                at,
                position: event.position.clone(),
                key: event.key,
            });
            ensure!(first.position == event.position, "{} has two different events", first.key);
        }
    }
}

/// Settles one order after another, and looks for each receipt. Returns how many it found.
async fn probe(client: Client, run: u32, end: Instant) -> anyhow::Result<u64> {
    let (mut cursor, mut found) = (client.backlog("receipts", None).await?.end, 0);
    while Instant::now() < end {
        let (key, status) =
            (format!("{run:x}-0-{}", found + 1), Status::Paid { reference: "r".into() });
        match client.entity::<Invoice>(&key).settle(status).await {
            // It has not been checked out yet.
            Err(Error::Aborted(_)) => continue,
            settled => settled?,
        }
        let (mut receipts, mut is_there) =
            (client.events("receipts").after(Some(cursor.clone())).until_now(), false);
        while let Some(event) = receipts.next().await? {
            (is_there, cursor) = (is_there || event.key == key, event.cursor);
        }
        ensure!(is_there, "a stream ended without the receipt of {key}");
        found += 1;
    }
    Ok(found)
}
