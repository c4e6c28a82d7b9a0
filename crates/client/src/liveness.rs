//! Distinguishes a frozen gateway from a paused cluster.
//!
//! Both look the same to a waiting request, but resending every late call would double the load on
//! a cluster that is only slow. So when a request is late, the client probes its gateway with a
//! health check that does not involve the cluster. The gateway counts as *silent* if nothing at all
//! arrives from it while another gateway answers a later probe. Its requests then move to other
//! gateways, and it gets no new ones until it answers. A slow network or a stalled client delays
//! both probes, so no gateway is blamed.
//!
//! A busy client also times probes of all gateways now and then. One whose probes are much later
//! than most is *slow*, and gets requests only if no other is usable. The requests' own times would
//! not do: they depend on the calls, a refusal is quick, and a gateway that gets none would never be cleared.
//!
//! Invariants: the gateway that last answered a probe is not silent, so one is always usable. And at
//! most half of the gateways are slow, so the others can carry the load.

use std::convert::Infallible;
use std::future::pending;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use futures::future::{join, join_all, select_all};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::tuning::TUNING;

/// The gateways are compared once in this many requests at most, so that probes add little load.
const REQUESTS_PER_COMPARISON: u32 = 50;
/// A slow gateway's probes are twice as late as most, and this many seconds more. Less would not show in a call.
const SLOW_MARGIN: f64 = 0.001;

/// Tracks which gateways are silent or slow. [`Client`](crate::Client) uses one internally. It is public
/// for programs that make their own HTTP requests.
pub struct Liveness {
    gateways: Vec<Gateway>,
    requests: AtomicU32,
    is_comparison_due: Notify,
}

#[derive(Default)]
struct Gateway {
    has_late_request: Notify,
    was_heard: AtomicBool,
    is_silent: watch::Sender<bool>,
    is_slow: AtomicBool,
}

impl Liveness {
    /// Tracks this many gateways, numbered from 0. None is silent at first.
    pub fn new(gateways: usize) -> Self {
        let gateways = (0..gateways).map(|_| Gateway::default()).collect();
        Self { gateways, requests: AtomicU32::new(0), is_comparison_due: Notify::new() }
    }

    /// Whether the gateway has stopped answering, so that requests should go elsewhere.
    pub fn is_silent(&self, gateway: usize) -> bool {
        *self.gateways[gateway].is_silent.borrow()
    }

    /// Whether the gateway answers much later than most, so that others should be preferred.
    pub fn is_slow(&self, gateway: usize) -> bool {
        self.gateways[gateway].is_slow.load(Relaxed)
    }

    /// Records that a request is about to be sent. No gateway is found slow without this.
    pub fn count_request(&self) {
        if self
            .requests
            .fetch_add(1, Relaxed)
            .wrapping_add(1)
            .is_multiple_of(REQUESTS_PER_COMPARISON)
        {
            self.is_comparison_due.notify_one();
        }
    }

    /// Records that part of a response has arrived from the gateway.
    pub fn heard(&self, gateway: usize) {
        self.gateways[gateway].was_heard.store(true, Relaxed);
    }

    /// Waits for a response, or for a part of one. Returns `None` if the gateway falls silent first.
    pub async fn unless_silent<T>(&self, index: usize, part: impl Future<Output = T>) -> Option<T> {
        let gateway = &self.gateways[index];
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
        if self.gateways.len() > 1 {
            let each = (0..self.gateways.len()).map(|index| self.watch_one(index, &probe));
            join(join_all(each), self.compare(&probe)).await;
        }
        pending().await
    }

    async fn compare<F: Future<Output = bool>>(&self, probe: &impl Fn(usize) -> F) {
        // A machine that is short of CPU answers most probes at once, and a few very late. So these are means
        // of squares, in which one stall shows. A round's quickest probe has the client's own delay, and is deducted.
        let mut squares = vec![0.0; self.gateways.len()];
        loop {
            self.is_comparison_due.notified().await;
            let began = Instant::now();
            // Times are capped, so that one outage is soon forgotten.
            let time = async |index| match timeout(TUNING.probe_timeout, probe(index)).await {
                Ok(true) => began.elapsed().min(TUNING.probe_interval),
                _ => TUNING.probe_interval,
            };
            let times = join_all((0..squares.len()).map(time)).await;
            let quickest = times.iter().copied().min().unwrap_or_default();
            for (square, time) in squares.iter_mut().zip(times) {
                *square += ((time - quickest).as_secs_f64().powi(2) - *square) / 8.0;
            }
            let mut sorted = squares.clone();
            sorted.sort_by(f64::total_cmp);
            let usual = sorted[(sorted.len() - 1) / 2].sqrt();
            for (gateway, square) in self.gateways.iter().zip(&squares) {
                // A slow one must get as quick as most, or it would come and go.
                let factor = if gateway.is_slow.load(Relaxed) { 1.0 } else { 2.0 };
                gateway.is_slow.store(square.sqrt() > factor * usual + SLOW_MARGIN, Relaxed);
            }
            sleep(TUNING.probe_interval).await;
        }
    }

    async fn watch_one<F: Future<Output = bool>>(&self, index: usize, probe: &impl Fn(usize) -> F) {
        let gateway = &self.gateways[index];
        let blame = async || loop {
            gateway.was_heard.store(false, Relaxed);
            sleep(TUNING.probe_head_start).await;
            let others = (0..self.gateways.len()).filter(|other| *other != index);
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
        self.gateways[index].is_silent.send_if_modified(std::mem::take);
    }
}

#[cfg(test)]
mod tests {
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

    /// Which of three gateways are slow after each five seconds, and how many probes were sent.
    /// `delay` is as above, and a request leaves every `gap` milliseconds.
    async fn slow_ones(delay: fn(usize, u64) -> u64, gap: u64) -> ([[bool; 3]; 2], u32) {
        let (liveness, start, probes) = (Liveness::new(3), Instant::now(), AtomicU32::new(0));
        let probe = async |gateway| {
            probes.fetch_add(1, Relaxed);
            sleep(Duration::from_millis(delay(gateway, start.elapsed().as_millis() as u64))).await;
            true
        };
        let five_seconds = async || {
            for _ in 0..5000 / gap {
                liveness.count_request();
                sleep(Duration::from_millis(gap)).await;
            }
            [0, 1, 2].map(|gateway| liveness.is_slow(gateway))
        };
        tokio::select! {
            slow = async { [five_seconds().await, five_seconds().await] } => (slow, probes.load(Relaxed)),
            _ = liveness.watch(probe) => unreachable!(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_gateway_that_stalls_now_and_then_is_slow_until_that_ends() {
        let delay =
            |gateway, now| if gateway == 1 && now < 5000 && now / 100 % 3 == 0 { 30 } else { 1 };
        assert_eq!(slow_ones(delay, 1).await.0, [[false, true, false], [false; 3]]);
    }

    #[tokio::test(start_paused = true)]
    async fn rare_stalls_count_however_far_away_the_gateways_are() {
        let delay = |gateway, now| if gateway == 2 && now % 1000 < 150 { 30 } else { 10 };
        assert_eq!(slow_ones(delay, 1).await.0, [[false, false, true]; 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn most_gateways_are_never_slow_and_a_quiet_client_sends_no_probes() {
        assert_eq!(slow_ones(|gateway, _| [1, 40, 50][gateway], 1).await.0, [[false; 3]; 2]);
        assert_eq!(slow_ones(|gateway, _| [1, 1, 50][gateway], 250).await, ([[false; 3]; 2], 0));
    }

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
