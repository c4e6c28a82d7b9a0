//! Replies on their way to gateways.
//!
//! Queueing one never waits. Replies may be lost here without harm, since a gateway sends again
//! what is unanswered, and does so at once when its connection is closed.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use epochwright_engine::GatewayId;
use parking_lot::Mutex;
use tokio::io::{AsyncWriteExt, BufWriter};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::inbox::Task;

/// A gateway that falls further behind than this loses its replies and its connection.
const QUEUE_BYTES: usize = 256 << 20;
/// So does one that leaves them for this long, or has not connected by then.
const PATIENCE: Duration = Duration::from_secs(3);
const SILENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub(super) struct Gateways(Arc<Mutex<HashMap<GatewayId, Outlet>>>);

#[derive(Default)]
struct Outlet {
    queue: Vec<Bytes>,
    bytes: usize,
    /// When the oldest in the queue came.
    since: Option<Instant>,
    writer: Option<(Task, Arc<Notify>)>,
}

impl Gateways {
    pub(super) fn start() -> Self {
        let gateways = Self::default();
        tokio::spawn(gateways.clone().sweep());
        gateways
    }

    pub(super) fn send(&self, replies: impl IntoIterator<Item = (GatewayId, Bytes)>) {
        let mut outlets = self.0.lock();
        for (gateway, frame) in replies {
            if outlets.get(&gateway).is_some_and(|outlet| outlet.bytes > QUEUE_BYTES) {
                outlets.remove(&gateway);
            }
            let outlet = outlets.entry(gateway).or_default();
            outlet.bytes += frame.len();
            outlet.queue.push(frame);
            outlet.since.get_or_insert_with(Instant::now);
            if let Some((_, more)) = &outlet.writer {
                more.notify_one();
            }
        }
    }

    /// Takes a gateway's connection, in place of any older one.
    pub(super) fn attach(&self, gateway: GatewayId, socket: TcpStream) {
        let more = Arc::new(Notify::new());
        let writing = self.clone().write(gateway, socket, Arc::clone(&more));
        let writer = Task::new(tokio::spawn(async move {
            let Err(error) = writing.await;
            tracing::debug!(?gateway, %error, "lost a gateway's connection");
        }));
        self.0.lock().entry(gateway).or_default().writer = Some((writer, more));
    }

    async fn write(
        self,
        gateway: GatewayId,
        socket: TcpStream,
        more: Arc<Notify>,
    ) -> io::Result<std::convert::Infallible> {
        let mut socket = BufWriter::with_capacity(64 << 10, socket);
        loop {
            for frame in self.take(gateway) {
                socket.write_u32(frame.len().try_into().map_err(io::Error::other)?).await?;
                socket.write_all(&frame).await?;
            }
            socket.flush().await?;
            if timeout(SILENCE, more.notified()).await.is_err() {
                socket.write_u32(0).await?;
            }
        }
    }

    fn take(&self, gateway: GatewayId) -> Vec<Bytes> {
        self.0.lock().get_mut(&gateway).map_or_else(Vec::new, |outlet| {
            (outlet.bytes, outlet.since) = (0, None);
            std::mem::take(&mut outlet.queue)
        })
    }

    async fn sweep(self) {
        loop {
            sleep(SILENCE).await;
            let is_over = |outlet: &Outlet| match outlet.since {
                Some(since) => since.elapsed() > PATIENCE,
                None => outlet.writer.as_ref().is_none_or(|(task, _)| task.is_finished()),
            };
            // Freed after the lock is, because the engine's thread takes it too.
            let over = Vec::from_iter(self.0.lock().extract_if(|_, outlet| is_over(outlet)));
            drop(over);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;
    use tokio::net::TcpListener;

    use super::*;

    const GATEWAY: GatewayId = GatewayId(7);

    async fn connect(gateways: &Gateways) -> TcpStream {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        gateways.attach(GATEWAY, listener.accept().await.unwrap().0);
        socket
    }

    #[tokio::test]
    async fn replies_wait_for_a_gateway_that_connects_late() {
        let gateways = Gateways::start();
        gateways.send([(GATEWAY, Bytes::from("early"))]);
        let mut frame = [0; 9];
        connect(&gateways).await.read_exact(&mut frame).await.unwrap();
        assert_eq!(&frame, b"\0\0\0\x05early");
    }

    #[tokio::test]
    async fn a_gateway_that_reads_nothing_is_cut_off() {
        let gateways = Gateways::start();
        let mut socket = connect(&gateways).await;
        let frame = Bytes::from(vec![0; 1 << 20]);
        for _ in 0..2 * QUEUE_BYTES / frame.len() {
            gateways.send([(GATEWAY, frame.clone())]);
            assert!(gateways.0.lock()[&GATEWAY].bytes <= QUEUE_BYTES + frame.len());
            tokio::task::yield_now().await;
        }
        let received = tokio::io::copy(&mut socket, &mut tokio::io::sink()).await.unwrap();
        assert!(received < QUEUE_BYTES as u64);
    }
}
