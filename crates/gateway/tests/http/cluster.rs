//! A log in memory and a worker that echoes each call, both of which can be told to misbehave.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use epochwright_cluster::overload::Flows;
use epochwright_cluster::{
    Checkpoint, ControlLog, ControlRecord, Cut, EpochAttempt, EventProgress, Handshake, Member,
    ReadBatch, TopicChange, TopicRecord, View, WorkerFrame,
};
use epochwright_engine::allow::{ANYONE, OWNER, SIGNED_IN, claim, role};
use epochwright_engine::{
    Action, Allow, AllowHash, Answer, Application, Batch, Call, Caller, Function, FunctionId,
    Invocation, Json, Placement, Position, Reply, Request, Scope, Secret, Sources, Stop, append,
};
use epochwright_gateway::{Access, serve};
use epochwright_link::{Link, Links};
use epochwright_log::{
    Log, LogError, MAX_RECORD_BYTES, Message, Offset, Record, Stream, TopicRecords, Topics, digest,
};
use futures::future::{self, BoxFuture};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, SinkExt, StreamExt};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, watch};
use tokio_util::codec::{Framed, LengthDelimitedCodec};

pub(crate) const SHARDS: u16 = 4;

/// `echo.say` takes anything but `{"wrong": …}`, `echo.refuse` aborts, `echo.hidden` is internal.
pub(crate) struct Echo(Vec<Function>, Vec<Vec<Allow>>);

impl Echo {
    pub(crate) fn new() -> Arc<Self> {
        Self::of(vec![("hidden", vec![]), ("say", vec![]), ("refuse", vec![])])
    }

    /// It has further functions like `say`, for end users.
    pub(crate) fn with_marks() -> Arc<Self> {
        Self::of(vec![
            ("hidden", vec![SIGNED_IN]),
            ("say", vec![]),
            ("refuse", vec![SIGNED_IN]),
            ("own", vec![OWNER, role("staff")]),
            ("open", vec![SIGNED_IN]),
            ("golden", vec![claim("tier", "gold")]),
            ("show", vec![ANYONE]),
        ])
    }

    fn of(marked: Vec<(&str, Vec<Allow>)>) -> Arc<Self> {
        let function = |name: &str| Function {
            entity: "echo".into(),
            name: name.into(),
            internal: name == "hidden",
        };
        let (functions, marks) =
            marked.into_iter().map(|(name, marks)| (function(name), marks)).unzip();
        Arc::new(Self(functions, marks))
    }
}

impl Application for Echo {
    fn version(&self) -> &str {
        "test"
    }

    fn functions(&self) -> &[Function] {
        &self.0
    }

    fn allowed(&self, function: FunctionId) -> &[Allow] {
        &self.1[usize::from(function.0)]
    }

