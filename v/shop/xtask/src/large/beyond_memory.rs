//! A sale on workers whose profiles are ten times their memory, against the same sale without any.
//!
//! Half of the profiles belong to the sale's fans, and half to a second `bench`, which reads and
//! rewrites them at random. The sale has three stretches: alone, beside that load, and with a worker
//! killed. The sale without profiles has the same three, since its state grows as it goes.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use epochwright_infra::Cluster;
use epochwright_local::Role;
use serde_json::Value;

use super::run::{keep_report, start_cluster};
use super::samples::{self, Sampler};
use super::{Large, PROFILE_BYTES, heading};

const STRETCHES: [&str; 3] = ["alone", "beside `profiles`", "with a kill"];
const TIMES_MEMORY: u64 = 10;
/// A worker refuses to start with less.
const MIN_LIMIT_MIB: u64 = 256;
/// The time for the log to delete what the set-up appended, which can stall a disk for a second.
const SETTLING: Duration = Duration::from_secs(10);

pub(super) fn measure(large: &Large) -> anyhow::Result<Vec<String>> {
    let bytes = large.partitions() * large.partition_mb * 1_000_000;
    let share_mib = (bytes / TIMES_MEMORY / u64::from(large.workers)) >> 20;
    let limit = large.memory_limit.unwrap_or(share_mib.max(MIN_LIMIT_MIB));
    let mut table = heading(
        "profiles, GB | stretch | sale's p50, ms | p99, ms | refused | p99 of `profiles`, ms | \
         fetches a second | compacted, MB/s",
    );
    let mut notes = vec![String::new()];
    for profile_bytes in (0..large.rounds).flat_map(|_| [0, PROFILE_BYTES]) {
        let (rows, note) = run(large, bytes / PROFILE_BYTES / 2, profile_bytes, limit)?;
        table.extend(rows);
        notes.push(note);
    }
    Ok([table, notes].concat())
}

fn run(
    large: &Large,
    fans: u64,
    profile_bytes: u64,
    limit_mib: u64,
) -> anyhow::Result<(Vec<String>, String)> {
    let (cluster, _folder) =
        start_cluster(large, &[("EPOCHWRIGHT_MEMORY_LIMIT", &limit_mib.to_string())])?;
    // Bind the cluster again, so that it stops before its folder is deleted.
    let cluster = cluster;
    let (seconds, launched) = (large.seconds.unwrap_or(30), Instant::now());
    let wallets = format!("--fans {fans} --all-fans --profile-bytes {profile_bytes}");
    let profiles =
        format!("profiles {wallets} --rate 2000 --duration {seconds}s --closing-reads 200");
    let mut profiles =
        (profile_bytes > 0).then(|| set_up(large, &cluster, &profiles)).transpose()?;
    let load = format!("--rate {} --duration {}s", large.rate.unwrap_or(250_000), 3 * seconds);
    let sale = format!("sale {wallets} {load} --timeline {seconds}s --closing-reads 10k");
    let mut sale = set_up(large, &cluster, &sale)?;
    let (set_up, peak_in_set_up) = (launched.elapsed(), peak_mib(&cluster));

    let sampler = Sampler::start(cluster.manifest());
    sleep(SETTLING);
    let (began, stretch) = (SystemTime::now(), Duration::from_secs(seconds));
    drop(sale.stdin.take());
    sleep(stretch);
    drop(profiles.as_mut().map(|bench| bench.stdin.take()));
    sleep(stretch + stretch / 4);
    let peak_before_kill = peak_mib(&cluster);
    cluster.kill(&format!("worker-{}", rand::random_range(0..large.workers)))?;

    let finish = |bench: Child, name| {
        let name = format!("{name} with profiles of {profile_bytes}");
        keep_report(&large.results, &name, &bench.wait_with_output()?)
    };
    let profiles = profiles.map(|bench| finish(bench, "profiles")).transpose()?;
    let sale = finish(sale, "sale")?;
    let (samples, peak) = (sampler.finish(), peak_mib(&cluster).max(peak_before_kill));
    let gigabytes = (2 * fans * profile_bytes) as f64 / 1e9;
    let rows = (0..).zip(STRETCHES).map(|(nth, name)| {
        let (figures, from) = (&sale["timeline"][nth as usize], began + stretch * nth);
        let rate =
            |counter| samples.growths(counter, from, from + stretch).sum::<f64>() / seconds as f64;
        let beside = profiles.as_ref().filter(|_| nth == 1);
        format!(
            "| {gigabytes:.0} | {name} | {} | {} | {} | {} | {:.0} | {:.0} |",
            figures["p50_ms"],
            figures["p99_ms"],
            figures["refused"],
            beside.map_or(String::new(), describe),
            rate(samples::FETCHES),
            rate(samples::COMPACTED_BYTES) / 1e6,
        )
    });
    let note = format!(
        "With {gigabytes:.0} GB the set-up took {set_up:.0?}. Of its limit of {limit_mib} MiB, the \
         largest worker took {peak_in_set_up} in the set-up and {peak} in all."
    );
    ensure!(peak <= limit_mib, "{note}");
    Ok((rows.collect(), note))
}

fn describe(report: &Value) -> String {
    format!("{}, with {} refused", report["committed"]["p99_ms"], report["refused"])
}

/// Returns once the set-up is over. The load begins when the standard input is dropped.
fn set_up(large: &Large, cluster: &Cluster, bench: &str) -> anyhow::Result<Child> {
    eprintln!("\n$ larkspur bench {bench}");
    let mut command = Command::new(large.program.as_ref().expect("it was built"));
    command
        .arg("bench")
        .args(bench.split(' '))
        .args(["--start-on-input", "--dir"])
        .arg(cluster.dir());
    let mut bench =
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let progress = BufReader::new(bench.stderr.take().expect("it is piped"));
    let mut lines = progress.lines().map_while(Result::ok).inspect(|line| eprintln!("{line}"));
    lines.find(|line| line == "Ready.").context("the set-up failed")?;
    std::thread::spawn(move || lines.count());
    Ok(bench)
}

/// The most that any live worker has ever had resident, as the kernel counts it.
fn peak_mib(cluster: &Cluster) -> u64 {
    let peak = |pid: u32| {
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1)?.parse::<u64>().ok()
    };
    let workers = cluster.manifest().with_role(Role::Worker);
    workers.filter_map(|worker| peak(worker.pid)).max().unwrap_or(0) >> 10
}
