//! The kit's stand-in for a runner. A test says how each attempt ends, or lets the action itself run.

use epochwright_engine::actions::{
    Claim, Ending, Lease, Listed, Listing, OPERATOR, Page, Problem, Report, Reported, TYPE, Task,
    queue_key, queues_in_use,
};
use epochwright_engine::{Call, Function, actions};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::cluster::Cluster;
use super::{Kit, Outcome, not_deterministic};
use crate::action;

/// An attempt that the kit has claimed.
#[derive(Clone, Serialize, Deserialize)]
pub struct Claimed {
    pub action: String,
    pub attempt: actions::Attempt,
    queue: String,
    lease: u64,
}

/// Each of these fails with a function that turned out not to be deterministic.
impl Cluster {
    /// Claims all the attempts that are due, as far as each action's concurrency allows.
    pub fn claim_attempts(&mut self) -> Result<Vec<Claimed>, Function> {
        let (application, mut all) = (self.application.clone(), Vec::new());
        for action in application.actions() {
            for number in 0..queues_in_use(&action.policy) {
                while let Some(claimed) =
                    self.claim(&action.name, &queue_key(&action.name, number))?
                {
                    all.extend(claimed);
                }
            }
        }
        Ok(all)
    }

    /// Also runs the continuations that are due. `None` if nothing was.
    fn claim(&mut self, action: &str, queue: &str) -> Result<Option<Vec<Claimed>>, Function> {
        let claim = Claim { version: self.application.version().into(), limit: u32::MAX };
        let leases: Vec<Lease> = self.ask(queue, "claim", claim)?.expect("a claim commits");
        let mut claimed = (!leases.is_empty()).then(Vec::new);
        for Lease { id, lease, attempt } in leases {
            let Some(attempt) = attempt else {
                self.report(queue, id, lease, Ending::Skipped)?;
                continue;
            };
            let (action, queue) = (action.into(), queue.into());
            claimed.get_or_insert_default().push(Claimed { action, attempt, queue, lease });
        }
        Ok(claimed)
    }

    /// Reports the ending, and runs the continuations that follow from it.
    pub fn end_attempt(&mut self, claimed: Claimed, ending: Ending) -> Result<(), Function> {
        let Claimed { action, attempt, queue, lease } = claimed;
        let has_result = matches!(ending, Ending::Done(_));
        let reported = self.report(&queue, attempt.id, lease, ending)?;
        if has_result && matches!(reported, Reported::Waiting | Reported::Late) {
            self.run_continuations(&action, &queue)?;
        }
        Ok(())
    }

    /// An `undo` is due only after the claim that ran its `then`, so this takes two.
    fn run_continuations(&mut self, action: &str, queue: &str) -> Result<(), Function> {
        for _ in 0..2 {
            for other in self.claim(action, queue)?.into_iter().flatten() {
                self.report(queue, other.attempt.id, other.lease, Ending::Skipped)?;
            }
        }
        Ok(())
    }

    fn report(
        &mut self,
        queue: &str,
        id: String,
        lease: u64,
        ending: Ending,
    ) -> Result<Reported, Function> {
        let mut report =
            Report { id, lease, ending, aborted: None, restored: 0, continues_later: false };
        Ok(match self.ask(queue, "report", &report)? {
            Ok(reported) => reported,
            Err(abort) => {
                report.aborted = Some(Problem::new(&abort.code, &abort.message));
                self.ask(queue, "report", &report)?.expect("it calls no continuation")
            }
        })
    }

    /// Every action that has not finished.
    pub fn list_actions(&mut self) -> Result<Vec<Listed>, Function> {
        let mut all = Vec::new();
        for stuck in [true, false].into_iter().take(2 * self.application.actions().len()) {
            let mut after = None;
            loop {
                let listing = Listing { stuck, after, ..Listing::default() };
                let page: Page = self.ask(OPERATOR, "list", listing)?.expect("a listing commits");
                all.extend(page.actions);
                after = page.next;
                if after.is_none() {
                    break;
                }
            }
        }
        Ok(all)
    }

    /// `function` is `retry` or `give_up`.
    pub fn change_action(&mut self, function: &str, id: &str) -> Result<Outcome<()>, Function> {
        let changed: Outcome<Listed> = self.ask(OPERATOR, function, json!({"id": id}))?;
        let application = self.application.clone();
        let is_changed = |name: &str| changed.as_ref().is_ok_and(|it| it.action == name);
        for action in application.actions().iter().filter(|it| is_changed(&it.name)) {
            for number in 0..queues_in_use(&action.policy) {
                self.run_continuations(&action.name, &queue_key(&action.name, number))?;
            }
        }
        Ok(changed.map(drop))
    }

