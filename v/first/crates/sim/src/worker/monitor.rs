//! An erratic clock for the engine, whose decisions by it must reach a replay through the log.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use epochwright_engine::testing::Dice;
use epochwright_engine::{Function, Monitor};

pub(super) struct Erratic {
    dice: RefCell<Dice>,
    longest_tick_micros: u64,
    elapsed: Cell<Duration>,
}

impl Erratic {
    pub(super) fn new(mut dice: Dice) -> Self {
        let longest_tick_micros = [2, 100, 10_000][dice.below(3) as usize];
        Self { dice: dice.into(), longest_tick_micros, elapsed: Cell::default() }
    }
}

impl Monitor for Erratic {
    fn elapsed(&self) -> Duration {
        let tick = Duration::from_micros(self.dice.borrow_mut().below(self.longest_tick_micros));
        self.elapsed.update(|elapsed| elapsed + tick);
        self.elapsed.get()
    }

    fn repeat_one_in(&self) -> u32 {
        16
    }

    fn diverged(&self, function: &Function) {
        panic!("{function:?} is deterministic, and was reported not to be");
    }
}
