//! How busy this worker is, and with which partitions.

use std::time::Duration;

use crate::Load;
use crate::tuning::TUNING;
use crate::worker::{Context, Effect, Observation};

#[derive(Default)]
pub(crate) struct LoadMeter {
    since: Duration,
    worked: Duration,
    /// The work since the last epoch began. It excludes reads, or heavy read traffic would make
    /// epochs take ever fewer calls. Reads count as waiting instead, which makes epochs larger.
    pub(crate) epoch_work: Duration,
    /// The time that is added next was spent on reads, or on standbys.
    pub(crate) is_side_work: bool,
    /// In the last whole window, which may have been in an earlier view.
    busy_permille: u32,
}

impl LoadMeter {
    pub(crate) fn add(&mut self, time: Duration) {
        self.worked += time;
        if !std::mem::take(&mut self.is_side_work) {
            self.epoch_work += time;
        }
    }

    /// A recovery's work says nothing about the load.
    pub(crate) fn restart(&mut self, cx: &mut Context) {
        cx.engine.take_work();
        self.epoch_work = Duration::ZERO;
        (self.since, self.worked) = (cx.now.elapsed, Duration::ZERO);
    }

    /// Returns the thousandths of its time that this worker has recently been busy.
    pub(crate) fn read(&mut self, cx: &mut Context) -> u32 {
        let now = cx.now.elapsed;
        if now - self.since >= TUNING.worker.load_window {
            let seconds = (now - std::mem::replace(&mut self.since, now)).as_secs_f32();
            let busy = (std::mem::take(&mut self.worked).as_secs_f32() / seconds).min(1.0);
            self.busy_permille = (busy * 1000.0) as u32;
            let rate = |(partition, work)| (partition, work as f32 / seconds);
            let work = cx.engine.take_work().into_iter().map(rate).collect();
            // A worker with more partitions keeps fewer replies of each in memory.
            let held =
                cx.engine.partitions().map(|it| (it.fixed_bytes() - it.reply_bytes()) as u64);
            let (view, held_bytes) = (cx.history.view_number(), held.sum());
            let load = Load { view, busy, held_bytes, work };
            cx.effects.push_back(Effect::Observe(Observation::Load(load)));
        }
        self.busy_permille
    }
}
