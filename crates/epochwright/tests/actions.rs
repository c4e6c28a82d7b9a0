//! Actions in the test kit.

use std::time::Duration;

use epochwright::testing::{Kit, OpenAttempt, json};
use epochwright::{Attempt, Failure, Result, abort, action, application, entity, functions};

const LONG: Duration = Duration::from_secs(3600);

#[action(attempts = 3, concurrency = 2)]
async fn charge(attempt: Attempt, card: &str) -> action::Result<u64> {
    match card {
        "stolen" => Err(action::Error::refused("stolen", "")),
        "panics" => panic!("a bug"),
        digits => Ok(digits.parse::<u64>()? + u64::from(attempt.number)),
    }
}

#[action(concurrency = 1000)]
async fn notify(_: Attempt) -> action::Result<()> {
    Ok(())
}

#[entity]
pub struct Order {
    is_closed: bool,
    heard: Vec<String>,
}

#[functions]
impl Order {
    pub fn pay(&self, card: &str) -> String {
        self.start(charge(card).then(Self::settle).failed(Self::decline))
    }

    pub fn pay_or_undo(&self) {
        self.start(charge("1").then(Self::settle).undo(Self::give_back));
    }

    pub fn pay_and_abort(&self) -> Result<()> {
        self.pay("1");
        abort("no", "")
    }

    pub fn pay_with_a_helper(&self) {
        self.start(charge("1").then(Self::helper));
    }

    pub fn notify(&self, count: u32) {
        (0..count).for_each(|_| drop(self.start(notify())));
    }

    #[internal]
    pub fn settle(&mut self, receipt: u64) -> Result<()> {
        self.heard.push(format!("paid {receipt}"));
        if self.is_closed { abort("closed", "") } else { Ok(()) }
    }

    #[internal]
    pub fn decline(&mut self, failure: Failure) {
        let kind = if failure.refused { "refused" } else { "unknown" };
        self.heard.push(format!("{kind} {}", failure.code));
    }

    #[internal]
    pub fn give_back(&mut self, receipt: u64) {
        self.heard.push(format!("undone {receipt}"));
    }

    fn helper(&self) {}

    pub fn close(&mut self, is_closed: bool) {
        self.is_closed = is_closed;
    }

    pub fn remove(&mut self) {
        self.delete();
    }

    pub fn heard(&self) -> Vec<String> {
        self.heard.clone()
    }
}

fn kit() -> Kit {
    Kit::new(application!(Order; actions = [charge, notify]))
}

fn only(kit: &Kit) -> OpenAttempt<'_> {
    let mut attempts = kit.attempts();
    assert_eq!(attempts.len(), 1);
    attempts.remove(0)
}

fn heard(kit: &Kit, key: &str) -> Vec<String> {
    kit.entity::<Order>(key).heard().unwrap()
}

#[tokio::test]
async fn the_action_itself_decides_which_continuation_runs() {
    let kit = kit();
    for card in ["41", "stolen", "panics", "no number"] {
        kit.entity::<Order>(card).pay(card).unwrap();
    }
    kit.entity::<Order>("aborted").pay_and_abort().unwrap_err();
    for _ in 0..3 {
        kit.run_actions().await;
        kit.advance(LONG);
    }
    let all =
        ["41", "stolen", "panics", "no number", "aborted"].map(|key| heard(&kit, key).join(","));
    assert_eq!(all, ["paid 42", "refused stolen", "unknown panic", "unknown error", ""]);
    assert!(kit.actions().is_empty());
}

#[test]
fn every_attempt_has_the_same_id_and_waits_longer() {
    let kit = kit();
    let id = kit.entity::<Order>("1").pay("7").unwrap();
    for (number, longest) in [(1, 1000), (2, 2000), (3, 0)] {
        let attempt = only(&kit);
        assert_eq!(
            (&attempt.id, attempt.number, &attempt.args),
            (&id, number, &json!({"card": "7"}))
        );
        attempt.fail(action::Error::try_later("busy"));
        kit.advance(Duration::from_millis(longest * 49 / 100));
        assert!(kit.attempts().is_empty());
        kit.advance(Duration::from_millis(longest * 51 / 100));
    }
    assert_eq!(heard(&kit, "1"), ["refused try_later"]);
    assert_ne!(kit.entity::<Order>("1").pay("7").unwrap(), id);
}

