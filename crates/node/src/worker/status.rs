//! Records the [`WorkerStats`] that the console asks for.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use epochwright_cluster::worker::Observation;
use epochwright_cluster::{Activity, HotEntity, Member, Recovery, StragglerSteps, WorkerStats};
use epochwright_engine::{Application, Sample};
use parking_lot::Mutex;

use super::function_counts::FunctionCounts;
use super::timing::Straggler;
use crate::tuning::TUNING;

#[derive(Clone)]
pub(super) struct StatusRecorder {
    state: Arc<Mutex<RecorderState>>,
    pub(super) functions: FunctionCounts,
}

struct RecorderState {
    application: Arc<dyn Application>,
    started: Instant,
    worker_stats: WorkerStats,
    checkpoint: Option<Instant>,
    readiness: Readiness,
    /// The members of the last view in which this worker ran, and of the newest view.
    members: [Vec<Member>; 2],
    /// The last complete window and the current one. Their samples are counted only on request.
    windows: [Window; 2],
}

/// Whether this worker has run or stood by since it became a member. It stands by only with a copy of each
/// partition that it stores, and may then never go through a recovery.
#[derive(Default)]
struct Readiness(bool);

impl Readiness {
    fn follow(&mut self, activity: Activity) {
        self.0 = match activity {
            Activity::Spare => false,
            Activity::Running => true,
            // Another worker's failure must not make this one unready.
            Activity::Loading
            | Activity::OutOfMemory
            | Activity::Replaying
            | Activity::NeedsView => self.0,
        };
    }
}

struct Window {
    began: Instant,
    length: Duration,
    samples: Vec<Sample>,
}

impl Window {
    fn open() -> Self {
        Self { began: Instant::now(), length: Duration::ZERO, samples: Vec::new() }
    }
}

impl StatusRecorder {
    pub(super) fn new(application: Arc<dyn Application>) -> Self {
        let functions = FunctionCounts::new(&*application);
        let state = Arc::new(Mutex::new(RecorderState {
            application,
            started: Instant::now(),
            worker_stats: WorkerStats::default(),
            checkpoint: None,
            readiness: Readiness::default(),
            members: Default::default(),
            windows: [Window::open(), Window::open()],
        }));
        Self { state, functions }
    }

    /// Finds a member of the newest view.
    pub(super) fn member(&self, incarnation: u64) -> Option<Member> {
        let [_, newest] = &self.state.lock().members;
        newest.iter().find(|member| member.incarnation == incarnation).cloned()
    }

    pub(super) fn is_ready(&self) -> bool {
        self.state.lock().readiness.0
    }

    /// Records a turn of the engine's thread, and the activity in which that left the worker.
    pub(super) fn worked(&self, time: Duration, activity: Activity) {
        let mut state = self.state.lock();
        state.worker_stats.busy_seconds += time.as_secs_f64();
        state.readiness.follow(activity);
    }

    pub(super) fn record_straggler(&self, straggler: &Straggler<'_>) {
        let (step, peer) = (straggler.step.min(StragglerSteps::MAX_STEP), straggler.peer);
        let all = &mut self.state.lock().worker_stats.straggler_steps;
        let closed = match all.binary_search_by_key(&(step, peer), |it| (it.step, &it.peer)) {
            Ok(index) => &mut all[index],
            Err(index) => all.insert_mut(
                index,
                StragglerSteps { step, peer: peer.into(), count: 0, seconds: 0.0 },
            ),
        };
        closed.count += 1;
        closed.seconds += straggler.margin.as_secs_f64();
    }

