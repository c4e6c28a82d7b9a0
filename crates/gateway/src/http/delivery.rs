//! Follows each response until its client has taken it.
//!
//! hyper has no deadline for writing, and keeps a response for as long as its client likes. Over HTTP/2
//! one response can stall while its connection is busy with others. So each response's bytes report
//! when they are written, and the connection checks on them at fixed intervals. Nothing can take back
//! bytes that hyper already holds, so an overdue response closes its whole connection.
//!
//! A client has plenty of time, unless its token leaves the port short of room. Then those who keep it waiting make
//! way for the others. Time is counted in checks, so a pause of this process is blamed on no client.
//!
//! A client's system makes room in large steps, and between two of them a very slow reader looks just
//! like one that has stopped. So a few connections at a time get an extension, which bounds what
//! stopped ones can hold.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::{Buf, Bytes};
use hyper::body::{Body, Frame, SizeHint};
use parking_lot::Mutex;
use slab::Slab;

use super::open_requests::OpenRequest;
use super::response::{self, Response};
use crate::backpressure::{Budget, Charge};
use crate::tuning::TUNING;

/// Linux queues megabytes for a socket, and takes more only once a third of them has left. A client that
/// reads steadily would then seem to have stopped for minutes.
pub(super) fn report_small_steps(socket: &std::net::TcpStream) {
    #[cfg(not(target_os = "linux"))]
    let _ = socket2::SockRef::from(socket);
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(socket).set_tcp_notsent_lowat(TUNING.http.part_bytes as u32);
}

/// The responses of one connection that have not been written in full.
#[derive(Clone)]
pub(super) struct Deliveries(Arc<Mutex<State>>);

struct State {
    responses: Slab<Progress>,
    /// Their number, as a part of the port's.
    charge: Charge,
    /// One of the port's `extensions`, while a response needs it.
    extension: Option<Charge>,
    /// Whether a request has begun or a stream has moved since this was last cleared.
    is_active: bool,
}

#[derive(Default)]
struct Progress {
    /// The bytes that hyper holds.
    unwritten: usize,
    /// The bytes written, and the time waited, since the client last finished a part.
    part: (usize, Duration),
    /// The time for which the client has kept this response waiting in all.
    waited: Duration,
    /// The bytes written in all.
    taken: usize,
}

impl State {
    /// Every thread shares the port's count, so the first few responses are left out of it.
    fn recount(&mut self) {
        self.charge.set(self.responses.len().saturating_sub(TUNING.http.uncounted_responses));
    }
}

impl Deliveries {
    pub(super) fn new(of_port: &Budget) -> Self {
        let (responses, charge) = (Slab::new(), of_port.charge(0));
        let state = State { responses, charge, extension: None, is_active: false };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Counts the responses against this share from now on.
    pub(super) fn assign_to(&self, share: &Budget) {
        let mut state = self.0.lock();
        state.charge = share.charge(state.charge.amount());
    }

    pub(super) fn begin_request(&self) {
        self.0.lock().is_active = true;
    }

    pub(super) fn are_done(&self) -> bool {
        self.0.lock().responses.is_empty()
    }

    pub(super) fn take_activity(&self) -> bool {
        std::mem::take(&mut self.0.lock().is_active)
    }

    pub(super) fn follow(
        &self,
        response: Response,
        request: OpenRequest,
    ) -> hyper::Response<Followed> {
        let mut state = self.0.lock();
        let key = state.responses.insert(Progress::default());
        state.recount();
        let delivery = Arc::new(Delivery { all: self.clone(), key, _request: request });
        response.map(|body| Followed { body, delivery })
    }

    /// Counts one more interval against each response that waits, and returns whether any is overdue.
    pub(super) fn check(&self, extensions: &Budget, is_short_of_room: impl Fn() -> bool) -> bool {
        let (mut state, mut is_late, mut is_overdue) = (self.0.lock(), false, false);
        for (_, response) in state.responses.iter_mut().filter(|(_, it)| it.unwritten > 0) {
            response.part.1 += TUNING.http.delivery_check_interval;
            response.waited += TUNING.http.delivery_check_interval;
            let most = match response.taken >= TUNING.http.part_bytes {
                true => TUNING.http.extended_part_timeout,
                false => TUNING.http.part_timeout,
            };
            is_late |= response.part.1 > TUNING.http.part_timeout;
            is_overdue |= response.part.1 > most
                || (response.waited > TUNING.http.timeout_when_short && is_short_of_room());
        }
        if !is_late {
            state.extension = None;
        } else if state.extension.is_none() {
            is_overdue |= extensions.used() >= TUNING.http.max_extensions;
            state.extension = Some(extensions.charge(1));
        }
        state.is_active |= is_late;
        is_overdue
    }
}

/// One response's entry, which lasts for as long as its body or any of its bytes.
struct Delivery {
    all: Deliveries,
    key: usize,
    _request: OpenRequest,
}

impl Drop for Delivery {
    fn drop(&mut self) {
        let mut state = self.all.0.lock();
        state.responses.remove(self.key);
        state.recount();
    }
}

pub(super) struct Followed {
    body: response::Body,
    delivery: Arc<Delivery>,
}

impl Body for Followed {
    type Data = FollowedBytes;
    type Error = io::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<io::Result<Frame<FollowedBytes>>>> {
        let Self { body, delivery } = self.get_mut();
        let is_stream = matches!(body, response::Body::Right(_));
        let follow = |bytes: Bytes| {
            let mut state = delivery.all.0.lock();
            state.is_active |= is_stream;
            state.responses[delivery.key].unwritten += bytes.len();
            FollowedBytes { bytes, delivery: delivery.clone() }
        };
        let frame = Pin::new(body).poll_frame(context);
        frame.map_ok(|frame| frame.map_data(follow)).map_err(io::Error::other)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

pub(super) struct FollowedBytes {
    bytes: Bytes,
    delivery: Arc<Delivery>,
}

impl Buf for FollowedBytes {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, count: usize) {
        self.bytes.advance(count);
        let State { responses, is_active, .. } = &mut *self.delivery.all.0.lock();
        let response = &mut responses[self.delivery.key];
        response.unwritten -= count;
        response.part.0 += count;
        let is_whole_part = response.part.0 >= TUNING.http.part_bytes;
        *is_active |= is_whole_part;
        response.taken += count;
        if is_whole_part || response.unwritten == 0 {
            response.part = Default::default();
        }
    }
}
