//! A log in memory and a worker that echoes each call, both of which can be told to misbehave.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use epochwright_cluster::{Checkpoint, ControlRecord, Cut, Greeting, Member, View};
use epochwright_engine::{
    Answer, Application, Batch, Function, FunctionId, Invocation, Json, Placement, Position, Reply,
    Request, Scope, Stop,
};
use epochwright_gateway::{Token, serve};
use epochwright_log::{Log, LogError, MAX_RECORD_BYTES, Offset, Record, Stream};
use futures::future::{self, BoxFuture};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, SinkExt, StreamExt};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, watch};
use tokio_util::codec::{Framed, LengthDelimitedCodec};

pub(crate) const SHARDS: u16 = 4;

/// `echo.say` takes anything but `{"wrong": …}`, `echo.refuse` aborts, `echo.hidden` is internal.
pub(crate) struct Echo(Vec<Function>);

impl Echo {
    pub(crate) fn new() -> Arc<Self> {
        let function = |name: &str| Function {
            entity: "echo".into(),
            name: name.into(),
            internal: name == "hidden",
        };
        Arc::new(Self(["hidden", "say", "refuse"].map(function).into()))
    }
}

impl Application for Echo {
    fn version(&self) -> &str {
        "test"
    }

    fn functions(&self) -> &[Function] {
        &self.0
    }

    fn check_arguments(&self, _: FunctionId, arguments: &[u8]) -> Result<(), String> {
        if arguments.starts_with(br#"{"wrong""#) { Err("drop `wrong`".into()) } else { Ok(()) }
    }

    fn invoke(&self, _: Invocation<'_>, _: &mut dyn Scope) -> Result<Json, Stop> {
        unreachable!("a gateway runs no functions")
    }
}

#[derive(Default)]
pub(crate) struct State {
    /// Appends to these shards never end.
    pub(crate) frozen: HashSet<u16>,
    pub(crate) failing: HashSet<u16>,
    /// These shards take appends, and the worker reads nothing from them.
    pub(crate) unread: HashSet<u16>,
    /// So many of the next epochs run, and their replies are lost.
    pub(crate) mute_epochs: usize,
    /// The attempts that reached the log.
    pub(crate) appended: usize,
    pub(crate) records: usize,
    shards: [Vec<Batch>; SHARDS as usize],
    control: Vec<Bytes>,
    control_start: Offset,
    view: Option<View>,
    cut: Option<Cut>,
    /// By ID: the call as it is echoed, and its rank.
    done: HashMap<String, (Value, i64)>,
    gateway: Option<mpsc::UnboundedSender<Vec<u8>>>,
}

impl State {
    /// Runs an epoch on whatever is new in the shards.
    fn run(&mut self) {
        let Some(view) = self.view.clone() else { return };
        let mut ends = self.cut.as_ref().map_or(vec![0; SHARDS.into()], |cut| cut.ends.clone());
        let mut batches = Vec::new();
        for (shard, end) in (0..).zip(&mut ends).filter(|(shard, _)| !self.unread.contains(shard)) {
            let records = &self.shards[usize::from(shard)];
            batches.extend_from_slice(&records[*end as usize..]);
            *end = records.len() as Offset;
        }
        if batches.is_empty() {
            return;
        }
        let mut replies = Vec::new();
        for request in batches.iter().flat_map(Batch::requests) {
            self.answer(&request, &mut replies);
        }
        let epoch = self.cut.as_ref().map_or(0, |cut| cut.epoch);
        let cut = Cut {
            view: view.number,
            epoch: epoch + 1,
            previous: self.cut.as_ref().map_or(0, Cut::hash),
            ends,
            stamp: Default::default(),
            plan: Default::default(),
            digest: 0,
            application: 0,
            most_epochs: 2,
            checkpoint: Some(Checkpoint { epoch, view }),
        };
        self.control.push(ControlRecord::Cut(cut.clone()).encode().into());
        self.cut = Some(cut);
        if self.mute_epochs > 0 {
            self.mute_epochs -= 1;
        } else if let Some(gateway) = &self.gateway {
            // Twice, as after a replay.
            let _ = gateway.send(replies.repeat(2));
        }
    }

    /// The keys `never` and `shed` get no answer and `Shed`, and `large` gets a result of 1 MiB.
    fn answer(&mut self, request: &Request<'_>, replies: &mut Vec<u8>) {
        let mut reply =
            |answer: Answer<'_>| Reply { ticket: request.ticket, answer }.write(replies);
        let call = request.call.map(|call| {
            let arguments = str::from_utf8(call.arguments).unwrap();
            json!({"function": call.function, "key": call.key, "arguments": arguments})
        });
        match request.call.map(|call| call.key) {
            Some("never") => return,
            Some("shed") => return reply(Answer::Shed),
            None if request.id == "running" => return reply(Answer::Unfinished),
            _ => {}
        }
        if let Some(call) = &call {
            let rank = self.done.len() as i64 - 1;
            self.done.entry(request.id.into()).or_insert((call.clone(), rank));
        }
        let Some((first, rank)) = self.done.get(request.id) else { return reply(Answer::NotFound) };
        let position = Position { epoch: 1, rank: *rank };
        if call.is_some_and(|call| call != *first) {
            reply(Answer::IdReused);
        } else if first["function"] == "refuse" {
            reply(Answer::Aborted { position, code: "no", message: "a \"firm\"\nno" });
        } else if first["key"] == "large" {
            reply(Answer::Committed { position, result: &[b'1'; 1 << 20] });
        } else {
            reply(Answer::Committed { position, result: format!("{first:#}").as_bytes() });
        }
    }

