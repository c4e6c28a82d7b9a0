//! Passes what one gateway tells on to all the others, unread. Some may be lost.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use epochwright_link::Link;
use futures::{SinkExt, StreamExt, TryStreamExt};
use tokio::sync::broadcast;
use tokio::time::timeout;
use tokio_util::codec::LengthDelimitedCodec;

/// A gateway that falls further behind misses the oldest.
const QUEUED_FRAMES: usize = 256;
const FRAME_BYTES: usize = 64 << 10;
/// A gateway tells something every second.
const PATIENCE: Duration = Duration::from_secs(5);

/// Frames, each with a number for the connection that it came by.
#[derive(Clone)]
pub(super) struct Grapevine(broadcast::Sender<(u64, Bytes)>);

impl Default for Grapevine {
    fn default() -> Self {
        Self(broadcast::Sender::new(QUEUED_FRAMES))
    }
}

impl Grapevine {
    /// Lasts until the connection fails or falls silent.
    pub(super) async fn serve(&self, link: Link) -> io::Result<()> {
        let link = LengthDelimitedCodec::builder().max_frame_length(FRAME_BYTES).new_framed(link);
        let (mut to, mut from) = link.split::<Bytes>();
        let (me, mut told) = (rand::random(), self.0.subscribe());
        let listen = async {
            while let Some(frame) = timeout(PATIENCE, from.try_next()).await?? {
                let _ = self.0.send((me, frame.freeze()));
            }
            Ok(())
        };
        let pass_on = async {
            loop {
                if let Ok((teller, frame)) = told.recv().await {
                    to.send(if teller == me { Bytes::new() } else { frame }).await?;
                }
            }
        };
        tokio::select! {
            ended = listen => ended,
            ended = pass_on => ended,
        }
    }
}

#[cfg(test)]
mod tests {
    use epochwright_link::Links;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    async fn connect(grapevine: &Grapevine) -> TcpStream {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let link = Links::default().accept(listener.accept().await.unwrap().0).await.unwrap();
        let (served, before) = (grapevine.clone(), grapevine.0.receiver_count());
        tokio::spawn(async move { served.serve(link).await });
        while grapevine.0.receiver_count() == before {
            tokio::task::yield_now().await;
        }
        socket
    }

    #[tokio::test]
    async fn a_frame_reaches_all_but_its_teller() {
        let all = Grapevine::default();
        let mut gateways = [connect(&all).await, connect(&all).await, connect(&all).await];
        for teller in 0..3 {
            gateways[usize::from(teller)].write_all(&[0, 0, 0, 1, teller]).await.unwrap();
            for (index, gateway) in (0..).zip(&mut gateways) {
                let mut frame = vec![0; gateway.read_u32().await.unwrap() as usize];
                gateway.read_exact(&mut frame).await.unwrap();
                assert_eq!(frame, if index == teller { vec![] } else { vec![teller] });
            }
        }
    }
}