    fn check_arguments(&self, _: FunctionId, arguments: &[u8]) -> Result<(), String> {
        assert!(!arguments.starts_with(br#"{"panic""#), "a mistake in an argument's type");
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
    /// This many of the next epochs run, but their replies are lost.
    pub(crate) mute_epochs: usize,
    /// The next epoch sends its replies, but its cut waits in `open_cut`.
    pub(crate) delays_cut: bool,
    pub(crate) open_cut: Option<Cut>,
    /// Readers of the control log get nothing.
    pub(crate) hides_control: bool,
    /// The number of attempts that reached the log, not counting ID checks.
    pub(crate) appended: usize,
    pub(crate) records: usize,
    /// The records of the one topic, of which those from `first_event` on are kept.
    pub(crate) events: Vec<Bytes>,
    pub(crate) first_event: Offset,
    /// How often it has been made again.
    pub(crate) incarnation: u64,
    /// Whether the next record of it that is read breaks its reader instead.
    pub(crate) fails_a_read: bool,
    /// The offset of a record of it that fails its checksum.
    pub(crate) damaged_event: Option<Offset>,
    /// That of the next view.
    pub(crate) secret: u128,
    /// The end that the log gives for it, if that is too early.
    pub(crate) stale_end: Option<Offset>,
    /// What each cut says about events.
    pub(crate) progress: EventProgress,
    closed: Option<AllowHash>,
    topic_changes: Vec<TopicChange>,
    shards: [Vec<Batch>; SHARDS as usize],
    control: Vec<Bytes>,
    control_start: Offset,
    decided: ControlLog,
    view: Option<View>,
    cut: Option<Cut>,
    /// By ID: the call as it is echoed, and its rank.
    done: HashMap<String, (Value, i64)>,
    gateway: Option<mpsc::UnboundedSender<Vec<u8>>>,
}

impl State {
    /// Those of the calls that have run.
    pub(crate) fn ids(&self) -> impl Iterator<Item = &str> {
        self.done.keys().map(|id| &**id)
    }

    /// Runs an epoch on whatever is new in the shards.
    fn run(&mut self) {
        let Some(view) = self.view.clone().filter(|_| self.open_cut.is_none()) else { return };
        let mut ends = self.cut.as_ref().map_or(vec![0; SHARDS.into()], |cut| cut.ends.clone());
        let mut batches = Vec::new();
        for (shard, end) in (0..).zip(&mut ends).filter(|(shard, _)| !self.unread.contains(shard)) {
            let records = &self.shards[usize::from(shard)];
            batches.extend_from_slice(&records[*end as usize..]);
            *end = records.len() as Offset;
        }
        if batches.is_empty() && self.topic_changes.is_empty() {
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
            application: epochwright_cluster::version_hash("test"),
            max_epochs: 2,
            busy_permille: 1500,
            events: self.progress.clone(),
            topic_changes: std::mem::take(&mut self.topic_changes),
            checkpoint: Some(Checkpoint { epoch, view }),
            metadata: self.decided.metadata(epoch + 1),
            ..Cut::default()
        };
        if self.mute_epochs > 0 {
            self.mute_epochs -= 1;
        } else if let Some(gateway) = &self.gateway {
            // Twice, as after a replay.
            let head = WorkerFrame::Replies(EpochAttempt::of_cut(&cut)).encode();
            let _ = gateway.send([head, replies.repeat(2)].concat());
        }
        self.open_cut = Some(cut);
        if !std::mem::take(&mut self.delays_cut) {
            self.accept_cut();
        }
    }

    pub(crate) fn accept_cut(&mut self) {
        let cut = self.open_cut.take().unwrap();
        self.append_control(&ControlRecord::Cut(cut.clone()));
        self.cut = Some(cut);
    }

    /// Forgets every call, and the epoch whose cut is open.
    pub(crate) fn roll_back(&mut self) {
        (self.open_cut, self.done) = Default::default();
    }

    /// The worker says that the last cut was accepted.
    pub(crate) fn confirm(&self) {
        let frame = WorkerFrame::Confirmed(EpochAttempt::of_cut(self.cut.as_ref().unwrap()));
        self.gateway.as_ref().unwrap().send(frame.encode()).unwrap();
    }

    /// Appends a view whose members run this version, in which the functions that had the marks `closed` have others.
    pub(crate) fn upgrade(&mut self, version: &str, closed: &[Allow]) {
        self.closed = Some(AllowHash::of(closed));
        let members = &mut self.view.as_mut().unwrap().members;
        members.iter_mut().for_each(|it| it.version = epochwright_cluster::version_hash(version));
        self.renew_view();
    }

    /// Appends a view with the same members.
    pub(crate) fn renew_view(&mut self) {
        let mut view = self.view.take().unwrap();
        view.number += 1;
        self.append_control(&ControlRecord::View(view.clone()));
        self.view = Some(view);
    }

    fn is_closed(&self, call: Call<'_>) -> bool {
        AllowHash::split(call.arguments).1.is_some_and(|checked| Some(checked) == self.closed)
    }

    /// The keys `never` and `shed` get no answer and `Shed`, and `large` gets a result of 1 MiB.
    /// `hot` is overloaded, and `raises` has an exception.
    fn answer(&mut self, request: &Request<'_>, replies: &mut Vec<u8>) {
        let mut reply =
            |answer: Answer<'_>| Reply { ticket: request.ticket, answer }.write(replies);
        let call = request.action.call().map(|call| {
            let arguments = str::from_utf8(AllowHash::split(call.arguments).0).unwrap();
            json!({"function": call.function, "key": call.key, "arguments": arguments})
        });
        match request.action.call().map(|call| call.key) {
            _ if request.action.call().is_some_and(|call| self.is_closed(call)) => {
                return reply(Answer::OtherVersion);
            }
            Some("never") => return,
            Some("shed") => return reply(Answer::Shed),
            Some(key @ "hot") => {
                return reply(Answer::Overloaded(Flows::of("echo", key, "say").entity));
            }
            None if request.id == "running" => return reply(Answer::Unfinished),
            _ => {}
        }
        if let (Some(call), Action::Run(_)) = (&call, request.action) {
            let rank = self.done.len() as i64 - 1;
            self.done.entry(request.id.into()).or_insert((call.clone(), rank));
        }
        let Some((first, rank)) = self.done.get(request.id) else { return reply(Answer::NotFound) };
        let position = Position { epoch: 1, rank: *rank };
        if call.is_some_and(|call| call != *first) {
            reply(Answer::IdReused);
        } else if first["function"] == "refuse" {
            reply(Answer::Aborted { position, code: "no", message: "a \"firm\"\nno" });
        } else if first["key"] == "raises" {
            reply(Answer::Aborted { position, code: "exception", message: "KeyError: secret" });
        } else if first["key"] == "large" {
            reply(Answer::Committed { position, result: &[b'1'; 1 << 20] });
        } else {
            reply(Answer::Committed { position, result: format!("{first:#}").as_bytes() });
        }
    }

    /// A read counts the calls that have run, of which there must be one. With the key `mine` it looks at its
    /// caller. `large` and `raises` are as for calls.
    fn read(&self, reads: &Batch) -> Vec<u8> {
        let attempt = EpochAttempt::of_cut(self.cut.as_ref().unwrap());
        let (mut frame, position) =
            (WorkerFrame::Replies(attempt).encode(), Position::after(attempt.epoch));
        for Request { ticket, action, .. } in reads.requests() {
            let (call, mut result) = (action.call().unwrap(), json!({"calls": self.done.len()}));
            let (caller, _) = Caller::split(call.arguments);
            match call.key {
                "mine" => result["caller"] = caller.subject().unwrap_or(caller.kind()).into(),
                "large" => result["filling"] = "a".repeat(1 << 20).into(),
                _ => {}
            }
            let (result, mut answer) = (result.to_string(), Vec::new());
            append(
                &mut answer,
                &match call.key {
                    _ if self.is_closed(call) => Answer::OtherVersion,
                    "raises" => {
                        Answer::Aborted { position, code: "exception", message: "KeyError: secret" }
                    }
                    _ => Answer::Committed { position, result: result.as_bytes() },
                },
            );
            let sources = Sources { caller: call.key == "mine", ..Sources::default() };
            Reply { ticket, answer: Answer::Sourced { sources, answer: &answer } }
                .write(&mut frame);
        }
        frame
    }

    /// Records that `tickets` starts at `first`, and deletes the records before it.
    pub(crate) fn drop_events(&mut self, first: Offset) {
        let mut record = TopicRecord::new(self.incarnation + 1, &[]);
        record.starts = vec![(first, self.events[..first as usize].last().map(|it| digest(it)))];
        self.topic_changes = vec![self.decided.topics().change("tickets", Some(record))];
        self.first_event = first;
    }

    /// As a purge does, once the topic has all events from before `epoch`.
    pub(crate) fn fence_events(&mut self, epoch: u64) {
        let mut record = self.decided.topics().get("tickets").unwrap().clone();
        record.fence(epoch, vec![self.events.len() as Offset], |_| false);
        self.topic_changes = vec![self.decided.topics().change("tickets", Some(record))];
    }

    /// Breaks the worker's connection to the gateway.
    pub(crate) fn hang_up(&mut self) {
        self.gateway = None;
    }

    fn append_control(&mut self, record: &ControlRecord) {
        assert!(self.decided.accept(self.control.len() as Offset, record));
        self.control.push(record.encode().into());
    }

    /// Trims the control log down to its last cut and the checkpoint cut that it names.
    pub(crate) fn trim_control(&mut self) {
        self.control_start = self.control.len() as Offset - 2;
    }
}

#[derive(Clone, Default)]
pub(crate) struct Cluster(watch::Sender<State>);

impl Cluster {
    /// A cluster with a worker, and a gateway that has dialled it.
    pub(crate) async fn start() -> (Self, SocketAddr) {
        let cluster = Self::default();
        let gateway = cluster.start_gateway(Access::default()).await;
        cluster.replace_worker().await;
        (cluster, gateway)
    }

    pub(crate) async fn start_gateway(&self, access: Access) -> SocketAddr {
        self.serve(Echo::new(), access).await
    }

    pub(crate) async fn serve(&self, application: Arc<Echo>, access: Access) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let log: Arc<dyn Log> = Arc::new(self.clone());
        tokio::spawn(serve(listener, application, future::ready(log), access, Links::default()));
        address
    }

    /// Starts a view with a new worker, and waits until a gateway has dialled that.
    pub(crate) async fn replace_worker(&self) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        self.announce(listener.local_addr().unwrap().to_string());
        tokio::spawn(self.clone().serve_gateways(listener));
        self.until(|state| state.gateway.is_some()).await;
    }

    /// Starts a view with a worker at this address.
    pub(crate) fn announce(&self, address: String) {
        let member = |name: &str, address| Member {
            name: name.into(),
            incarnation: 0,
            address,
            version: epochwright_cluster::version_hash("test"),
            ..Member::default()
        };
        let members = vec![member("worker", address), member("idle", "127.0.0.1:1".into())];
        self.change(|state| {
            let number = state.view.as_ref().map_or(1, |view| view.number + 1);
            let placement = Placement { workers: 2, owners: vec![0; 16] };
            let view = View {
                number,
                members,
                placement,
                secret: Secret::new(state.secret),
                standbys: Vec::new(),
                follows_outage: false,
                teams: Vec::new(),
                second_standbys: Vec::new(),
                first_owners: Vec::new(),
            };
            state.append_control(&ControlRecord::View(view.clone()));
            state.view = Some(view);
            state.hang_up();
        });
    }

    async fn serve_gateways(self, listener: TcpListener) {
        // A worker greets each connection at once, although this one serves them in turn.
        let ((greeted, mut links), cluster) = (mpsc::unbounded_channel(), self.clone());
        let greet = async move |socket| {
            let codec = LengthDelimitedCodec::builder().max_frame_length(1 << 30).new_codec();
            let mut link = Framed::new(Links::default().accept(socket).await.ok()?, codec);
            // A gateway gives up on a dial that takes too long, and dials again.
            match Handshake::decode(&link.next().await?.ok()?).unwrap() {
                Handshake::Reads(..) => _ = tokio::spawn(cluster.clone().serve_reads(link)),
                Handshake::Gateway(_) => greeted.send(link).ok()?,
                _ => {}
            }
            Some(())
        };
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                greet(socket).await;
            }
        });
        while let Some(mut link) = links.recv().await {
            let (sender, mut frames) = mpsc::unbounded_channel();
            self.change(|state| state.gateway = Some(sender));
            while let Some(frame) = tokio::time::timeout(Handshake::KEEPALIVE, frames.recv())
                .await
                .unwrap_or(Some(Vec::new()))
                && link.send(Bytes::from(frame)).await.is_ok()
            {}
        }
    }

    async fn serve_reads(self, mut link: Framed<Link, LengthDelimitedCodec>) -> Option<()> {
        loop {
            let frame = match tokio::time::timeout(Handshake::KEEPALIVE, link.next()).await {
                Ok(frame) => {
                    self.state().read(&ReadBatch::decode(frame?.ok()?.into()).unwrap().batch)
                }
                Err(_) => Vec::new(),
            };
            link.send(Bytes::from(frame)).await.ok()?;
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
            state.appended +=
                batch.requests().filter(|it| !matches!(it.action, Action::CheckId(_))).count();
            state.records += 1;
            state.shards[usize::from(shard)].push(batch);
        });
        future::ok(offset).boxed()
    }

    fn read(&self, _: Stream, from: Offset) -> BoxStream<'static, Result<Record, LogError>> {
        let next = async |(cluster, offset): (Self, Offset)| {
            cluster
                .until(|state| !state.hides_control && state.control.len() as Offset > offset)
                .await;
            let first = cluster.state().control_start;
            if offset < first {
                return Err(LogError::Trimmed { wanted: offset, first });
            }
            let bytes = cluster.state().control[offset as usize].clone();
            Ok(Some((Record { offset, bytes }, (cluster, offset + 1))))
        };
        stream::try_unfold((self.clone(), from), next).boxed()
    }

    async fn roll(&self, _: Stream) -> Result<std::time::Duration, LogError> {
        unreachable!("a gateway never purges")
    }

    async fn bounds(&self, _: Stream) -> Result<Range<Offset>, LogError> {
        let state = self.state();
        Ok(state.control_start..state.control.len() as Offset)
    }

    async fn trim(&self, _: Stream, _: Offset) -> Result<(), LogError> {
        unreachable!("a gateway trims nothing")
    }

    fn topics(&self) -> Arc<dyn Topics> {
        Arc::new(self.clone())
    }
}

