//! The connections on which gateways send previews of the records that they are appending.
//!
//! The engine thread reads them itself, without blocking, so that a call wakes only the thread that runs it.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read};

use bytes::BytesMut;
use epochwright_cluster::Preview;
use epochwright_link::PolledLink;
use mio::{Events, Registry, Token};
use tokio_util::codec::{Decoder, LengthDelimitedCodec};

use super::peers::watch_link;
use crate::tuning::TUNING;

/// The tokens of the peers' links are below this one.
const FIRST_TOKEN: usize = 1 << (usize::BITS - 1);

pub(super) struct Previews {
    registry: Registry,
    links: BTreeMap<Token, Link>,
    next_token: usize,
    scratch: Box<[u8]>,
}

struct Link {
    socket: PolledLink,
    codec: LengthDelimitedCodec,
    received: BytesMut,
}

impl Previews {
    pub(super) fn new(registry: Registry) -> Self {
        let scratch = vec![0; TUNING.network.buffer_bytes].into();
        Self { registry, links: BTreeMap::new(), next_token: FIRST_TOKEN, scratch }
    }

    pub(super) fn adopt(&mut self, socket: PolledLink) -> io::Result<()> {
        let token = Token(self.next_token);
        self.next_token += 1;
        watch_link(&self.registry, &socket, token)?;
        let mut codec = LengthDelimitedCodec::new();
        codec.set_max_frame_length(Preview::MAX_ENCODED_BYTES);
        self.links.insert(token, Link { socket, codec, received: BytesMut::new() });
        Ok(())
    }

    /// Reads from the links that are ready, and closes those that have ended or sent nonsense.
    pub(super) fn serve(&mut self, polled: &Events, mut deliver: impl FnMut(Preview)) {
        for event in polled {
            let Some(link) = self.links.get_mut(&event.token()) else { continue };
            let read = link.read(&mut self.scratch, &mut deliver);
            if read.is_err() || event.is_read_closed() || event.is_error() {
                tracing::debug!(error = ?read.err(), "lost a gateway's previews");
                self.links.remove(&event.token());
            }
        }
    }
}

impl Link {
    fn read(&mut self, scratch: &mut [u8], deliver: &mut impl FnMut(Preview)) -> io::Result<()> {
        loop {
            let count = match self.socket.read(scratch) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                count => count?,
            };
            self.received.extend_from_slice(&scratch[..count]);
            while let Some(frame) = self.codec.decode(&mut self.received)? {
                deliver(Preview::decode(&frame).map_err(io::Error::other)?);
            }
            match count {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                // A short read has emptied the socket.
                _ if count < scratch.len() => return Ok(()),
                _ => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use epochwright_link::Links;
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn previews_arrive_whole_however_they_are_split_and_a_frame_that_is_too_long_ends_the_link()
     {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (links, address) = (Links::default(), listener.local_addr().unwrap().to_string());
        let accepted = async { links.accept(listener.accept().await?.0).await };
        let (mut gateway, link) = tokio::try_join!(links.dial(&address), accepted).unwrap();
        let sent = [3, Preview::MAX_RECORD_BYTES, 0].map(|bytes| Preview {
            shard: 1,
            earliest: 2,
            record: vec![7; bytes].into(),
        });
        let frames = sent.iter().map(Preview::encode);
        let mut wire = Vec::from_iter(
            frames.flat_map(|it| [&(it.len() as u32).to_be_bytes()[..], &it].concat()),
        );
        wire.extend(u32::MAX.to_be_bytes());
        // Some of it is there before the link is adopted.
        gateway.write_all(&wire[..12]).await.unwrap();

        let mut poll = mio::Poll::new().unwrap();
        let mut previews = Previews::new(poll.registry().try_clone().unwrap());
        previews.adopt(link.into_polled().unwrap()).unwrap();
        let (mut ready, mut received) = (Events::with_capacity(8), Vec::new());
        let mut parts = wire[12..].chunks(10_000);
        while !previews.links.is_empty() {
            poll.poll(&mut ready, Some(Duration::from_secs(30))).unwrap();
            assert!(!ready.is_empty());
            previews.serve(&ready, |preview| received.push(preview));
            assert!(!received.is_empty());
            gateway.write_all(parts.next().unwrap_or_default()).await.unwrap();
        }
        assert_eq!(received, sent);
    }
}