    pub(super) fn record(&self, observation: &Observation) {
        let RecorderState {
            started,
            worker_stats,
            checkpoint,
            members: [ran, newest],
            windows,
            ..
        } = &mut *self.state.lock();
        match observation {
            Observation::Home(view) => {
                newest.clone_from(&view.members);
                worker_stats
                    .straggler_steps
                    .retain(|closed| newest.iter().any(|member| member.name == closed.peer));
            }
            Observation::Epoch { stats, .. } => {
                self.functions.add(&stats.functions);
                worker_stats.committed += stats.committed;
                worker_stats.aborted += stats.aborted;
                worker_stats.epochs += 1;
                worker_stats.steps += u64::from(stats.steps);
                let steps = (stats.steps as usize).clamp(1, worker_stats.epochs_by_steps.len());
                worker_stats.epochs_by_steps[steps - 1] += 1;
                for (all, new) in
                    worker_stats.epochs_to_finish.iter_mut().zip(stats.epochs_to_finish)
                {
                    *all += new;
                }
                let [whole, filling] = windows;
                if filling.samples.len() < TUNING.stats.window_samples {
                    filling.samples.extend_from_slice(&stats.samples);
                    filling.length = filling.began.elapsed();
                }
                if filling.began.elapsed() > TUNING.stats.window {
                    *whole = std::mem::replace(filling, Window::open());
                }
            }
            Observation::Checkpoint(_) => *checkpoint = Some(Instant::now()),
            Observation::Recovered(times) => {
                // A worker's first view does not show who joined or left.
                let only_in = |these: &[Member], not: &[Member]| {
                    let only =
                        these.iter().filter(|member| !ran.is_empty() && !not.contains(member));
                    only.map(|member| member.name.clone()).collect()
                };
                worker_stats.recoveries.push(Recovery {
                    view: times.view,
                    at_seconds: started.elapsed().as_secs_f64(),
                    left: only_in(ran, newest),
                    joined: only_in(newest, ran),
                    rollback: times.rollback,
                    load: times.load,
                    replay: times.replay,
                });
                worker_stats
                    .recoveries
                    .drain(..worker_stats.recoveries.len().saturating_sub(TUNING.stats.recoveries));
                ran.clone_from(newest);
            }
            _ => {}
        }
    }

    pub(super) fn read(&self) -> WorkerStats {
        let notes = self.state.lock();
        let mut worker_stats = notes.worker_stats.clone();
        worker_stats.uptime_seconds = notes.started.elapsed().as_secs_f64();
        worker_stats.checkpoint_age_seconds = notes.checkpoint.map(|at| at.elapsed().as_secs_f64());
        let Window { length, samples, .. } = &notes.windows[0];
        let (length, samples, application) = (*length, samples.clone(), notes.application.clone());
        // Release the lock, so that the engine thread does not wait for the counting.
        drop(notes);
        (worker_stats.functions, worker_stats.function_seconds) = self.functions.recent();

        let mut counts = BTreeMap::<_, usize>::new();
        for sample in &samples {
            *counts.entry(sample.entity(&*application)).or_default() += sample.visits;
        }
        let mut counts = Vec::from_iter(counts.into_iter().filter(|(_, count)| *count > 2));
        counts.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
        worker_stats.hottest.extend(counts.into_iter().take(TUNING.stats.hot_entities).map(
            |((entity, key), count)| HotEntity {
                entity: entity.into(),
                key: key.into(),
                visits_per_second: (count * Sample::ONE_IN) as f64 / length.as_secs_f64(),
            },
        ));
        worker_stats
    }
}

#[cfg(test)]
mod tests {
    use super::Activity::{Loading, NeedsView, OutOfMemory, Replaying, Running, Spare};
    use super::*;

    fn is_ready_after(activities: &[Activity]) -> bool {
        let mut readiness = Readiness::default();
        activities.iter().for_each(|activity| readiness.follow(*activity));
        readiness.0
    }

    #[test]
    fn a_member_that_only_stands_by_is_ready() {
        assert!(is_ready_after(&[Spare, Running]));
    }

    #[test]
    fn a_member_is_not_ready_before_it_has_its_partitions() {
        assert!(!is_ready_after(&[]));
        assert!(!is_ready_after(&[Spare, NeedsView, Loading, OutOfMemory, Replaying]));
    }

    #[test]
    fn a_member_stays_ready_until_it_is_evicted() {
        assert!(is_ready_after(&[Running, NeedsView, Loading, Replaying]));
        assert!(!is_ready_after(&[Running, Spare]));
        assert!(!is_ready_after(&[Running, Spare, Loading]));
    }
}