    /// The action itself, without a time limit.
    pub fn perform(&self, claimed: &Claimed) -> Task<Ending> {
        let action = self.application.actions().iter().position(|it| it.name == claimed.action);
        let never = Box::pin(std::future::pending());
        self.application.perform(action.expect("it was claimed"), claimed.attempt.clone(), never)
    }

    fn ask<T: DeserializeOwned>(
        &mut self,
        key: &str,
        function: &str,
        arguments: impl Serialize,
    ) -> Result<Outcome<T>, Function> {
        self.ask_type(TYPE, key, function, arguments)
    }

    /// Calls a function of one of the runtime's own types.
    pub(super) fn ask_type<T: DeserializeOwned>(
        &mut self,
        entity: &str,
        key: &str,
        function: &str,
        arguments: impl Serialize,
    ) -> Result<Outcome<T>, Function> {
        let arguments = &serde_json::to_vec(&arguments).expect("a vector takes any write");
        let outcome = match self.submit(Call { entity, key, function, arguments }) {
            Ok(ticket) => self.finish(ticket)?.outcome,
            Err(refusal) => Err(refusal),
        };
        Ok(outcome.map(|json| serde_json::from_slice(&json).expect("the engine wrote it")))
    }
}

/// An attempt that has begun, and that the test ends. One that is dropped is lost, as in a crash.
pub struct OpenAttempt<'a> {
    /// The action's name.
    pub action: String,
    /// The action's ID.
    pub id: String,
    /// From 1.
    pub number: u32,
    /// The arguments by name.
    pub args: Value,
    kit: &'a Kit,
    claimed: Claimed,
}

impl OpenAttempt<'_> {
    /// Ends it as if the action had returned this.
    pub fn succeed<T: crate::Value>(self, result: T) {
        self.end(action::ending(Ok(result)));
    }

    /// Ends it as if the action had failed like this.
    pub fn fail(self, error: action::Error) {
        self.end(error.0);
    }

    /// Ends it as if its time had run out.
    pub fn time_out(self) {
        self.end(Ending::timed_out());
    }

    /// Runs the action itself, without a time limit.
    pub async fn run(self) {
        let running = self.kit.cluster.borrow().perform(&self.claimed);
        self.end(running.await);
    }

    fn end(self, ending: Ending) {
        let mut cluster = self.kit.cluster.borrow_mut();
        cluster.end_attempt(self.claimed, ending).unwrap_or_else(not_deterministic);
    }
}

impl Kit {
    /// Begins the attempts that are due, for the test to end. No action runs by itself. After an attempt
    /// that failed, [`advance`](Self::advance) past its backoff to get the next.
    pub fn attempts(&self) -> Vec<OpenAttempt<'_>> {
        let claimed = self.cluster.borrow_mut().claim_attempts().unwrap_or_else(not_deterministic);
        let open = |claimed: Claimed| OpenAttempt {
            action: claimed.action.clone(),
            id: claimed.attempt.id.clone(),
            number: claimed.attempt.number,
            args: serde_json::from_str(&claimed.attempt.arguments).expect("they are JSON"),
            kit: self,
            claimed,
        };
        claimed.into_iter().map(open).collect()
    }

    /// [Runs](OpenAttempt::run) attempts one by one, until none is due.
    pub async fn run_actions(&self) {
        while let due = self.attempts()
            && !due.is_empty()
        {
            for attempt in due {
                attempt.run().await;
            }
        }
    }

    /// The actions that have not finished, as an operator sees them.
    pub fn actions(&self) -> Vec<Listed> {
        self.cluster.borrow_mut().list_actions().unwrap_or_else(not_deterministic)
    }

    /// Does what an operator's `actions retry` does.
    pub fn retry_action(&self, id: &str) -> Outcome<()> {
        self.cluster.borrow_mut().change_action("retry", id).unwrap_or_else(not_deterministic)
    }

    /// Does what an operator's `actions give-up` does.
    pub fn give_up_action(&self, id: &str) -> Outcome<()> {
        self.cluster.borrow_mut().change_action("give_up", id).unwrap_or_else(not_deterministic)
    }
}
