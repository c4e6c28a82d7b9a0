//! Checkpoints that are late because a part of the store is slow, or because one worker's uploads hang.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::process::{Child, Command};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use epochwright_infra::Cluster;
use epochwright_local::Role;
use epochwright_local::processes::{Signal, signal};
use epochwright_snapshot::Part;
use tempfile::TempDir;

use crate::client::{Client, eventually, evicted_alive};
use crate::slow_s3::SlowS3;

const WORKERS: usize = 4;
const PROMISED: Duration = Duration::from_secs(30);

/// A cluster whose workers each reach the store through an endpoint of their own.
pub(crate) struct Site {
    workers: Vec<Child>,
    client: Client,
    deposits: u64,
    pub(crate) cluster: Cluster,
    pub(crate) s3: SlowS3,
    _dir: TempDir,
}

impl Site {
    pub(crate) fn start() -> Self {
        let (dir, cluster) = crate::start(&["--no-restart", "--workers", &WORKERS.to_string()]);
        let (s3, first) = (SlowS3::start(WORKERS), || cluster.manifest().with_role(Role::Worker));
        first().for_each(|worker| cluster.freeze(&worker.name).unwrap());
        first().for_each(|worker| cluster.kill(&worker.name).unwrap());
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let address = first().next().unwrap().option("--store").unwrap().parse().unwrap();
            let folder = epochwright_snapshot::open(&address).unwrap();
            // An upload that the kill has interrupted is listed as `name#n`, and is no object.
            let all = folder.list().await.unwrap();
            for listed in all.into_iter().filter(|it| !it.name.contains('#')) {
                let object = folder.get(&listed.name, Part::Last(listed.bytes)).await.unwrap();
                s3.put(listed.name, object);
            }
        });
        let client = Client::of(&cluster, 0);
        let mut site = Self { workers: Vec::new(), client, deposits: 0, cluster, s3, _dir: dir };
        site.start_workers();
        site.deposit();
        // A worker that starts late misses the first view.
        eventually("all workers", || (site.client.shares().len() == WORKERS).then_some(()));
        site.deposit_until_saved();
        site
    }

    /// Their steps are slow, so that the epochs take most of the time.
    pub(crate) fn start_workers(&mut self) {
        self.start_workers_at(SlowS3::address);
    }

    fn start_workers_at(&mut self, address: fn(&SlowS3, usize) -> String) {
        for (number, worker) in self.cluster.manifest().with_role(Role::Worker).enumerate() {
            let mut words = worker.command.clone();
            let store = words.iter().position(|word| word == "--store").unwrap() + 1;
            words[store] = address(&self.s3, number);
            let mut command = Command::new(&words[0]);
            command.args(&words[1..]).args(["--step-delay", "20ms"]);
            command.envs(["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"].map(|name| (name, "test")));
            self.workers.push(command.spawn().unwrap());
        }
    }

    pub(crate) fn kill_workers(&mut self) {
        self.workers.iter_mut().for_each(|worker| _ = worker.kill());
        self.workers.drain(..).for_each(|mut worker| _ = worker.wait());
    }

    /// Returns its epoch.
    fn deposit(&mut self) -> i64 {
        self.deposits += 1;
        let (sent, id) = (Instant::now(), self.deposits.to_string());
        let reply = self.client.call(&id, "wallet/ada/deposit", r#"{"amount": 1}"#);
        assert!(
            reply.status == 200 && sent.elapsed() < PROMISED,
            "{reply:?} in {:?}",
            sent.elapsed()
        );
        reply.position()[0]
    }

    fn checkpoint(&self) -> i64 {
        eventually("a status", || self.client.get("/v1/status").body["checkpoint_epoch"].as_i64())
    }

    pub(crate) fn deposit_until_saved(&mut self) {
        let (began, epoch) = (Instant::now(), self.deposit());
        while self.checkpoint() < epoch {
            assert!(began.elapsed() < 2 * PROMISED, "no checkpoint comes");
            self.deposit();
        }
    }

    fn evictions_for_the_store(&self) -> usize {
        let coordinators = self.cluster.manifest().with_role(Role::Coordinator);
        let logs = coordinators.map(|it| std::fs::read_to_string(&it.log_file).unwrap());
        logs.map(|log| log.matches("(BlockingOnStore").count()).sum()
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        self.kill_workers();
    }
}

