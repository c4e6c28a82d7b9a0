//! One network link that many connections share. It has a rate, a delay and one queue for all.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

/// A connection has at most so many chunks of so many bytes under way, like TCP's window.
const WINDOW: (usize, usize) = (32, 16 << 10);

#[derive(Clone)]
pub(crate) struct SlowLink(Arc<Mutex<State>>);

struct State {
    bytes_per_second: f64,
    delay: Duration,
    busy_until: Instant,
    carried: usize,
}

impl SlowLink {
    pub(crate) fn new(bytes_per_second: f64, delay: Duration) -> SlowLink {
        let state = State { bytes_per_second, delay, busy_until: Instant::now(), carried: 0 };
        SlowLink(Arc::new(Mutex::new(state)))
    }

    pub(crate) fn set_delay(&self, delay: Duration) {
        self.0.lock().delay = delay;
    }

    pub(crate) fn carried_bytes(&self) -> usize {
        self.0.lock().carried
    }

    /// Takes each connection to `from` over this link to `to`.
    pub(crate) async fn forward(&self, from: &str, to: &str) {
        let (listener, link, to) =
            (TcpListener::bind(from).await.unwrap(), self.clone(), to.to_owned());
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                tokio::spawn(link.clone().join(near, to.clone()));
            }
        });
    }

    async fn join(self, near: TcpStream, to: String) -> io::Result<()> {
        let handshake = 2 * self.0.lock().delay;
        sleep(handshake).await;
        let far = TcpStream::connect(to).await?;
        near.set_nodelay(true).and(far.set_nodelay(true))?;
        let (near, far) = (near.into_split(), far.into_split());
        tokio::try_join!(self.carry(near.0, far.1), self.carry(far.0, near.1)).map(drop)
    }

    async fn carry(&self, mut from: OwnedReadHalf, mut to: OwnedWriteHalf) -> io::Result<()> {
        let (sent, mut under_way) = mpsc::channel(WINDOW.0);
        let send = async move {
            while let Ok(slot) = sent.reserve().await {
                let mut chunk = Vec::with_capacity(WINDOW.1);
                let Ok(bytes @ 1..) = from.read_buf(&mut chunk).await else { break };
                slot.send((self.arrival_of(bytes), chunk));
            }
            Ok(())
        };
        let deliver = async move {
            while let Some((arrival, chunk)) = under_way.recv().await {
                sleep_until(arrival).await;
                to.write_all(&chunk).await?;
            }
            Ok(())
        };
        tokio::try_join!(send, deliver).map(drop)
    }

    fn arrival_of(&self, bytes: usize) -> Instant {
        let link = &mut *self.0.lock();
        let sending = Duration::from_secs_f64(bytes as f64 / link.bytes_per_second);
        link.busy_until = link.busy_until.max(Instant::now()) + sending;
        link.carried += bytes;
        link.busy_until + link.delay
    }
}
