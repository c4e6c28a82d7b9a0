//! A plain HTTP client that follows the rules for sending a call again.

use std::fs;
use std::time::{Duration, Instant};

use epochwright_infra::Cluster;
use epochwright_local::{Role, http_client};
use reqwest::blocking::Response;
use serde_json::Value;

const TIMEOUT: Duration = Duration::from_secs(90);

pub(crate) struct Client {
    url: String,
    http: reqwest::blocking::Client,
}

#[derive(Debug, PartialEq)]
pub(crate) struct Reply {
    pub status: u16,
    pub body: Value,
}

impl Client {
    pub(crate) fn of(cluster: &Cluster, gateway: usize) -> Self {
        let http = http_client(Duration::from_secs(10));
        Self { url: cluster.manifest().gateways[gateway].clone(), http }
    }

    /// Calls `entity/key/function` until the reply is not `retry`.
    pub(crate) fn call(&self, id: &str, path: &str, arguments: &str) -> Reply {
        eventually(&format!("a final reply to {id}"), || {
            self.call_once(id, path, arguments).filter(|reply| reply.status != 503)
        })
    }

    pub(crate) fn call_once(&self, id: &str, path: &str, arguments: &str) -> Option<Reply> {
        let request = self.http.post(format!("{}/v1/call/{path}", self.url));
        Reply::read(request.header("Idempotency-Key", id).body(arguments.to_owned()).send().ok()?)
    }

    /// Reads `entity/key/function` until the reply is not `retry`.
    pub(crate) fn read(&self, path: &str, arguments: &str) -> Reply {
        eventually(&format!("a final reply to {path}"), || {
            let response = self
                .http
                .post(format!("{}/v1/read/{path}", self.url))
                .body(arguments.to_owned())
                .send();
            Reply::read(response.ok()?).filter(|reply| reply.status != 503)
        })
    }

    /// The result of a call that must commit.
    pub(crate) fn commit(&self, id: &str, path: &str, arguments: &str) -> Value {
        let reply = self.call(id, path, arguments);
        assert_eq!(reply.status, 200, "{reply:?}");
        reply.body["result"].clone()
    }

    /// Sends a batch until no line's reply is `retry`.
    pub(crate) fn batch(&self, lines: &str) -> Vec<Value> {
        eventually("final replies to a batch", || {
            let response = self
                .http
                .post(format!("{}/v1/batch", self.url))
                .body(lines.to_owned())
                .send()
                .ok()?;
            let (status, body) = (response.status(), response.text().ok()?);
            let replies: Vec<Value> = body.lines().map(|line| line.parse().unwrap()).collect();
            let settled = replies.iter().all(|reply| reply["outcome"] != "retry");
            (status == 200 && settled).then_some(replies)
        })
    }

    /// GETs until the status is not 503. A body that is not JSON becomes a string.
    pub(crate) fn get(&self, path: &str) -> Reply {
        eventually(&format!("an answer from {path}"), || {
            let response = self.http.get(format!("{}{path}", self.url)).send().ok()?;
            Reply::read(response).filter(|reply| reply.status != 503)
        })
    }

    /// How many partitions each worker owns.
    pub(crate) fn shares(&self) -> Vec<u64> {
        self.members().iter().map(share).collect()
    }

    fn members(&self) -> Vec<Value> {
        self.get("/v1/status").body["workers"].as_array().unwrap().clone()
    }

    /// The shares of a cluster that must have this many workers by now. A busy machine can get a live
    /// worker evicted or left out at any time, so if such a worker is missing, this waits until it is back.
    pub(crate) fn shares_of(&self, workers: usize, cluster: &Cluster) -> Vec<u64> {
        let mut is_excused = false;
        eventually("an evicted worker to rejoin", || {
            let members = self.members();
            let is_missing = |name: &String| members.iter().all(|it| it["name"] != *name);
            let count = members.len();
            is_excused |= count < workers && removed_alive(cluster).iter().any(is_missing);
            assert!(
                count == workers || (count < workers && is_excused),
                "{members:?} for {workers}"
            );
            (count == workers).then(|| members.iter().map(share).collect())
        })
    }
}

fn share(member: &Value) -> u64 {
    member["partitions"].as_u64().unwrap()
}

/// Asserts that `status` names this worker. As in [`Client::shares_of`], it may have to rejoin first.
pub(crate) fn assert_in_status(worker: &str, cluster: &Cluster, status: impl Fn() -> String) {
    eventually("an evicted worker to rejoin", || {
        let status = status();
        let is_named = status.contains(worker);
        let is_excused = || removed_alive(cluster).iter().any(|it| it == worker);
        assert!(is_named || (status.contains("worker-") && is_excused()), "{status}");
        is_named.then_some(())
    });
}

fn coordinators_logs(cluster: &Cluster) -> String {
    let coordinators = cluster.manifest().with_role(Role::Coordinator);
    coordinators.map(|it| fs::read_to_string(&it.log_file).unwrap()).collect()
}

/// The names of the running workers that a coordinator has evicted, or has left out of the steps.
fn removed_alive(cluster: &Cluster) -> Vec<String> {
    let logs = coordinators_logs(cluster);
    let handovers = logs.lines().filter_map(|line| line.split_once(": steps waited for "));
    let words = handovers.flat_map(|(_, rest)| rest.split(' '));
    words.map(String::from).chain(evicted_alive(cluster)).collect()
}

/// The names of the workers that a coordinator has evicted although they were running.
pub(crate) fn evicted_alive(cluster: &Cluster) -> Vec<String> {
    let logs = coordinators_logs(cluster);
    let evictions = logs.lines().filter_map(|line| line.split_once(": evicting "));
    let faults = evictions.flat_map(|(_, all)| all.split(')').filter_map(|it| it.split_once(" (")));
    faults.filter(|(_, fault)| *fault != "Dead").map(|(name, _)| name.trim().into()).collect()
}

impl Reply {
    fn read(response: Response) -> Option<Self> {
        let (status, text) = (response.status().as_u16(), response.text().ok()?);
        let body = text.parse().unwrap_or(Value::String(text));
        Some(Self { status, body })
    }

    pub(crate) fn error(&self) -> (u16, &str) {
        (self.status, self.body["error"]["code"].as_str().unwrap_or_default())
    }

    pub(crate) fn position(&self) -> Vec<i64> {
        serde_json::from_value(self.body["position"].clone()).unwrap()
    }
}

pub(crate) fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(outcome) = attempt() {
            return outcome;
        }
        assert!(start.elapsed() < TIMEOUT, "waited {TIMEOUT:?} for {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}
