//! `GET /v1/watch/{entity}/{key}/{function}`, and `POST /v1/watch` for many watches in one response.

use futures::{FutureExt, StreamExt};
use hyper::body::{Frame, Incoming};
use hyper::http::request::Parts;
use tokio::time::timeout;

use super::batch::split_lines;
use super::endless::Endless;
use super::response::{JSON, Response, streamed, whole};
use super::{Frontend, body, routes};
use crate::backpressure::Charge;
use crate::caller::Caller;
use crate::limits;
use crate::line::{Line, salvage_id};
use crate::outcome::Refusal;
use crate::public::WatchPermit;
use crate::traces::Parent;
use crate::tuning::TUNING;
use crate::validate::{Unchecked, Validator};
use crate::watches::{Lease, WatchStream, Watches};

const EVENT_STREAM: &str = "text/event-stream";

/// A request's watches, while they are checked.
struct Request<'a> {
    frontend: &'a Frontend,
    validator: Validator<'a>,
    watches: Watches,
    permit: Option<WatchPermit>,
    memory: Charge,
}

impl Frontend {
    /// The response waits for the first reply, so that a refusal has its own status.
    pub(super) async fn watch(
        &self,
        caller: &Caller,
        id: &str,
        head: &Parts,
        path: &str,
    ) -> Result<Response, Refusal> {
        let caller = &self.check_again(head, caller)?;
        let (names, arguments) = (routes::names(path)?, routes::arguments_in_query(head)?);
        let mut request = Request::new(self, caller, [path.len() + arguments.len()])?;
        request.add(id, names.each_ref().map(|name| &**name), &arguments).await?;
        let mut stream = request.open();
        let first = timeout(TUNING.replies.deadline, stream.first_rejection(id)).await;
        Ok(match first.map_err(|_| Refusal::UNAVAILABLE)? {
            Some((status, line)) => whole(status, JSON, line),
            None => respond(stream),
        })
    }

    pub(super) async fn watch_many(
        &self,
        caller: &Caller,
        head: &Parts,
        body: &mut Incoming,
    ) -> Result<Response, Refusal> {
        let what = "a list of watches";
        let body =
            body::receive(head, caller.token, body, what, limits::BATCH_BYTES, &self.backpressure)
                .await?;
        let caller = &self.check_again(head, caller)?;
        let lines = Vec::from_iter(split_lines(&body.bytes).take(limits::BATCH_LINES + 1));
        if lines.len() > limits::BATCH_LINES {
            return Err(Refusal::too_large(what, limits::BATCH_LINES, "lines"));
        }
        let mut request = Request::new(self, caller, lines.iter().map(|line| line.len()))?;
        for some in lines.chunks(TUNING.watches.streams_at_once) {
            for line in some {
                request.add_line(line).await?;
            }
            tokio::task::yield_now().await;
            request.validator.resume();
        }
        Ok(respond(request.open()))
    }
}

fn respond(stream: WatchStream) -> Response {
    let mut response = streamed(EVENT_STREAM, stream.map(|part| Ok(Frame::data(part))).boxed());
    response.extensions_mut().insert(Endless);
    response
}

impl<'a> Request<'a> {
    /// Takes the size of each watch. A large one counts as several, and one that will be refused counts too.
    fn new(
        frontend: &'a Frontend,
        caller: &'a Caller,
        sizes: impl IntoIterator<Item = usize>,
    ) -> Result<Self, Refusal> {
        let Frontend { catalog, backpressure, .. } = frontend;
        let counts = sizes.into_iter().map(|bytes| 1 + bytes / TUNING.watches.bytes_per_watcher);
        Ok(Self {
            frontend,
            validator: Validator::new(catalog, &backpressure.throttle, caller),
            watches: Watches::default(),
            permit: caller.admit_watches(counts.sum())?,
            memory: backpressure.watch_bytes.of(caller.token).charge(0),
        })
    }

    /// A bad line gets its refusal in the stream, and harms no other. It fails only for want of memory.
    async fn add_line(&mut self, text: &[u8]) -> Result<(), Refusal> {
        let refused = match Line::parse(text) {
            Ok(Line { id: Some(id), entity, key, function, args, .. }) => {
                let names = [&*entity.0, &*key.0, &*function.0];
                self.add(&id.0, names, args.unwrap_or("{}")).await.err()
            }
            Ok(_) => Some(Refusal::bad_request("a watch needs an `id`, which labels its replies")),
            Err(refusal) => Some(refusal),
        };
        self.watches.refused.extend(refused.map(|refusal| (salvage_id(text), refusal)));
        self.charge()
    }

    async fn add(&mut self, id: &str, names: [&str; 3], arguments: &str) -> Result<(), Refusal> {
        let ([entity, key, function], parent) = (names, &Parent::default());
        let call = &Unchecked {
            id,
            id_is_new: false,
            is_read: true,
            entity,
            key,
            function,
            arguments,
            parent,
        };
        self.charge()?;
        let mut added = self.validator.call(call, &mut self.watches.calls);
        if self.validator.has_unfinished_check() {
            self.validator.finish_check().await;
            added = self.validator.call(call, &mut self.watches.calls);
        }
        added
    }

    fn charge(&mut self) -> Result<(), Refusal> {
        let Watches { calls, refused } = &self.watches;
        let each = TUNING.watches.bytes_per_watcher;
        self.memory.set(calls.text_bytes() + (calls.len() + 2 * refused.len()) * each);
        self.memory
            .budget()
            .may_take(0, TUNING.watches.bytes)
            .then_some(())
            .ok_or(Refusal::OVERLOADED)
    }

    fn open(mut self) -> WatchStream {
        // It was checked before the last watch was added.
        let _ = self.charge();
        let Self { frontend, validator: Validator { caller, .. }, watches, permit, memory } = self;
        let lease = Lease {
            end: caller.ended().map(move |()| drop((permit, memory))).boxed(),
            is_public: caller.is_public(),
            is_valid: Box::new(frontend.access.keeps_functions(caller)),
        };
        WatchStream::open(&frontend.watches, watches, lease)
    }
}
