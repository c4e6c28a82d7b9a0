//! Adds up each function's counts: since the process began for metrics, and recently for the console.

use std::sync::Arc;
use std::time::Instant;

use epochwright_engine::{Application, FunctionStats, StatsByFunction};
use parking_lot::Mutex;

use crate::tuning::TUNING;

#[derive(Clone)]
pub(super) struct FunctionCounts {
    names: Arc<[String]>,
    windows: Arc<Mutex<Windows>>,
}

struct Windows {
    total: Window,
    /// The last complete window, and the current one.
    recent: [Window; 2],
}

#[derive(Clone)]
struct Window {
    began: Instant,
    /// By function ID.
    functions: Vec<FunctionStats>,
}

impl Window {
    fn open(functions: usize) -> Self {
        Self { began: Instant::now(), functions: vec![FunctionStats::default(); functions] }
    }
}

impl FunctionCounts {
    pub(super) fn new(application: &dyn Application) -> Self {
        let names: Arc<[_]> = application.functions().iter().map(ToString::to_string).collect();
        let [total, recent @ ..] = [(); 3].map(|()| Window::open(names.len()));
        Self { names, windows: Arc::new(Mutex::new(Windows { total, recent })) }
    }

    pub(super) fn add(&self, epoch: &StatsByFunction) {
        let Windows { total, recent: [complete, current] } = &mut *self.windows.lock();
        if current.began.elapsed() > TUNING.functions.window {
            *complete = std::mem::replace(current, Window::open(self.names.len()));
        }
        for (function, stats) in &epoch.0 {
            for window in [&mut *total, &mut *current] {
                // A call may name a function that this version no longer has.
                if let Some(sum) = window.functions.get_mut(usize::from(function.0)) {
                    sum.add(stats);
                }
            }
        }
    }

    pub(super) fn totals(&self) -> Vec<(String, FunctionStats)> {
        let functions = self.windows.lock().total.functions.clone();
        self.names.iter().cloned().zip(functions).collect()
    }

    /// The functions that have run recently, and how many seconds that covers.
    pub(super) fn recent(&self) -> (Vec<(String, FunctionStats)>, f64) {
        let [mut sum, current] = self.windows.lock().recent.clone();
        sum.functions.iter_mut().zip(&current.functions).for_each(|(sum, stats)| sum.add(stats));
        let named = self.names.iter().cloned().zip(sum.functions);
        let used = named.filter(|(_, stats)| *stats != FunctionStats::default());
        (used.collect(), sum.began.elapsed().as_secs_f64())
    }
}
