//! The one request that carries all of a client's watches.
//!
//! A gateway keeps nothing of it. So whenever it breaks, or the watches change, it is simply sent again, to
//! any gateway. Each watch then starts with a fresh read, which is no older than anything that it had.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use reqwest::{Method, Response, StatusCode};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::gateways::{Attempt, Attempts, Gateways};
use crate::tuning::TUNING;
use crate::{Call, Error, Outcome, Reply};

/// A gateway sends something every five seconds.
const MAX_SILENCE: Duration = Duration::from_secs(12);
/// After a gateway had no room for one watch, the others go on for this long before all start again.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(5);

/// A watch's last reply, or why it gets none.
pub(crate) type Newest = Option<Result<Reply, Error>>;

pub(crate) enum Command {
    Start(Call, watch::Sender<Newest>),
    /// With the call's ID.
    Stop(String),
}

struct Watches {
    /// By ID. A rejected one has no call, and is not sent again.
    all: HashMap<String, (Option<Call>, watch::Sender<Newest>)>,
    heard: Instant,
}

/// Runs until the client and all its watches are dropped.
pub(crate) async fn run(
    mut commands: mpsc::UnboundedReceiver<Command>,
    gateways: Arc<Gateways>,
    patience: Duration,
) {
    let mut watches = Watches { all: HashMap::new(), heard: Instant::now() };
    loop {
        if watches.all.is_empty() {
            let Some(first) = commands.recv().await else { return };
            watches.heard = Instant::now();
            watches.obey(first);
        } else {
            tokio::select! {
                command = commands.recv() => match command {
                    Some(command) => watches.obey(command),
                    None => return,
                },
                () = watches.follow(&gateways, patience) => {}
            }
        }
        // Watches that start together share a request.
        sleep(TUNING.linger).await;
        while let Ok(command) = commands.try_recv() {
            watches.obey(command);
        }
    }
}

impl Watches {
    fn obey(&mut self, command: Command) {
        match command {
            Command::Start(call, sender) => self.all.insert(call.id().into(), (Some(call), sender)),
            Command::Stop(id) => self.all.remove(&id),
        };
    }

    /// Never returns.
    async fn follow(&mut self, gateways: &Gateways, patience: Duration) {
        let mut attempts = Attempts::new(gateways);
        loop {
            let mut body = Vec::new();
            self.all.values().flat_map(|(call, _)| call).for_each(|it| it.write_line(&mut body));
            if body.is_empty() {
                return std::future::pending().await;
            }
            let (attempt, began) = (attempts.next().await, Instant::now());
            if let Err(cause) = self.follow_once(&attempt, body).await {
                attempt.failed(&cause);
            }
            if self.heard > began + TUNING.max_backoff {
                attempts = Attempts::new(gateways);
            } else if self.heard.elapsed() >= patience {
                self.heard = Instant::now();
                self.fail_all(&Error::Unreachable(gateways.last_error()));
            }
        }
    }

    async fn follow_once(&mut self, attempt: &Attempt<'_>, body: Vec<u8>) -> Result<(), String> {
        let response =
            attempt.send(Method::POST, "/v1/watch", body).await.map_err(|it| it.cause)?;
        if response.status() == StatusCode::OK {
            return self.receive(response).await;
        }
        let body = attempt.await_part(response.bytes()).await.map_err(|it| it.cause)?;
        match serde_json::from_slice::<Reply>(&body).map_err(|_| "an unexpected response")? {
            reply if reply.outcome == Outcome::Rejected => self.fail_all(&reply.rejection()),
            reply => attempt.postponed(&reply.problem()),
        }
        Ok(())
    }

    async fn receive(&mut self, mut response: Response) -> Result<(), String> {
        let (mut text, mut refused) = (Vec::new(), None::<Instant>);
        while refused.is_none_or(|at| at.elapsed() < PAUSE_AFTER_REFUSAL) {
            let chunk =
                timeout(MAX_SILENCE, response.chunk()).await.map_err(|it| it.to_string())?;
            let Some(chunk) = chunk.map_err(|it| crate::gateways::root_cause(&it))? else { break };
            text.extend_from_slice(&chunk);
            let Some(last) = chunk.iter().rposition(|byte| *byte == b'\n') else { continue };
            let rest = text.split_off(text.len() - chunk.len() + last + 1);
            let lines = std::mem::replace(&mut text, rest);
            for data in
                lines.split(|byte| *byte == b'\n').filter_map(|it| it.strip_prefix(b"data:"))
            {
                match serde_json::from_slice::<Reply>(data).map_err(|it| it.to_string())? {
                    reply if reply.outcome == Outcome::Retry => refused = Some(Instant::now()),
                    reply => self.take(reply),
                }
            }
            if refused.is_none() {
                self.heard = Instant::now();
            }
        }
        Ok(())
    }

    fn take(&mut self, reply: Reply) {
        self.heard = Instant::now();
        if let Some((call, sender)) = reply.id.as_ref().and_then(|id| self.all.get_mut(id)) {
            call.take_if(|_| reply.outcome == Outcome::Rejected);
            sender.send_replace(Some(Ok(reply)));
        }
    }

    fn fail_all(&mut self, error: &Error) {
        for (call, sender) in self.all.values_mut().filter(|(call, _)| call.is_some()) {
            call.take_if(|_| matches!(error, Error::Rejected(_)));
            sender.send_replace(Some(Err(error.clone())));
        }
    }
}
