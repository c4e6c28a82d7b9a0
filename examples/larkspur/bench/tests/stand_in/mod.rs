//! A fake cluster: the public API on a real socket, which runs one call at a time behind a lock.

mod larkspur;

use std::collections::{BTreeSet, HashMap};
use std::net::SocketAddr;
use std::sync::Arc;

use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::{HeaderMap, StatusCode};
use axum::routing::{get, post};
use larkspur::{Larkspur, text};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

/// A mistake that the fake cluster makes once.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Bug {
    SellsTwice,
    LosesCredit,
    LosesTicket,
    CorruptsProfile,
    ClosesWithMoney,
    KeepsAbortedWrites,
    WrongAbortCode,
    ExtraField,
    RepeatsPosition,
    /// Answers a read of an untouched entity correctly, but places it before all other requests.
    ReadsThePast,
    RunsDuplicateAgain,
    RewordsDuplicate,
    AcceptsReusedId,
    CallsDuplicateReused,
    ForgetsOldRequest,
    RejectsValidCall,
    DropsLine,
    /// Answers a read of a sold seat as a worker would that was evicted just before the set-up's last call.
    /// However the load's threads are scheduled, that call was answered before the read was sent.
    StaleRead,
    /// The same, with a fresh position.
    MisplacedRead,
}

#[derive(Default)]
pub(crate) struct Cluster {
    larkspur: Larkspur,
    /// By ID, the call and its reply.
    replies: HashMap<String, (Value, Value)>,
    position: i64,
    /// Answer `retry` to every nth call, half of the time after running it.
    pub refuse_every: Option<u64>,
    /// Answer this many batches of purchases with one 503 of this code.
    pub refuse_batches: Option<(&'static str, usize)>,
    /// The IDs in those batches.
    pub refused_whole: BTreeSet<String>,
    /// The IDs in batches that were marked as retries.
    pub retried: BTreeSet<String>,
    attempts: u64,
    /// Every function that committed and every code that was given.
    pub seen: BTreeSet<String>,
}

type Shared = Arc<Mutex<Cluster>>;

pub(crate) struct StandIn {
    pub cluster: Shared,
    address: SocketAddr,
    runtime: Option<Runtime>,
}

impl StandIn {
    pub(crate) fn start(bug: Option<Bug>) -> Self {
        let cluster = Shared::default();
        cluster.lock().larkspur.bug = bug;
        let mut stand_in = Self { cluster, address: ([127, 0, 0, 1], 0).into(), runtime: None };
        stand_in.restart();
        stand_in
    }

    pub(crate) fn plant(&self, bug: Option<Bug>) {
        self.cluster.lock().larkspur.bug = bug;
    }

    pub(crate) fn url(&self) -> String {
        format!("http://{}", self.address)
    }

    pub(crate) fn has_struck(&self) -> bool {
        self.cluster.lock().larkspur.bug.is_none()
    }

    /// Breaks every connection and stops listening. The state is kept.
    pub(crate) fn kill(&mut self) {
        self.runtime = None;
    }

    pub(crate) fn restart(&mut self) {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = self.runtime.insert(builder.worker_threads(2).enable_all().build().unwrap());
        let listener = runtime.block_on(tokio::net::TcpListener::bind(self.address)).unwrap();
        self.address = listener.local_addr().unwrap();
        let routes = axum::Router::new()
            .route("/v1/batch", post(batch))
            .route("/v1/call/{entity}/{key}/{function}", post(single))
            .route("/v1/requests/{id}", get(lookup))
            .layer(DefaultBodyLimit::disable())
            .with_state(self.cluster.clone());
        runtime.spawn(axum::serve(listener, routes).into_future());
    }
}

async fn batch(
    State(cluster): State<Shared>,
    headers: HeaderMap,
    lines: String,
) -> (StatusCode, String) {
    let mut cluster = cluster.lock();
    let id = |line| text(&serde_json::from_str::<Value>(line).unwrap()["id"]).to_owned();
    if headers.contains_key("epochwright-retry") {
        cluster.retried.extend(lines.lines().map(id));
    }
    if let Some((code, left @ 1..)) = cluster.refuse_batches
        && lines.contains("purchase")
    {
        cluster.refuse_batches = Some((code, left - 1));
        cluster.refused_whole.extend(lines.lines().map(id));
        return with_status(&refusal(&Value::Null, "retry", code));
    }
    let replies = lines.lines().map(|line| cluster.attempt(serde_json::from_str(line).unwrap()));
    let mut replies: Vec<_> = replies.map(|reply| format!("{reply}\n")).collect();
    if cluster.position > 1_000 && cluster.larkspur.strikes(Bug::DropsLine) {
        replies.pop();
    }
    (StatusCode::OK, replies.into_iter().rev().collect())
}

async fn single(
    State(cluster): State<Shared>,
    Path((entity, key, function)): Path<(String, String, String)>,
    headers: HeaderMap,
    args: String,
) -> (StatusCode, String) {
    let id = headers["idempotency-key"].to_str().unwrap();
    let args: Value = serde_json::from_str(&args).unwrap();
    let call = json!({"id": id, "entity": entity, "key": key, "function": function, "args": args});
    with_status(&cluster.lock().attempt(call))
}

async fn lookup(State(cluster): State<Shared>, Path(id): Path<String>) -> (StatusCode, String) {
    let cluster = &mut *cluster.lock();
    let found = cluster.replies.get(&id).filter(|(_, reply)| {
        let age = cluster.position - reply["position"][0].as_i64().unwrap();
        age < 200 || !cluster.larkspur.strikes(Bug::ForgetsOldRequest)
    });
    found.map_or((StatusCode::NOT_FOUND, String::new()), |(_, reply)| with_status(reply))
}

fn with_status(reply: &Value) -> (StatusCode, String) {
    let status = match text(&reply["outcome"]) {
        "committed" => StatusCode::OK,
        "aborted" => StatusCode::CONFLICT,
        "retry" => StatusCode::SERVICE_UNAVAILABLE,
        _ => StatusCode::UNPROCESSABLE_ENTITY,
    };
    (status, reply.to_string())
}

fn refusal(call: &Value, outcome: &str, code: &str) -> Value {
    json!({"id": call["id"], "outcome": outcome, "error": {"code": code, "message": "no"}})
}

impl Cluster {
    fn attempt(&mut self, call: Value) -> Value {
        self.attempts += 1;
        let Some(every) = self.refuse_every.filter(|&every| self.attempts.is_multiple_of(every))
        else {
            return self.answer(call);
        };
        let retry = refusal(&call, "retry", "overloaded");
        if self.attempts.is_multiple_of(2 * every) {
            self.answer(call);
        }
        retry
    }

