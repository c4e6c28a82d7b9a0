//! Jobs in the kit. Timers run them, so they move only while its time does.

use epochwright_engine::Function;
use epochwright_engine::jobs::{ListedJob, Listing, OPERATOR, Page, TYPE};
use serde_json::json;

use super::cluster::Cluster;
use super::{Kit, Outcome, not_deterministic};

/// In microseconds: how far the time moves between two looks at the jobs.
const STRIDE: u64 = 10_000;

impl Cluster {
    /// Every job that has not finished.
    pub fn list_jobs(&mut self) -> Result<Vec<ListedJob>, Function> {
        let (mut all, mut after) = (Vec::new(), None);
        loop {
            let page = self.ask_type(TYPE, OPERATOR, "list", Listing { after })?;
            let Page { jobs, next } = page.expect("a listing commits");
            all.extend(jobs);
            after = next;
            if after.is_none() {
                return Ok(all);
            }
        }
    }

    /// Moves the time on until each job has finished, is paused or is stuck.
    pub fn run_jobs(&mut self) -> Result<(), Function> {
        while self.list_jobs()?.iter().any(|job| job.stuck.is_none() && job.state != "paused") {
            self.advance(STRIDE)?;
        }
        Ok(())
    }

    /// `function` is `cancel`, `pause`, `resume`, `retry` or `give_up`.
    pub fn change_job(&mut self, function: &str, id: &str) -> Result<Outcome<()>, Function> {
        Ok(self.ask_type::<ListedJob>(TYPE, OPERATOR, function, json!({"id": id}))?.map(drop))
    }
}

impl Kit {
    /// [Advances](Self::advance) the time until each job has finished, is paused or is stuck.
    pub fn run_jobs(&self) {
        self.cluster.borrow_mut().run_jobs().unwrap_or_else(not_deterministic);
    }

    /// The jobs that have not finished, as an operator sees them.
    pub fn jobs(&self) -> Vec<ListedJob> {
        self.cluster.borrow_mut().list_jobs().unwrap_or_else(not_deterministic)
    }

    /// Does what an operator's `jobs cancel` does.
    pub fn cancel_job(&self, id: &str) -> Outcome<()> {
        self.cluster.borrow_mut().change_job("cancel", id).unwrap_or_else(not_deterministic)
    }

    /// Does what an operator's `jobs pause` does.
    pub fn pause_job(&self, id: &str) -> Outcome<()> {
        self.cluster.borrow_mut().change_job("pause", id).unwrap_or_else(not_deterministic)
    }

    /// Does what an operator's `jobs resume` does.
    pub fn resume_job(&self, id: &str) -> Outcome<()> {
        self.cluster.borrow_mut().change_job("resume", id).unwrap_or_else(not_deterministic)
    }

    /// Does what an operator's `jobs retry` does.
    pub fn retry_job(&self, id: &str) -> Outcome<()> {
        self.cluster.borrow_mut().change_job("retry", id).unwrap_or_else(not_deterministic)
    }

    /// Does what an operator's `jobs give-up` does.
    pub fn give_up_job(&self, id: &str) -> Outcome<()> {
        self.cluster.borrow_mut().change_job("give_up", id).unwrap_or_else(not_deterministic)
    }
}
