//! The clients: one run of the benchmark for each workload, side by side.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use larkspur_bench::{Options, Phase, Progress, Report, Workload};
use parking_lot::Mutex;

use crate::testbed::Testbed;

/// What to send.
pub(crate) struct Traffic {
    pub workloads: Vec<Workload>,
    /// The rate over all workloads.
    pub rate: u64,
    pub read_rate: u64,
    pub fans: Option<u32>,
    pub seed: u64,
}

pub(crate) struct Load {
    clients: Vec<Client>,
    ending: Arc<AtomicBool>,
}

struct Client {
    thread: JoinHandle<anyhow::Result<Report>>,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    is_set_up: bool,
    committed: u64,
    last_commit: Option<Instant>,
}

impl Load {
    /// Returns once the set-up is over. The load lasts until `finish` is called, or for `at_most`.
    pub(crate) fn start(
        testbed: &Testbed,
        traffic: &Traffic,
        at_most: Duration,
        timeline: Duration,
    ) -> anyhow::Result<Self> {
        let mut options = Options::new(testbed.manifest().gateways.clone());
        options.rate = traffic.rate.div_ceil(traffic.workloads.len() as u64);
        options.read_rate = traffic.read_rate.div_ceil(traffic.workloads.len() as u64);
        (options.duration, options.timeline) = (at_most, Some(timeline));
        options.seed = Some(traffic.seed);
        options.scale.fans = traffic.fans;
        let ending = Arc::new(AtomicBool::new(false));
        let start = |&workload| Client::start(workload, options.clone(), ending.clone());
        let clients: Vec<_> = traffic.workloads.iter().map(start).collect();
        let is_ready = |client: &Client| client.state.lock().is_set_up;
        let has_failed = || clients.iter().position(|client| client.thread.is_finished());
        testbed
            .wait_until(Duration::MAX, || clients.iter().all(is_ready) || has_failed().is_some())?;
        let failed = has_failed();
        let mut load = Self { clients, ending };
        if let Some(failed) = failed {
            load.clients.remove(failed).join()?;
            anyhow::bail!("one workload ended before another was set up; use a longer --duration");
        }
        Ok(load)
    }

    pub(crate) fn has_committed_since(&self, time: Instant) -> bool {
        self.clients.iter().all(|client| client.state.lock().last_commit > Some(time))
    }

    /// Ends the load, awaits every reply, reads the state back and checks the histories.
    pub(crate) fn finish(self, testbed: &Testbed) -> anyhow::Result<Vec<Report>> {
        self.ending.store(true, Ordering::Relaxed);
        testbed
            .wait_until(Duration::MAX, || self.clients.iter().all(|c| c.thread.is_finished()))?;
        self.clients.into_iter().map(Client::join).collect()
    }
}

impl Client {
    fn start(workload: Workload, options: Options, ending: Arc<AtomicBool>) -> Self {
        let state = Arc::<Mutex<State>>::default();
        let shared = state.clone();
        let watch = move |progress: &Progress| {
            let mut state = shared.lock();
            state.is_set_up |= progress.phase == Phase::Load;
            if progress.committed > state.committed {
                (state.committed, state.last_commit) = (progress.committed, Some(Instant::now()));
            }
            if ending.load(Ordering::Relaxed) {
                return ControlFlow::Break(());
            }
            ControlFlow::Continue(())
        };
        let thread = thread::spawn(move || larkspur_bench::run(workload, &options, watch));
        Self { thread, state }
    }

    fn join(self) -> anyhow::Result<Report> {
        self.thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}