    fn read(&mut self, call: &Value) -> Value {
        let [entity, key, function] = ["entity", "key", "function"].map(|name| text(&call[name]));
        let result = self.larkspur.transact(entity, key, function, &call["args"]).unwrap();
        let mut reply =
            json!({"outcome": "committed", "result": result, "position": [self.position, -7]});
        if entity == "seat" && !reply["result"]["owner"].is_null() {
            if self.larkspur.strikes(Bug::StaleRead) {
                reply = self.evicted().read(call);
            } else if self.larkspur.strikes(Bug::MisplacedRead) {
                reply["result"] = self.evicted().read(call)["result"].take();
            }
        }
        reply["id"] = call["id"].clone();
        reply
    }

    /// The cluster as it was just before the last call that precedes all purchases.
    fn evicted(&self) -> Self {
        let mut history = Vec::from_iter(self.replies.values());
        history.sort_by_key(|(_, reply)| reply["position"][0].as_i64());
        let set_up = history.iter().position(|(call, _)| call["function"] == "purchase").unwrap();
        let mut evicted = Self::default();
        history[..set_up - 1].iter().for_each(|(call, _)| _ = evicted.run(call.clone()));
        evicted
    }

    fn answer(&mut self, call: Value) -> Value {
        if call["read"] == true {
            return self.read(&call);
        }
        let Some((first, mut reply)) = self.replies.get(text(&call["id"])).cloned() else {
            return self.run(call);
        };
        let larkspur = &mut self.larkspur;
        if first != call && !larkspur.strikes(Bug::AcceptsReusedId)
            || larkspur.strikes(Bug::CallsDuplicateReused)
        {
            self.seen.insert("id_reused".into());
            return refusal(&call, "rejected", "id_reused");
        }
        if larkspur.strikes(Bug::RunsDuplicateAgain) {
            return self.run(call);
        }
        if reply["outcome"] == "aborted" && larkspur.strikes(Bug::RewordsDuplicate) {
            reply["error"]["message"] = "not at all".into();
        }
        reply
    }

    fn run(&mut self, call: Value) -> Value {
        let larkspur = &mut self.larkspur;
        let [entity, key, function] = ["entity", "key", "function"].map(|name| text(&call[name]));
        if function == "purchase" && larkspur.strikes(Bug::RejectsValidCall) {
            return refusal(&call, "rejected", "bad_request");
        }
        let mut reply = match larkspur.transact(entity, key, function, &call["args"]) {
            Ok(mut result) => {
                self.seen.insert(format!("{entity}.{function}"));
                if result.is_object() && larkspur.strikes(Bug::ExtraField) {
                    result["extra"] = 1.into();
                }
                json!({"id": call["id"], "outcome": "committed", "result": result})
            }
            Err("sold") if larkspur.strikes(Bug::WrongAbortCode) => {
                refusal(&call, "aborted", "exists")
            }
            Err(code) => {
                self.seen.insert(code.into());
                refusal(&call, "aborted", code)
            }
        };
        if self.position == 0 || !larkspur.strikes(Bug::RepeatsPosition) {
            self.position += 1;
        }
        let finds_nothing = entity == "ticket" && reply["result"].is_null();
        let in_the_past = finds_nothing && larkspur.strikes(Bug::ReadsThePast);
        reply["position"] = json!([if in_the_past { 0 } else { self.position }, -7]);
        self.replies.insert(text(&call["id"]).into(), (call, reply.clone()));
        reply
    }
}
