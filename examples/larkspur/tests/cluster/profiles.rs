//! Large fields: what they cost a purchase, and that they survive everything byte for byte.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use std::{fs, thread};

use epochwright_engine::testing::SeededRng;
use epochwright_infra::Cluster;
use epochwright_local::http_client;
use serde_json::json;

use crate::client::{Client, eventually};
use crate::{LARKSPUR, start};

const WALLETS: u64 = 2000;
const PROFILE_BYTES: usize = 30_000;
/// Wallets in one batch.
const BATCH: usize = 50;

/// The profile that each wallet should have, by its seed.
struct Wallets {
    seeds: BTreeMap<u64, u64>,
    calls: u64,
}

fn profile(seed: u64) -> String {
    let mut rng = SeededRng(seed << 32);
    (0..PROFILE_BYTES / 16).map(|_| format!("{:016x}", rng.roll())).collect()
}

impl Wallets {
    /// Calls one function on each wallet, and returns the results.
    fn call(
        &mut self,
        cluster: &Cluster,
        wallets: &[u64],
        function: &str,
        arguments: impl Fn(u64) -> serde_json::Value,
    ) -> Vec<serde_json::Value> {
        let (client, mut results) = (Client::of(cluster, 0), Vec::new());
        for batch in wallets.chunks(BATCH) {
            let lines = batch.iter().map(|&wallet| {
                self.calls += 1;
                let (id, key, args) =
                    (self.calls.to_string(), wallet.to_string(), arguments(wallet));
                let call = json!({
                    "id": id, "entity": "wallet", "key": key, "function": function, "args": args
                });
                format!("{call}\n")
            });
            let mut replies = client.batch(&lines.collect::<String>());
            replies.sort_by_key(|reply| reply["id"].as_str().unwrap().parse::<u64>().unwrap());
            assert!(replies.iter().all(|reply| reply["outcome"] == "committed"), "{replies:?}");
            results.extend(replies.into_iter().map(|mut reply| reply["result"].take()));
        }
        results
    }

    /// Gives every `step`th wallet the profile of this round.
    fn write(&mut self, cluster: &Cluster, step: usize, round: u64) {
        let wallets = Vec::from_iter((0..WALLETS).step_by(step));
        let seed = |wallet| round * WALLETS + wallet;
        self.call(cluster, &wallets, "set_profile", |it| json!({ "profile": profile(seed(it)) }));
        self.seeds.extend(wallets.iter().map(|&wallet| (wallet, seed(wallet))));
    }

    fn verify(&mut self, cluster: &Cluster) {
        let wallets = Vec::from_iter(0..WALLETS);
        let results = self.call(cluster, &wallets, "profile", |_| json!({}));
        for (result, (wallet, &seed)) in results.iter().zip(&self.seeds) {
            assert!(result["profile"] == profile(seed), "wallet {wallet} has another profile");
        }
        assert_eq!(results.len(), self.seeds.len());
    }
}

/// The size of each object in the store whose name has this ending.
fn objects(cluster: &Cluster, ending: &str) -> BTreeMap<String, u64> {
    let entries = fs::read_dir(cluster.dir().join("store")).unwrap().flatten();
    let sized = entries.filter_map(|entry| {
        Some((entry.file_name().into_string().ok()?, entry.metadata().ok()?.len()))
    });
    sized.filter(|(name, _)| name.ends_with(ending)).collect()
}

