//! Bounds the memory of requests, from their headers until their responses have been written.
//!
//! Over HTTP/2 a few bytes open a stream that takes kilobytes, and one more byte repeats a header. So
//! a request is charged for what it takes in memory, whatever it took on the wire. A connection's
//! requests count against the first token that it has shown, and until then against the strangers.
//! One that shows a second token is a proxy's. Each of its requests then counts against its own token.
//!
//! Streams that hyper refuses by itself never become requests, yet they enlarge its tables. So streams
//! are also counted on the wire. So are trailers, which hyper keeps even if nobody will read them.
//!
//! A request without room closes its connection. Even a refusal would hold memory until it is read.
//! But a proxy's connection has the requests of others, so such connections share room for refusals.

use std::sync::Arc;

use hyper::Request;
use parking_lot::Mutex;

use super::Port;
use crate::backpressure::{Charge, Token};
use crate::tuning::TUNING;

/// What a header takes in a map that may be half empty, besides its text.
const HEADER_BYTES: usize = 256;
/// What HTTP/2's tables keep of a stream after it has ended, since they never shrink.
const SLOT_BYTES: usize = 1 << 10;
/// What the largest trailers that hyper accepts take in memory. Their size does not show on the wire.
const TRAILER_BYTES: usize = 64 << 10;

/// The requests of one connection.
#[derive(Clone)]
pub(super) struct OpenRequests(Arc<Mutex<State>>);

struct State {
    count: usize,
    /// The most of them that may have trailers.
    trailers: usize,
    frames: Frames,
    /// The most streams that there may have been at once.
    peak: usize,
    bytes: usize,
    owner: Owner,
    charge: Charge,
    limit: usize,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Owner {
    #[default]
    Stranger,
    One(Token),
    Proxy,
}

impl Owner {
    fn token(self) -> Token {
        if let Self::One(token) = self { token } else { None }
    }
}

impl State {
    /// Every thread shares the budget, and every connection needs room for a few ordinary requests.
    fn counted_bytes(&self) -> usize {
        let bytes = self.bytes + self.peak * SLOT_BYTES + self.trailers * TRAILER_BYTES;
        bytes.saturating_sub(TUNING.http.uncounted_request_bytes)
    }

    fn recount(&mut self) {
        self.charge.set(self.counted_bytes());
    }