    /// Breaks the worker's connection to the gateway.
    pub(crate) fn hang_up(&mut self) {
        self.gateway = None;
    }

    /// Forgets all of the control log but its last record.
    pub(crate) fn trim_control(&mut self) {
        self.control_start = self.control.len() as Offset - 1;
    }
}

#[derive(Clone, Default)]
pub(crate) struct Cluster(watch::Sender<State>);

impl Cluster {
    /// A cluster with a worker, and a gateway that has dialled it.
    pub(crate) async fn start() -> (Self, SocketAddr) {
        let cluster = Self::default();
        let gateway = cluster.start_gateway(None).await;
        cluster.replace_worker().await;
        (cluster, gateway)
    }

    pub(crate) async fn start_gateway(&self, token: Option<Token>) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let log: Arc<dyn Log> = Arc::new(self.clone());
        tokio::spawn(serve(listener, Echo::new(), future::ready(log), token));
        address
    }

    /// Starts a view with a new worker, and waits until a gateway has dialled that.
    pub(crate) async fn replace_worker(&self) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let member = |name: &str, address| Member { name: name.into(), incarnation: 0, address };
        let members = vec![member("worker", address), member("idle", "127.0.0.1:1".into())];
        self.change(|state| {
            let number = state.view.as_ref().map_or(1, |view| view.number + 1);
            let placement = Placement { workers: 2, owners: vec![0; 16] };
            let view = View { number, members, placement };
            state.control.push(ControlRecord::View(view.clone()).encode().into());
            state.view = Some(view);
            state.hang_up();
        });
        tokio::spawn(self.clone().serve_gateways(listener));
        self.until(|state| state.gateway.is_some()).await;
    }

    async fn serve_gateways(self, listener: TcpListener) {
        while let Ok((socket, _)) = listener.accept().await {
            let codec = LengthDelimitedCodec::builder().max_frame_length(1 << 30).new_codec();
            let mut link = Framed::new(socket, codec);
            let greeting = Greeting::decode(&link.next().await.unwrap().unwrap());
            assert!(matches!(greeting, Ok(Greeting::Gateway(_))));
            let (sender, mut frames) = mpsc::unbounded_channel();
            self.change(|state| state.gateway = Some(sender));
            let second = std::time::Duration::from_secs(1);
            while let Some(frame) =
                tokio::time::timeout(second, frames.recv()).await.unwrap_or(Some(Vec::new()))
                && link.send(Bytes::from(frame)).await.is_ok()
            {}
        }
    }

    /// Changes the state, and runs an epoch if there is work.
    pub(crate) fn change(&self, change: impl FnOnce(&mut State)) {
        self.0.send_modify(|state| {
            change(state);
            state.run();
        });
    }

    pub(crate) fn state(&self) -> watch::Ref<'_, State> {
        self.0.borrow()
    }

    pub(crate) async fn until(&self, condition: impl FnMut(&State) -> bool) {
        self.0.subscribe().wait_for(condition).await.unwrap();
    }
}

#[async_trait]
impl Log for Cluster {
    fn shards(&self) -> u16 {
        SHARDS
    }

    fn append(&self, to: Stream, record: Bytes) -> BoxFuture<'static, Result<Offset, LogError>> {
        let Stream::Shard(shard) = to else { panic!("a gateway only reads the control log") };
        assert!(record.len() <= MAX_RECORD_BYTES);
        if self.state().frozen.contains(&shard) {
            return future::pending().boxed();
        } else if self.state().failing.contains(&shard) {
            return future::err(LogError::Unavailable("scripted".into())).boxed();
        }
        let batch = Batch::verify(record).unwrap();
        let offset = self.state().shards[usize::from(shard)].len() as Offset;
        self.change(|state| {
            state.appended += batch.requests().count();
            state.records += 1;
            state.shards[usize::from(shard)].push(batch);
        });
        future::ok(offset).boxed()
    }

    fn read(&self, _: Stream, from: Offset) -> BoxStream<'static, Result<Record, LogError>> {
        let next = async |(cluster, offset): (Self, Offset)| {
            cluster.until(|state| state.control.len() as Offset > offset).await;
            let first = cluster.state().control_start;
            if offset < first {
                return Err(LogError::Trimmed { wanted: offset, first });
            }
            let bytes = cluster.state().control[offset as usize].clone();
            Ok(Some((Record { offset, bytes }, (cluster, offset + 1))))
        };
        stream::try_unfold((self.clone(), from), next).boxed()
    }

    async fn bounds(&self, _: Stream) -> Result<Range<Offset>, LogError> {
        let state = self.state();
        Ok(state.control_start..state.control.len() as Offset)
    }

    async fn trim(&self, _: Stream, _: Offset) -> Result<(), LogError> {
        unreachable!("a gateway trims nothing")
    }
}