/// Waits until all that has committed is in a checkpoint.
fn await_checkpoint(cluster: &Cluster) {
    let client = Client::of(cluster, 0);
    let id = format!("marker-{}", client.get("/v1/status").body["epoch"]);
    let epoch = client.call(&id, "wallet/marker/deposit", r#"{"amount": 1}"#).position()[0] as u64;
    let checkpoint = || client.get("/v1/status").body["checkpoint_epoch"].as_u64();
    eventually("a checkpoint", || checkpoint().filter(|&checkpoint| checkpoint >= epoch));
}

#[test]
#[ignore = "slow: 60 MB of profiles, rewritten and read many times"]
fn profiles_read_back_after_failures_compaction_moves_and_a_restart() {
    let options = ["--workers", "3", "--partitions", "8", "--no-restart"];
    let (_dir, mut cluster) = start(&options);
    let mut wallets = Wallets { seeds: BTreeMap::new(), calls: 0 };
    wallets.write(&cluster, 1, 0);
    await_checkpoint(&cluster);
    let loaded = objects(&cluster, ".checkpoint");

    // The new owners accept writes at once, including to profiles that they are still loading.
    cluster.kill("worker-0").unwrap();
    wallets.write(&cluster, 97, 0);
    wallets.write(&cluster, 61, 1);
    cluster.kill("worker-1").unwrap();
    wallets.verify(&cluster);

    // Later objects may hold only the replies to those reads, which no rewrite makes garbage.
    let still_stored = objects(&cluster, "").into_iter().filter(|it| loaded.contains_key(&it.0));
    let first = still_stored.max_by_key(|(_, bytes)| *bytes).unwrap().0;
    assert!(loaded[&first] > 1 << 20, "the first profiles were merged before they were rewritten");
    let mut round = 1;
    eventually("the biggest object to be merged away", || {
        round += 1;
        wallets.write(&cluster, 3, round);
        (!objects(&cluster, "").contains_key(&first)).then_some(())
    });
    assert!(cluster.scale(4).unwrap().wait().unwrap().success());
    cluster.reread().unwrap();
    wallets.verify(&cluster);

    wallets.write(&cluster, 7, round + 1);
    cluster.kill_everything().unwrap();
    cluster.start_again(&options).unwrap();
    wallets.verify(&cluster);
}

#[test]
fn a_deposit_does_not_store_the_profile_beside_it() {
    let (_dir, cluster) = start(&["--workers", "1", "--partitions", "1"]);
    let mut wallets = Wallets { seeds: BTreeMap::new(), calls: 0 };
    wallets.write(&cluster, 20, 0);
    await_checkpoint(&cluster);
    let before = objects(&cluster, ".checkpoint");

    let all = Vec::from_iter(wallets.seeds.keys().copied());
    wallets.call(&cluster, &all, "deposit", |_| json!({ "amount": 1 }));
    await_checkpoint(&cluster);
    let new = objects(&cluster, ".checkpoint").into_iter().filter(|it| !before.contains_key(&it.0));
    let stored: u64 = new.map(|(_, bytes)| bytes).sum();
    let deposits = all.len() as u64;
    assert!((20 * deposits..300 * deposits).contains(&stored), "{stored} bytes were stored");
}

#[test]
#[ignore = "slow: 60 MB of profiles, rewritten in a store that has little room"]
fn rewriting_never_takes_the_store_past_its_limit() {
    let (dir, options) = (tempfile::tempdir().unwrap(), ["--workers", "2", "--partitions", "16"]);
    let limit = [("EPOCHWRIGHT_STORE_LIMIT", "200")];
    let cluster = Cluster::start_with(*LARKSPUR, dir.path(), &options, &limit).unwrap();
    let (mut wallets, mut most) = (Wallets { seeds: BTreeMap::new(), calls: 0 }, 0);
    thread::scope(|scope| {
        let writing = scope.spawn(|| (0..6).for_each(|round| wallets.write(&cluster, 1, round)));
        while !writing.is_finished() {
            most = most.max(objects(&cluster, "").values().sum::<u64>() >> 20);
            thread::sleep(Duration::from_millis(20));
        }
    });
    println!("the store held up to {most} MiB");
    assert!(most < 200);
    wallets.verify(&cluster);
}

/// It writes each of 2,400 profiles of 190 kB five times, or as many as it can in four minutes.
#[test]
#[ignore = "slow: runs Ceph, and rewrites 450 MB in a store of 1 GiB"]
fn rewriting_never_leaves_the_bundled_ceph_full() {
    let options =
        ["--replicated", "--no-restart", "--workers=1", "--partitions=16", "--store-gib=1"];
    let (began, (_dir, cluster)) = (Instant::now(), start(&options));
    let (client, rng) = (Client::of(&cluster, 0), &mut SeededRng(1));
    let digits = Vec::from_iter(('A'..='Z').chain('a'..='z').chain('0'..='9').chain(['+', '/']));
    let profiles =
        [(); 61].map(|()| String::from_iter((0..253_336).map(|_| digits[rng.below(64) as usize])));
    let (mut ids, mut written, mut last_write) = (0.., 0, 0);
    let (mut saved, mut saved_at, mut longest) = (0, Instant::now(), Duration::ZERO);
    while began.elapsed() < Duration::from_secs(240) && (written < 12_000 || saved < last_write) {
        let lines = (written..12_000).take(32).zip(&mut ids).map(|(n, id): (usize, u64)| {
            let (key, args) = (format!("p{}", n % 2400), json!({"profile": profiles[n % 61]}));
            let call = json!({
                "id": id.to_string(), "entity": "wallet", "key": key, "function": "set_profile", "args": args
            });
            format!("{call}\n")
        });
        let url = format!("{}/v1/batch", cluster.manifest().gateways[0]);
        let request = http_client(Duration::from_secs(10)).post(url).body(String::from_iter(lines));
        let replies = request.send().and_then(|it| it.text()).unwrap_or_default();
        for reply in replies.lines().flat_map(str::parse::<serde_json::Value>) {
            written += usize::from(reply["outcome"] == "committed");
            last_write = last_write.max(reply["position"][0].as_u64().unwrap_or(0));
        }
        let epoch = client.get("/v1/status").body["checkpoint_epoch"].as_u64().unwrap_or(saved);
        if epoch != saved {
            (saved, saved_at) = (epoch, Instant::now());
        }
        longest = longest.max(saved_at.elapsed());
        assert!(longest.as_secs() <= 30, "checkpoints have stopped after {written} profiles");
    }
    println!(
        "{written} profiles in {:?}, with at most {longest:?} between checkpoints",
        began.elapsed()
    );
    assert!(written > 2400, "nothing was rewritten");
}