/// Every topic is the same one, with one partition.
#[async_trait]
impl Topics for Cluster {
    fn identity(&self) -> u64 {
        0
    }

    async fn incarnation(&self, _: &str) -> Result<Option<u64>, LogError> {
        let State { events, incarnation, .. } = &*self.state();
        Ok((!events.is_empty()).then_some(incarnation + 1))
    }

    async fn publish(&self, _: &str, _: &[Message]) -> Result<Vec<Offset>, LogError> {
        unreachable!("a gateway publishes nothing")
    }

    async fn bounds(&self, _: &str) -> Result<Vec<Range<Offset>>, LogError> {
        let State { events, first_event, stale_end, .. } = &*self.state();
        let kept = *first_event..stale_end.unwrap_or(events.len() as Offset);
        Ok(Vec::from_iter((!events.is_empty()).then_some(kept)))
    }

    fn read(&self, _: &str, from: &[Offset]) -> BoxStream<'static, Result<TopicRecords, LogError>> {
        let next = async |(cluster, offset): (Self, Offset)| {
            cluster.until(|state| state.events.len() as Offset > offset).await;
            if cluster.state().fails_a_read {
                cluster.change(|state| state.fails_a_read = false);
                return Err(LogError::Unavailable("the log has restarted".into()));
            }
            if cluster.state().damaged_event == Some(offset) {
                return Err(LogError::Corrupt("scripted".into()));
            }
            let first = cluster.state().first_event;
            if offset < first {
                return Err(LogError::Trimmed { wanted: offset, first });
            }
            let bytes = cluster.state().events[offset as usize].clone();
            Ok(Some((vec![(0, Record { offset, bytes })], (cluster, offset + 1))))
        };
        stream::try_unfold((self.clone(), from[0]), next).boxed()
    }

    async fn retention(&self, _: &str) -> Result<Option<std::time::Duration>, LogError> {
        unreachable!("a gateway expires nothing")
    }

    async fn await_erasure(&self, _: &str) -> Result<(), LogError> {
        unreachable!("a gateway never purges")
    }

    async fn names(&self) -> Result<Vec<String>, LogError> {
        unreachable!("a gateway lists no topics")
    }

    async fn trim(&self, _: &str, _: &[Offset]) -> Result<(), LogError> {
        unreachable!("a gateway trims nothing")
    }
}