#[test]
fn a_refusal_after_a_timeout_or_a_crash_is_unknown() {
    for is_timeout in [true, false] {
        let kit = kit();
        kit.entity::<Order>("1").pay("7").unwrap();
        Some(only(&kit)).filter(|_| is_timeout).into_iter().for_each(OpenAttempt::time_out);
        kit.advance(LONG);
        let next = kit.attempts().pop().unwrap_or_else(|| {
            kit.advance(LONG);
            only(&kit)
        });
        next.fail(action::Error::refused("declined", ""));
        assert_eq!(heard(&kit, "1"), ["unknown declined"]);
    }
}

#[test]
fn a_late_result_counts_once() {
    let kit = kit();
    kit.entity::<Order>("1").pay("7").unwrap();
    let frozen = only(&kit);
    kit.advance(LONG);
    assert!(kit.attempts().is_empty());
    kit.advance(LONG);
    let second = only(&kit);
    frozen.succeed(1u64);
    second.succeed(2u64);
    assert_eq!(heard(&kit, "1"), ["paid 1"]);
}

#[test]
fn a_result_whose_continuation_aborts_is_undone_or_kept() {
    let kit = kit();
    let (kept, undone) = (kit.entity::<Order>("kept"), kit.entity::<Order>("undone"));
    let id = kept.pay("7").unwrap();
    undone.pay_or_undo().unwrap();
    kept.close(true).and(undone.close(true)).unwrap();
    kit.attempts().into_iter().for_each(|attempt| attempt.succeed(5u64));
    assert_eq!((heard(&kit, "kept").len(), heard(&kit, "undone")), (0, vec!["undone 5".into()]));

    let [stuck] = &kit.actions()[..] else { panic!("one is stuck") };
    let shown = (&*stuck.state, &*stuck.key, stuck.result.as_ref().unwrap().get());
    assert_eq!((shown, &*stuck.aborted.as_ref().unwrap().code), (("stuck", "kept", "5"), "closed"));
    kit.retry_action(&id).unwrap();
    assert_eq!(kit.actions()[0].state, "stuck");
    kept.close(false).unwrap();
    kit.retry_action(&id).unwrap();
    assert_eq!(heard(&kit, "kept"), ["paid 5"]);
    assert_eq!(kit.retry_action(&id).unwrap_err().code, "unknown_action");
}

#[test]
fn no_continuation_but_undo_runs_on_an_entity_that_was_deleted() {
    for (ending, stuck, expected) in
        [(0, 0, vec!["undone 5"]), (1, 1, vec![]), (2, 0, vec![]), (3, 1, vec![])]
    {
        let kit = kit();
        let order = kit.entity::<Order>("1");
        if ending == 0 {
            order.pay_or_undo().unwrap()
        } else {
            drop(order.pay("7"))
        }
        order.remove().unwrap();
        order.close(false).unwrap();
        match ending {
            0 | 1 => only(&kit).succeed(5u64),
            2 => only(&kit).fail(action::Error::refused("declined", "")),
            _ => kit.give_up_action(&kit.actions()[0].id).unwrap(),
        }
        assert_eq!(heard(&kit, "1"), expected);
        let codes = Vec::from_iter(kit.actions().into_iter().map(|it| it.aborted.unwrap().code));
        assert_eq!(codes, vec!["entity_deleted"; stuck]);
    }
}

