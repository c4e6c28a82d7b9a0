//! A plain HTTP client that follows the rules for sending a call again.

use std::time::{Duration, Instant};

use epochwright_local::Cluster;
use serde_json::Value;

const PATIENCE: Duration = Duration::from_secs(90);

pub(crate) struct Client {
    url: String,
    http: ureq::Agent,
}

#[derive(Debug, PartialEq)]
pub(crate) struct Reply {
    pub status: u16,
    pub body: Value,
}

impl Client {
    pub(crate) fn of(cluster: &Cluster, gateway: usize) -> Self {
        let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
        let http = config.timeout_global(Some(Duration::from_secs(10))).build().into();
        Self { url: cluster.manifest().gateways[gateway].clone(), http }
    }

    /// Calls `entity/key/function` until the reply is not `retry`.
    pub(crate) fn call(&self, id: &str, path: &str, arguments: &str) -> Reply {
        let url = format!("{}/v1/call/{path}", self.url);
        eventually(&format!("a final reply to {id}"), || {
            let request = self.http.post(&url).header("Idempotency-Key", id);
            Reply::read(request.send(arguments).ok()?).filter(|reply| reply.status != 503)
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
            let mut response = self.http.post(format!("{}/v1/batch", self.url)).send(lines).ok()?;
            let body = response.body_mut().read_to_string().ok()?;
            let replies: Vec<Value> = body.lines().map(|line| line.parse().unwrap()).collect();
            let settled = replies.iter().all(|reply| reply["outcome"] != "retry");
            (response.status() == 200 && settled).then_some(replies)
        })
    }

    /// GETs until the status is not 503. A body that is not JSON becomes a string.
    pub(crate) fn get(&self, path: &str) -> Reply {
        eventually(&format!("an answer from {path}"), || {
            let response = self.http.get(format!("{}{path}", self.url)).call().ok()?;
            Reply::read(response).filter(|reply| reply.status != 503)
        })
    }

    /// How many partitions each worker owns.
    pub(crate) fn shares(&self) -> Vec<u64> {
        let status = self.get("/v1/status").body;
        let workers = status["workers"].as_array().unwrap();
        workers.iter().map(|worker| worker["partitions"].as_u64().unwrap()).collect()
    }
}

impl Reply {
    fn read(mut response: ureq::http::Response<ureq::Body>) -> Option<Self> {
        let text = response.body_mut().read_to_string().ok()?;
        let body = text.parse().unwrap_or(Value::String(text));
        Some(Self { status: response.status().as_u16(), body })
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
        assert!(start.elapsed() < PATIENCE, "waited {PATIENCE:?} for {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}
