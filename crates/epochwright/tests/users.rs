//! Marks and callers in the test kit.

use std::time::Duration;

use epochwright::testing::{Kit, Outcome, json};
use epochwright::{
    Attempt, Caller, Result, SortedMap, abort, action, application, entity, functions,
};

#[action]
async fn ping(_: Attempt) -> action::Result<()> {
    Ok(())
}

#[entity]
pub struct Fan {
    seen: Vec<String>,
    friends: SortedMap<String, ()>,
}

#[functions]
impl Fan {
    #[open_to(OWNER, role("support"))]
    pub fn visit(&mut self, friends: Vec<String>) -> Result<()> {
        for friend in friends {
            self.entity::<Fan>(&friend).note()?;
            self.friends.insert(friend, ());
        }
        Ok(())
    }

    #[open_to(SIGNED_IN)]
    pub fn later(&self) {
        self.after(Duration::from_secs(1)).note();
        self.start(ping().then(Self::note));
        self.for_each::<Fan>(self.friends.all()).then(Self::note).note();
    }

    #[open_to(claim("tier", "gold"))]
    pub fn pay(&self, from: &str) -> Result<()> {
        if self.caller().subject() == Some(from) { Ok(()) } else { abort("not_yours", "") }
    }

    #[open_to(ANYONE)]
    #[read_only]
    pub fn is_anonymous(&self) -> bool {
        self.caller() == Caller::Anonymous
    }

    #[open_to(ANYONE)]
    pub fn note(&mut self) {
        let caller = format!("{:?}", self.caller());
        self.seen.push(caller);
    }

    pub fn seen(&self) -> Vec<String> {
        self.seen.clone()
    }
}

fn kit() -> Kit {
    Kit::new(application!(Fan; actions = [ping]))
}

fn code<T>(outcome: Outcome<T>) -> String {
    outcome.err().map_or("committed".into(), |refusal| refusal.code)
}

#[test]
fn only_the_marks_of_the_named_function_count() {
    let kit = kit();
    let visitors = [
        kit.anonymous(),
        kit.user("ada"),
        kit.user("bo"),
        kit.user_with_claims("cy", json!({"roles": ["support"], "tier": "gold"})),
    ];
    let [no, yes] = ["forbidden", "committed"];
    for (function, arguments, expected) in [
        ("visit", json!({"friends": ["bo"]}), [no, yes, no, yes]),
        ("later", json!({}), [no, yes, yes, yes]),
        ("pay", json!({"from": "cy"}), [no, no, no, yes]),
        ("pay", json!({"from": "ada"}), [no, no, no, "not_yours"]),
        ("is_anonymous", json!({}), [yes; 4]),
        ("note", json!({}), [no; 4]),
        ("seen", json!({}), [no; 4]),
        ("absent", json!({}), [no; 4]),
    ] {
        let codes =
            visitors.each_ref().map(|it| code(it.call("fan", "ada", function, arguments.clone())));
        assert_eq!(codes, expected, "{function}");
    }
    let asked = visitors.map(|it| it.entity::<Fan>("ada").is_anonymous().unwrap());
    assert_eq!(asked, [true, false, false, false]);
}

#[test]
fn callees_on_any_worker_see_the_first_caller_also_when_calls_collide() {
    let (kit, friends) = (kit(), Vec::from_iter((0..8).map(|n| n.to_string())));
    let visit = |name: &'static str| {
        (kit.user(name).queue::<Fan>(name).visit(friends.clone()), format!("User({name:?})"))
    };
    let mut visits = Vec::from(["ada", "bo", "cy"].map(visit));
    visits.push((kit.queue::<Fan>("di").visit(friends.clone()), "Token".into()));
    visits.sort_by_key(|(call, _)| call.position().unwrap());
    for friend in &friends {
        let seen = kit.entity::<Fan>(friend).seen().unwrap();
        assert!(seen.iter().eq(visits.iter().map(|(_, caller)| caller)), "{seen:?}");
    }
}

#[test]
fn timers_jobs_and_continuations_are_the_systems() {
    let kit = kit();
    let ada = kit.user("ada").entity::<Fan>("ada");
    ada.visit(vec!["bo".into()]).unwrap();
    ada.later().unwrap();
    kit.attempts().into_iter().for_each(|attempt| attempt.succeed(()));
    kit.run_jobs();
    kit.advance(Duration::from_secs(1));
    assert_eq!(kit.entity::<Fan>("ada").seen().unwrap(), ["System"; 3]);
    assert_eq!(kit.entity::<Fan>("bo").seen().unwrap(), ["User(\"ada\")", "System"]);
}
