//! Distinguishes a frozen gateway from a paused cluster.
//!
//! Both look the same to a waiting request, but resending every late call would double the load on
//! a cluster that is only slow. So when a request is late, the client probes its gateway with a
//! health check that does not involve the cluster. The gateway counts as *silent* if nothing at all
//! arrives from it while another gateway answers a later probe. Its requests then move to other
//! gateways, and it gets no new ones until it answers. A slow network or a stalled client delays
//! both probes, so no gateway is blamed.
//!
//! Invariant: the gateway that last answered a probe is not silent, so one is always usable.

use std::convert::Infallible;
use std::future::pending;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::future::{join_all, select_all};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use crate::tuning::TUNING;

/// Tracks which gateways are silent. [`Client`](crate::Client) uses one internally. It is public
/// for programs that make their own HTTP requests.
pub struct Liveness(Vec<Gateway>);

#[derive(Default)]
struct Gateway {
    has_late_request: Notify,
    was_heard: AtomicBool,
    is_silent: watch::Sender<bool>,
}

impl Liveness {
    /// Tracks this many gateways, numbered from 0. None is silent at first.
    pub fn new(gateways: usize) -> Self {
        Self((0..gateways).map(|_| Gateway::default()).collect())
    }

    /// Whether the gateway has stopped answering, so that requests should go elsewhere.
    pub fn is_silent(&self, gateway: usize) -> bool {
        *self.0[gateway].is_silent.borrow()
    }

    /// Records that part of a response has arrived from the gateway.
    pub fn heard(&self, gateway: usize) {
        self.0[gateway].was_heard.store(true, Relaxed);
    }

    /// Waits for a response, or for a part of one. Returns `None` if the gateway falls silent first.
    pub async fn unless_silent<T>(&self, index: usize, part: impl Future<Output = T>) -> Option<T> {
        let gateway = &self.0[index];
        let fall_silent = async {
            sleep(TUNING.probe_interval).await;
            let mut is_silent = gateway.is_silent.subscribe();
            gateway.has_late_request.notify_one();
            while timeout(TUNING.probe_interval, is_silent.wait_for(|it| *it)).await.is_err() {
                gateway.has_late_request.notify_one();
            }
        };
        tokio::select! {
            biased;
            part = part => {
                self.heard(index);
                Some(part)
            }
            () = fall_silent => None,
        }
    }

    /// Sends probes until the future is dropped. `probe` returns whether `/healthz` gave any
    /// response.
    pub async fn watch<F: Future<Output = bool>>(&self, probe: impl Fn(usize) -> F) -> Infallible {
        if self.0.len() > 1 {
            join_all((0..self.0.len()).map(|index| self.watch_one(index, &probe))).await;
        }
        pending().await
    }

    async fn watch_one<F: Future<Output = bool>>(&self, index: usize, probe: &impl Fn(usize) -> F) {
        let gateway = &self.0[index];
        let blame = async || loop {
            gateway.was_heard.store(false, Relaxed);
            sleep(TUNING.probe_head_start).await;
            let others = (0..self.0.len()).filter(|other| *other != index);
            select_all(others.map(|other| Box::pin(self.answer(other, probe)))).await;
            if !gateway.was_heard.load(Relaxed) {
                gateway.is_silent.send_replace(true);
                pending::<()>().await;
            }
        };
        loop {
            gateway.has_late_request.notified().await;
            tokio::select! {
                biased;
                () = self.answer(index, probe) => sleep(TUNING.probe_interval / 2).await,
                () = blame() => {}
            }
        }
    }

    /// Probes a gateway until it answers.
    async fn answer<F: Future<Output = bool>>(&self, index: usize, probe: &impl Fn(usize) -> F) {
        while timeout(TUNING.probe_timeout, probe(index)).await != Ok(true) {
            sleep(TUNING.probe_timeout).await;
        }
        self.0[index].is_silent.send_if_modified(std::mem::take);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use std::time::Duration;

    use super::*;

    /// How many milliseconds a request waits at gateway 0, up to ten seconds. `delay` gives the
    /// time that a probe takes, by its gateway and the time at which it is sent.
    async fn wait(delay: fn(usize, u64) -> u64, is_streaming: bool) -> Option<u64> {
        let (liveness, start) = (Liveness::new(2), Instant::now());
        let now = || start.elapsed().as_millis() as u64;
        let probe = async |gateway| {
            sleep(Duration::from_millis(delay(gateway, now()))).await;
            true
        };
        let stream = async {
            loop {
                liveness.unless_silent(0, sleep(Duration::from_millis(100))).await;
            }
        };
        tokio::select! {
            part = liveness.unless_silent(0, sleep(Duration::from_secs(10))) => {
                part.is_none().then(now)
            }
            _ = liveness.watch(probe) => unreachable!(),
            () = stream, if is_streaming => unreachable!(),
        }
    }

    const NEVER: u64 = 1 << 30;

    #[tokio::test(start_paused = true)]
    async fn a_request_leaves_a_frozen_gateway_within_a_quarter_of_a_second() {
        let at_once = wait(|gateway, _| if gateway == 0 { NEVER } else { 2 }, false).await;
        assert!(at_once.unwrap() <= 250);
        let later = wait(|gateway, now| if gateway == 0 && now > 970 { NEVER } else { 2 }, false);
        assert!((970..=970 + 250).contains(&later.await.unwrap()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_paused_cluster_a_slow_network_and_a_busy_gateway_move_no_request() {
        assert_eq!(wait(|_, _| 2, false).await, None);
        assert_eq!(wait(|_, _| 600, false).await, None);
        assert_eq!(wait(|_, _| NEVER, false).await, None);
        assert_eq!(wait(|gateway, _| if gateway == 0 { 600 } else { 2 }, true).await, None);
    }
}
