//! A runner's work for one queue: it claims what is due, makes the attempts, and reports their endings.
//!
//! It asks with a read whether anything is due, so an idle runner adds nothing to the log.

use std::convert::identity;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use epochwright_client::{Call, Error};
use epochwright_engine::actions::{
    ActionType, Attempt, Claim, Ending, LEASE_MARGIN, Lease, Problem, Report, Reported, TYPE,
    queue_key, queues_in_use,
};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::json;
use tokio::sync::{Notify, OnceCell};
use tokio::time::{Instant, sleep, timeout};

use super::runner::Runner;
use crate::tuning::TUNING;

pub(super) struct Queue {
    runner: Arc<Runner>,
    index: usize,
    action: ActionType,
    key: String,
    is_in_use: bool,
    /// A report has freed a slot, and may have started another action.
    reported: Notify,
}

/// What the leases of one claim share.
struct Claimed {
    /// No lease began before this.
    sent: Instant,
    /// See [`Report::restored`]. Asked for after the claim, it is that of the cluster which gave the leases.
    restored: OnceCell<u64>,
}

impl Queue {
    pub(super) fn new(runner: Arc<Runner>, index: usize, number: u32) -> Arc<Self> {
        let action = runner.application.actions()[index].clone();
        let (key, is_in_use) =
            (queue_key(&action.name, number), number < queues_in_use(&action.policy));
        Arc::new(Self { runner, index, action, key, is_in_use, reported: Notify::new() })
    }

    pub(super) async fn serve(self: Arc<Self>) {
        let (tuning, stopping) = (&TUNING.actions, &self.runner.stopping);
        let longest = if self.is_in_use { tuning.longest_poll } else { tuning.unused_poll };
        let mut pause = longest;
        while !stopping.is_cancelled() {
            pause = match self.claim_all().await {
                Ok(true) => tuning.shortest_poll,
                Ok(false) => longest.min(pause * 2),
                Err(error) => {
                    self.runner.metrics.warn(format_args!("cannot claim actions: {error}"));
                    tuning.error_pause
                }
            };
            // Idle queues ask at the same moments, and so share one request and one epoch.
            let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            let until_next =
                pause - Duration::from_nanos((now.as_nanos() % pause.as_nanos()) as u64);
            let waiting = async {
                sleep(tuning.shortest_poll).await;
                timeout(until_next.saturating_sub(tuning.shortest_poll), self.reported.notified())
                    .await
            };
            stopping.run_until_cancelled(waiting).await;
        }
    }

    /// Returns whether anything was due.
    async fn claim_all(self: &Arc<Self>) -> Result<bool, Error> {
        let Runner { client, application, stopping, tasks, .. } = &*self.runner;
        let asking = client.read(TYPE, &self.key, "is_ready", json!({}));
        if !stopping.run_until_cancelled(asking).await.unwrap_or(Ok(false))? {
            return Ok(false);
        }
        let claim =
            Claim { version: application.version().into(), limit: TUNING.actions.claim_limit };
        // Attempts that wait for a busy thread would time out together, and then be tried together.
        while stopping.run_until_cancelled(self.catch_up()).await.is_some()
            && !stopping.is_cancelled()
        {
            let claimed = Arc::new(Claimed { sent: Instant::now(), restored: OnceCell::new() });
            let leases: Vec<Lease> = self.call("claim", &claim, identity).await?;
            let is_last = leases.len() < claim.limit as usize;
            for lease in leases {
                tasks.spawn(self.clone().carry_out(lease, claimed.clone()));
            }
            if is_last {
                break;
            }
        }
        Ok(true)
    }

    /// What an ended attempt has left running may block the threads, and no attempt's timeout notices that.
    async fn catch_up(&self) {
        let application = self.runner.application.clone();
        let turn = self.runner.action_threads.spawn(async move { application.catch_up().await });
        if self.runner.unless_blocked(self.runner.longest_timeout(), turn).await.is_none() {
            tracing::error!("no attempt can begin, since some task blocks the actions' threads");
        }
    }

