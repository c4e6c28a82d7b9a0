//! Connections to the leader that are opened before they are needed.
//!
//! A new connection takes two round trips before it can carry a request, and three with TLS. A worker that takes
//! over shards has all calls waiting for that. So a client may keep a few that have said only
//! [`Request::Later`]. They carry nothing until they are used, and any that fails is replaced by a new one.

use std::sync::Arc;
use std::time::Duration;

use epochwright_link::Links;
use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::leader_watch::Servers;
use super::stale_copy::{Ends, Run};
use super::wire::{self, Connection, Remote, Request, within};
use crate::LogError;
use crate::tuning::TUNING;

/// A server waits this long for such a connection's request. A client replaces it in half the time.
pub(super) const LIFETIME: Duration = Duration::from_secs(240);

type Unused = Arc<Mutex<Vec<(Connection, Instant)>>>;

#[derive(Clone)]
pub(super) struct OpenAhead {
    unused: Unused,
    /// How many to keep. It is sent again whenever one is taken.
    wanted: watch::Sender<usize>,
}

impl OpenAhead {
    pub(super) fn start(links: Links, servers: watch::Receiver<Servers>) -> Self {
        let (unused, (wanted, changes)) = (Unused::default(), watch::channel(0));
        tokio::spawn(refill(links, servers, unused.clone(), changes));
        Self { unused, wanted }
    }

    pub(super) fn keep(&self, count: usize) {
        self.wanted.send_if_modified(|wanted| std::mem::replace(wanted, count) != count);
    }

    fn take(&self) -> Option<Connection> {
        let mut unused = self.unused.lock();
        self.wanted.send_if_modified(|_| !unused.is_empty());
        unused.retain_mut(is_usable);
        unused.pop().map(|(connection, _)| connection)
    }
}

impl Remote {
    /// As [`wire::dial`], but in one round trip if a connection has been opened ahead.
    pub(super) async fn dial_quickly(
        &self,
        request: &Request,
    ) -> Result<(Connection, Run), LogError> {
        if let Some(mut connection) = self.open_ahead.take() {
            let greeting = async {
                connection.1.send(&(request, self.seen.ends())).await?;
                connection.0.answer().await
            };
            match within(TUNING.embedded.heartbeat, greeting).await {
                // Whatever has happened to it has probably happened to the others.
                Err(LogError::Unavailable(_)) => self.open_ahead.unused.lock().clear(),
                answer => return answer.map(|run| (connection, run)),
            }
        }
        wire::dial(self, request).await
    }
}

/// The server sends nothing before the request, so anything to receive is the connection's end.
fn is_usable(((incoming, _), opened): &mut (Connection, Instant)) -> bool {
    opened.elapsed() < LIFETIME / 2 && incoming.receive::<()>().now_or_never().is_none()
}

async fn refill(
    links: Links,
    servers: watch::Receiver<Servers>,
    unused: Unused,
    mut wanted: watch::Receiver<usize>,
) {
    loop {
        let (count, (leader, deposed)) = (*wanted.borrow_and_update(), {
            let servers = servers.borrow();
            (servers.leader.clone(), servers.deposed.clone())
        });
        let lacking = {
            let mut unused = unused.lock();
            unused.retain_mut(is_usable);
            unused.truncate(count);
            count - unused.len()
        };
        let open = async |_| {
            let (leader, nothing) = (leader.as_deref()?, Ends::default());
            let opening = wire::open(&links, leader, deposed.clone(), &Request::Later, &nothing);
            Some((within(TUNING.timeout, opening).await.ok()?, Instant::now()))
        };
        let opened = join_all((0..lacking).map(open)).await;
        let has_all = opened.iter().all(Option::is_some);
        unused.lock().extend(opened.into_iter().flatten());
        let patience = if has_all { LIFETIME / 8 } else { TUNING.embedded.heartbeat };
        if let Ok(Some(Err(_))) =
            timeout(patience, deposed.run_until_cancelled(wanted.changed())).await
        {
            return;
        }
        // The leader has more urgent work after a handover or an election, and all clients would come at once.
        sleep(TUNING.embedded.reconnect_pause.mul_f64(rand::random_range(1.0..6.0))).await;
        if wanted.has_changed().is_err() {
            return;
        }
    }
}