    /// Returns whether there was room for more.
    fn grow(&mut self) -> bool {
        let fits = self.counted_bytes() == 0 || self.charge.budget().may_grow(0, self.limit);
        self.recount();
        fits
    }
}

impl OpenRequests {
    pub(super) fn of_stranger(port: &Port) -> Self {
        let (charge, limit) = (port.stranger_bytes.charge(0), TUNING.http.stranger_bytes);
        let (count, trailers, frames, peak, bytes, owner) = Default::default();
        let state = State { count, trailers, frames, peak, bytes, owner, charge, limit };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Notes a request's token. Returns whether the connection now counts against another share.
    pub(super) fn show(&self, token: Token, port: &Port) -> bool {
        let mut state = self.0.lock();
        state.owner = match state.owner {
            Owner::Stranger => Owner::One(token),
            Owner::One(first) if first != token => Owner::Proxy,
            Owner::One(_) | Owner::Proxy => return false,
        };
        state.limit = TUNING.http.request_bytes;
        state.charge = port.request_bytes.of(state.owner.token()).charge(state.counted_bytes());
        true
    }

    pub(super) fn token(&self) -> Token {
        self.0.lock().owner.token()
    }

    /// Returns `None` if there is no room.
    pub(super) fn open<B>(
        &self,
        request: &Request<B>,
        token: Token,
        port: &Port,
    ) -> Option<OpenRequest> {
        let (uri, headers) = (request.uri(), request.headers());
        let line = [
            uri.authority().map(|it| it.as_str()),
            uri.path_and_query().map(|it| it.as_str()),
            Some(request.method().as_str()),
        ];
        let header_bytes = headers.iter().map(|(name, value)| name.as_str().len() + value.len());
        let bytes = TUNING.http.bytes_per_request
            + line.into_iter().flatten().map(str::len).sum::<usize>()
            + header_bytes.sum::<usize>()
            + headers.len() * HEADER_BYTES;

        let mut state = self.0.lock();
        let mut open = Entry { all: self.clone(), bytes, _of_token: None, has_room: true };
        if state.owner == Owner::Proxy && token.is_some() {
            let share = port.request_bytes.of(token);
            open.has_room = share.may_grow(0, state.limit);
            if open.has_room {
                (open.bytes, open._of_token) = (0, Some(share.charge(bytes)));
            }
        }
        state.count += 1;
        state.peak = state.peak.max(state.count);
        state.bytes += open.bytes;
        state.frames.unserved = state.frames.unserved.saturating_sub(1);
        let fits = state.grow();
        drop(state);
        fits.then_some(OpenRequest(Arc::new(open)))
    }

    /// Must be given all that the connection reads.
    pub(super) fn see(&self, bytes: &[u8]) {
        self.0.lock().frames.follow(bytes);
    }

    /// Charges the streams and trailers that hyper has not passed on. Returns whether there was room.
    pub(super) fn settle(&self) -> bool {
        let mut state = self.0.lock();
        let streams = state.count + state.frames.unserved;
        let streams = streams.min(TUNING.http.streams_per_connection as _);
        let trailers = std::mem::take(&mut state.frames.new_trailers);
        if streams <= state.peak && trailers == 0 {
            return true;
        }
        state.peak = state.peak.max(streams);
        state.trailers = state.count.min(state.trailers + trailers);
        state.grow()
    }
}

/// Follows the frames of an HTTP/2 connection. See RFC 9113, sections 3.4 and 4.1.
#[derive(Default)]
struct Frames {
    /// How much of the preface has come.
    preface: usize,
    /// As much of the next frame's head as has come.
    head: Vec<u8>,
    /// The bytes before that.
    skip: usize,
    last_stream: u32,
    /// The streams that have begun, but have not become requests.
    unserved: usize,
    /// The trailers that have not been charged yet.
    new_trailers: usize,
}

impl Frames {
    fn follow(&mut self, mut bytes: &[u8]) {
        const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
        const HEADERS: u8 = 1;
        loop {
            let skipped = self.skip.min(bytes.len());
            self.skip -= skipped;
            let Some((&byte, rest)) = bytes[skipped..].split_first() else { return };
            bytes = rest;
            match PREFACE.get(self.preface) {
                Some(&expected) if byte == expected => self.preface += 1,
                Some(_) => self.skip = usize::MAX,
                None => self.head.push(byte),
            }
            if let [a, b, c, kind, _, d, e, f, g] = self.head[..] {
                self.skip = u32::from_be_bytes([0, a, b, c]) as usize;
                let stream = u32::from_be_bytes([d & 0x7f, e, f, g]);
                if kind == HEADERS && stream > self.last_stream {
                    self.last_stream = stream;
                    self.unserved += 1;
                } else if kind == HEADERS {
                    self.new_trailers += 1;
                }
                self.head.clear();
            }
        }
    }
}

/// Keeps a request charged, until the last clone is dropped.
#[derive(Clone)]
pub(crate) struct OpenRequest(Arc<Entry>);

impl OpenRequest {
    /// If not, it must be refused at once.
    pub(super) fn has_room(&self) -> bool {
        self.0.has_room
    }
}

struct Entry {
    all: OpenRequests,
    /// What its connection is charged for it.
    bytes: usize,
    _of_token: Option<Charge>,
    has_room: bool,
}

impl Drop for Entry {
    fn drop(&mut self) {
        let mut state = self.all.0.lock();
        state.count -= 1;
        state.trailers = state.trailers.min(state.count);
        state.bytes -= self.bytes;
        state.recount();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trailers_are_charged_until_their_requests_end() {
        let port = Port::default();
        let requests = OpenRequests::of_stranger(&port);
        let headers =
            |n: u16| [&[0, 0, 1, 1, 4, 0, 0][..], &(2 * n + 1).to_be_bytes(), b"x"].concat();
        requests.see(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n");
        let open = Vec::from_iter((0..1000).map(|n| {
            requests.see(&headers(n));
            requests.open(&Request::new(()), None, &port).unwrap()
        }));
        assert!(requests.settle());
        (0..1000).for_each(|n| requests.see(&headers(n)));
        requests.settle();
        assert!(requests.open(&Request::new(()), None, &port).is_none());
        drop(open);
        assert!(port.stranger_bytes.used() < 1000 * SLOT_BYTES);
    }
}
