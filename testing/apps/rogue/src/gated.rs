//! Functions that are slow until a file exists.

use std::path::Path;
use std::time::Duration;

use epochwright::{Result, entity, functions};

use crate::Rogue;

#[entity]
pub struct Gated {
    passed: i64,
}

#[functions]
impl Gated {
    /// It also leaves its process ID beside the gate. Its loop can be interrupted.
    fn wait(&self, gate: &str) {
        std::fs::write(Path::new(gate).with_extension("pid"), std::process::id().to_string())
            .unwrap();
        while !Path::new(gate).exists() {
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    pub fn pass(&mut self, gate: &str) -> i64 {
        self.wait(gate);
        self.passed += 1;
        self.passed
    }

    pub fn pass_later(&self, gate: &str) {
        self.after(Duration::ZERO).pass(gate);
    }

    pub fn relay(&self, gate: &str, to: &str) -> Result<()> {
        self.entity::<Gated>(to).pass(gate)?;
        Ok(())
    }

    pub fn passed(&self) -> i64 {
        self.passed
    }

    pub fn add_after(&self, gate: &str, to: &str) -> Result<i64> {
        self.wait(gate);
        self.entity::<Rogue>(to).add()
    }

    pub fn copy(&mut self, gate: &str, from: &str) -> Result<i64> {
        self.passed = self.entity::<Rogue>(from).look("none")?;
        self.wait(gate);
        Ok(self.passed)
    }

    pub fn look_around(&self, gate: &str, at: &str) -> Result<(i64, i64)> {
        let before = self.entity::<Rogue>(at).look("none")?;
        self.wait(gate);
        Ok((before, self.entity::<Rogue>(at).look("none")?))
    }
}