#[test]
fn workers_leave_and_fail_while_the_store_hangs_since_copies_come_from_peers() {
    let mut site = Site::start();
    let first = |site: &Site| site.client.commit("1", "wallet/ada/deposit", r#"{"amount": 1}"#);
    let (saved, unsaved) = (first(&site), "x".repeat(5000));
    site.s3.delay(Some(|_, _| Duration::from_secs(600)));
    let note = format!(r#"{{"profile": "{unsaved}"}}"#);
    site.client.commit("note", "wallet/ada/set_profile", &note);
    // Those that stay lack some of the partitions each time.
    for staying in [3, 2] {
        let mut leaving = site.workers.pop().unwrap();
        signal(leaving.id(), Signal::SIGTERM);
        eventually("a worker to leave", || {
            site.deposit();
            leaving.try_wait().unwrap()
        });
        assert_eq!(site.client.shares().len(), staying);
    }
    let mut lost = site.workers.remove(0);
    lost.kill().unwrap();
    lost.wait().unwrap();
    site.deposit();

    // The last worker stores what only copies have told it.
    site.s3.delay(None);
    site.deposit_until_saved();
    site.kill_workers();
    site.start_workers();
    assert_eq!(first(&site), saved);
    assert_eq!(site.client.commit("sum", "wallet/ada/get", "")["balance"], site.deposits);
    assert_eq!(site.client.commit("profile", "wallet/ada/profile", "")["profile"], unsaved);
}

/// A tenth of the names and all listings are slow, and by bad luck so are the parts of one worker.
fn partly_slow(endpoint: usize, name: &str) -> Duration {
    let mut hash = DefaultHasher::new();
    name.hash(&mut hash);
    let is_slow = name.is_empty()
        || (hash.finish().is_multiple_of(10) && name != "write-test")
        || (endpoint == 1 && name.ends_with(".checkpoint"));
    Duration::from_secs(if is_slow { 50 } else { 0 })
}

#[test]
#[ignore = "slow: the fault lasts for a minute"]
fn a_partly_slow_store_stops_no_commit_and_evicts_nobody() {
    let mut site = Site::start();
    site.s3.delay(Some(partly_slow));
    let began = Instant::now();
    while began.elapsed() < 2 * PROMISED {
        let sent = Instant::now();
        site.deposit();
        assert!(sent.elapsed() < PROMISED / 2, "calls wait for a checkpoint");
    }
    assert_eq!(site.evictions_for_the_store(), 0);

    site.kill_workers();
    site.s3.delay(None);
    site.start_workers();
    site.deposit();
    assert_eq!(site.client.commit("sum", "wallet/ada/get", "")["balance"], site.deposits);
}

#[test]
#[ignore = "slow: the object takes 25 s"]
fn a_store_with_one_slow_name_evicts_nobody() {
    static SLOW: OnceLock<String> = OnceLock::new();
    let mut site = Site::start();
    site.s3.delay(Some(|endpoint, name| {
        if endpoint == 1 && name.ends_with(".checkpoint") {
            SLOW.get_or_init(|| name.into());
        }
        Duration::from_secs(if SLOW.get().is_some_and(|slow| slow == name) { 25 } else { 0 })
    }));
    site.deposit_until_saved();
    assert!(SLOW.get().is_some());
    assert_eq!(site.evictions_for_the_store(), 0);
}

#[test]
fn workers_start_although_the_name_that_they_probe_is_slow() {
    let mut site = Site::start();
    site.s3.delay(Some(|_, name| Duration::from_secs(if name == "probe" { 600 } else { 0 })));
    site.kill_workers();
    site.start_workers();
    site.deposit();
}

#[test]
#[ignore = "slow: waits for an eviction"]
fn a_worker_whose_parts_alone_hang_is_evicted_although_it_passes_every_test() {
    let mut site = Site::start();
    site.s3.delay(Some(|endpoint, name| {
        Duration::from_secs(if endpoint == 1 && name.ends_with(".checkpoint") { 600 } else { 0 })
    }));
    site.deposit_until_saved();
    assert!(evicted_alive(&site.cluster).contains(&"worker-1".into()));
}

#[test]
#[ignore = "slow: the sound endpoint is late for 20 s"]
fn no_worker_stops_for_one_endpoints_denial_while_the_other_is_late() {
    let mut site = Site::start();
    site.kill_workers();
    site.s3.make_liar(0);
    site.s3.delay(Some(|endpoint, _| Duration::from_secs(if endpoint == 1 { 10 } else { 0 })));
    site.start_workers_at(|s3, _| s3.address_of_pair());
    std::thread::sleep(Duration::from_secs(20));
    assert!(site.workers.iter_mut().all(|worker| worker.try_wait().unwrap().is_none()));
    site.s3.delay(None);
    site.deposit();
    assert_eq!(site.client.commit("sum", "wallet/ada/get", "")["balance"], site.deposits);
}

#[test]
fn a_worker_that_wakes_in_its_audit_reports_no_loss() {
    static AUDITOR: OnceLock<usize> = OnceLock::new();
    let mut site = Site::start();
    // An audit reads the store's claim just before it lists the store.
    site.s3.delay(Some(|endpoint, name| {
        Duration::from_secs((name == "cluster" && AUDITOR.set(endpoint).is_ok()).into())
    }));
    let auditor = eventually("an audit", || {
        site.deposit();
        AUDITOR.get().copied()
    });
    let (pid, name) = (site.workers[auditor].id(), format!("worker-{auditor}"));
    // It loses its connection to the log, so no view waits in its socket.
    site.cluster.freeze("log-0").unwrap();
    signal(pid, Signal::SIGSTOP);
    site.cluster.kill("log-0").unwrap();
    site.cluster.revive("log-0").unwrap();
    eventually("its eviction", || evicted_alive(&site.cluster).contains(&name).then_some(()));
    site.deposit_until_saved();

    // It finds its checkpoint gone, as after a clean-up, and hears from the log a little later.
    let file = site.cluster.manifest().process(&name).unwrap().log_file.clone();
    let log = || std::fs::read_to_string(&file).unwrap();
    let asleep = log().len();
    site.s3.make_liar(auditor);
    site.cluster.freeze("log-0").unwrap();
    signal(pid, Signal::SIGCONT);
    std::thread::sleep(Duration::from_secs(1));
    site.cluster.thaw("log-0").unwrap();
    let log =
        eventually("its next view", || Some(log()[asleep..].split_once("new view")?.0.to_owned()));
    assert!(!log.contains("no worker could recover"), "{log}");
}