#[test]
fn an_operator_gives_up_or_tries_anew() {
    let kit = kit();
    let id = kit.entity::<Order>("1").pay("7").unwrap();
    kit.give_up_action(&id).unwrap();
    assert_eq!(heard(&kit, "1"), ["unknown given_up"]);

    kit.entity::<Order>("2").notify(1).unwrap();
    for _ in 0..2 {
        let attempt = only(&kit);
        let id = attempt.id.clone();
        attempt.fail(action::Error::refused("no", ""));
        assert_eq!(kit.actions()[0].state, "stuck");
        kit.retry_action(&id).unwrap();
    }
    only(&kit).fail(action::Error::refused("no", ""));
    kit.give_up_action(&kit.actions()[0].id).unwrap();
    assert!(kit.actions().is_empty());
}

#[test]
fn all_queues_together_run_as_many_as_the_concurrency_and_list_them_all() {
    let kit = kit();
    kit.entity::<Order>("1").notify(2000).unwrap();
    let first = kit.attempts();
    assert_eq!((first.len(), kit.attempts().len()), (1000, 0));
    let ids = std::collections::BTreeSet::from_iter(kit.actions().into_iter().map(|it| it.id));
    assert_eq!(ids.len(), 2000);
    first.into_iter().take(3).for_each(|attempt| attempt.succeed(()));
    assert_eq!(kit.attempts().len(), 3);
}

#[test]
fn a_mistake_in_starting_one_aborts_with_advice() {
    let code = |outcome: Result<(), epochwright::testing::Refusal>| outcome.unwrap_err().code;
    assert_eq!(code(kit().entity::<Order>("1").pay_with_a_helper()), "bad_continuation");
    assert_eq!(
        code(kit().entity::<Order>("1").pay(&"7".repeat(70_000)).map(drop)),
        "action_too_large"
    );
    assert_eq!(
        code(Kit::new(application!(Order)).entity::<Order>("1").notify(1)),
        "unlisted_action"
    );
}

pub mod large {
    use super::*;

    #[action(concurrency = 127)]
    async fn send(_: Attempt, seats: Vec<String>) -> action::Result<Vec<String>> {
        Ok(seats)
    }

    #[entity]
    pub struct Party {}

    #[functions]
    impl Party {
        pub fn go(&self, seats: usize) {
            self.start(send(vec![String::new(); seats]).then(Self::lapse).undo(Self::lapse));
        }

        #[internal]
        pub fn lapse(&self) -> Result<()> {
            abort("lapsed", "")
        }
    }

    #[test]
    fn many_actions_with_large_results_are_claimed_and_listed() {
        let kit = Kit::new(application!(Party; actions = [send]));
        (0..110).for_each(|n| kit.entity::<Party>(&n.to_string()).go(20_000).unwrap());
        kit.attempts().into_iter().for_each(|it| it.succeed(vec!["\"".repeat(32_000)]));
        assert_eq!(kit.actions().iter().filter(|it| it.state == "stuck").count(), 110);
    }
}

pub mod orphans {
    use super::*;

    #[entity]
    pub struct Ticket {
        is_sold: bool,
    }

    #[functions]
    impl Ticket {
        pub fn sell(&mut self) {
            self.start(charge("1").then(Self::sold).undo(Self::remind));
        }

        pub fn remove(&mut self) {
            self.delete();
        }

        #[internal]
        pub fn sold(&mut self, receipt: u64) {
            self.is_sold = receipt > 0;
        }

        #[internal]
        pub fn remind(&self, receipt: u64) -> Result<()> {
            if receipt == 0 {
                return abort("last", "");
            }
            self.after(LONG).remind(receipt - 1);
            Ok(())
        }
    }

    #[test]
    fn the_marked_timers_of_a_deleted_entity_run_once_with_their_arguments() {
        let kit = Kit::new(application!(Ticket; actions = [charge]));
        let ticket = kit.entity::<Ticket>("1");
        ticket.sell().and_then(|()| ticket.remove()).unwrap();
        only(&kit).succeed(3u64);
        kit.advance(LONG * 2 + LONG / 2);
        assert!(kit.events("failed_timers").is_empty());
        kit.advance(LONG * 3);
        let [failure] = &kit.events("failed_timers")[..] else { panic!("the last one aborts") };
        assert!(failure.value.get().contains(r#""args":{"receipt":0}"#), "{}", failure.value);
    }
}