    async fn carry_out(self: Arc<Self>, lease: Lease, claimed: Arc<Claimed>) {
        let Lease { id, lease, attempt } = lease;
        // An attempt must end within its lease, so one whose claim took too long is given back.
        let ending = match attempt.filter(|_| claimed.sent.elapsed() < LEASE_MARGIN / 2) {
            Some(attempt) => self.perform(attempt).await,
            None => Ending::Skipped,
        };
        let restored = match ending {
            Ending::Refused(_) | Ending::TryLater(_) | Ending::Skipped => {
                *claimed.restored.get_or_init(|| self.restored()).await
            }
            _ => 0,
        };
        self.report(Report { id, lease, ending, aborted: None, restored, continues_later: false })
            .await;
        self.reported.notify_one();
    }

    async fn perform(&self, attempt: Attempt) -> Ending {
        let Runner { application, action_threads, metrics, .. } = &*self.runner;
        let (ActionType { name, policy, .. }, index) = (&self.action, self.index);
        let (id, number, began) = (attempt.id.clone(), attempt.number, Instant::now());
        let deadline = began + policy.timeout;
        let (application, expired) =
            (application.clone(), Box::pin(tokio::time::sleep_until(deadline)));
        let running = action_threads.spawn(async move {
            // If the threads were blocked until now, the lease may be another runner's.
            match Instant::now() < deadline {
                true => application.perform(index, attempt, expired).await,
                false => Ending::Skipped,
            }
        });
        metrics.attempt_began(name);
        let ending = match self.runner.unless_blocked(policy.timeout, running).await {
            Some(Ok(ending)) => ending,
            Some(Err(panic)) => Ending::Unknown(Problem::new("panic", &panic.to_string())),
            None => {
                tracing::error!(
                    action = name,
                    id,
                    "an attempt goes on after its timeout, since it or another action blocks its \
                     thread. Use async IO, or give each blocking call a shorter timeout"
                );
                Ending::timed_out()
            }
        };
        metrics.attempt_ended(name, &ending, began.elapsed());
        if let Ending::Unknown(Problem { code, message })
        | Ending::TryLater(Problem { code, message }) = &ending
        {
            metrics.warn(format_args!(
                "attempt {number} of {name} {id} failed with {code}: {message}"
            ));
        }
        ending
    }

    async fn restored(&self) -> u64 {
        loop {
            match super::restored(&self.runner.client).await {
                Ok(restored) => return restored,
                _ => sleep(TUNING.actions.error_pause).await,
            }
        }
    }

    /// Repeating a report is safe under any request ID, since the first that commits ends its lease.
    async fn report(&self, mut report: Report) {
        let (metrics, name) = (&self.runner.metrics, &self.action.name);
        loop {
            let id = &report.id;
            let continues = report.aborted.is_none() && !report.continues_later;
            let prepare = if continues { Call::unless_topic_blocked } else { identity };
            match self.call("report", &report, prepare).await {
                Ok(Reported::Stuck) => {
                    return tracing::warn!("{name} {id} is stuck; see `actions list --stuck`");
                }
                Ok(_) => return,
                Err(Error::Aborted(abort)) if report.aborted.is_none() => {
                    metrics.continuation_aborted(name);
                    report.aborted = Some(Problem::new(&abort.code, &abort.message));
                }
                Err(Error::Unknown { cause, .. })
                    if continues && cause.ends_with(epochwright_api::TOPIC_BLOCKED) =>
                {
                    report.continues_later = true
                }
                Err(error @ Error::Unknown { .. }) => {
                    metrics.warn(format_args!("cannot report on {name} {id} yet: {error}"));
                    sleep(TUNING.actions.error_pause).await;
                }
                // Its lease runs out, and another claim takes it.
                Err(error) => {
                    return metrics.warn(format_args!("cannot report on {name} {id}: {error}"));
                }
            }
        }
    }

    /// The ID expires, so that the cluster does not keep the reply.
    async fn call<T: DeserializeOwned>(
        &self,
        function: &str,
        arguments: &impl Serialize,
        prepare: fn(Call) -> Call,
    ) -> Result<T, Error> {
        let client = &self.runner.client;
        let call = prepare(client.prepare(TYPE, &self.key, function, arguments)?);
        self.runner.calls.send(client, call).await
    }
}
