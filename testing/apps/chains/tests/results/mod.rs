//! Upgrades while an action has a result, or may yet get one.

use epochwright::{Attempt, Result, abort, action};
use serde_json::{Value, json};

use super::*;

/// An application whose `set` starts an action with this result, for a continuation with this parameter.
macro_rules! paying {
    ($result:ty $(, $parameter:ident)?) => {{
        #[action]
        async fn charge(_: Attempt) -> action::Result<$result> {
            Err(action::Error::unknown("the test reports for it"))
        }

        #[entity]
        struct Order;

        #[functions]
        impl Order {
            pub fn set(&self, value: u8) -> u8 {
                self.start(charge().then(Self::settle));
                value
            }

            #[internal]
            pub fn settle(&self $(, $parameter: $result)?) -> Result<()> {
                $(let _ = $parameter;)?
                abort("closed", "")
            }
        }

        application!(Order; actions = [charge]).with_version(stringify!($result $($parameter)?))
    }};
}

#[value]
enum Verdict {
    Yes,
    No,
}

mod wider {
    #[epochwright::value]
    pub enum Verdict {
        Yes,
        No,
        Perhaps,
    }
}

#[value]
enum Swapped {
    #[serde(rename = "No")]
    Yes,
    #[serde(rename = "Yes")]
    No,
}

/// A cluster whose one attempt is running, or is stuck with this result.
fn attempted(first: Application, result: Option<&str>) -> Cluster {
    let mut cluster = Cluster::new(first, "1");
    let version = cluster.engines.engines[0].application().version().to_owned();
    let mut ask = |function, arguments: Value| {
        cluster.call_at(("$actions", "charge/0"), function, &arguments.to_string())
    };
    let leases: Value = ask("claim", json!({"version": version, "limit": 1})).parse().unwrap();
    if let Some(result) = result {
        let report = json!({
            "id": leases[0]["id"],
            "lease": leases[0]["lease"],
            "ending": {"done": result},
            "aborted": {"code": "closed", "message": ""},
            "restored": 0,
        });
        assert_eq!(ask("report", report), r#""stuck""#);
    }
    cluster
}

#[test]
fn the_result_of_a_running_attempt_keeps_its_type() {
    let reason = "may still report a result";
    let mut cluster = attempted(paying!(u64, receipt), None);
    cluster.refuse(paying!(String, receipt), reason);
    cluster.refuse(paying!(u8, receipt), reason);
    cluster.refuse(paying!(Vec<u64>, receipt), reason);
    cluster.upgrade(paying!(u64, number));

    attempted(paying!(u64), None).refuse(paying!(bool, receipt), reason);
    let mut cluster = attempted(paying!(Verdict, answer), None);
    cluster.refuse(paying!(Swapped, answer), reason);
    cluster.upgrade(paying!(Verdict, verdict)).upgrade(paying!(wider::Verdict, verdict));
    cluster.refuse(paying!(Verdict, verdict), reason);
}

#[test]
fn a_stored_result_keeps_its_meaning_under_any_parameter() {
    let mut cluster = attempted(paying!(Verdict, answer), Some(r#""No""#));
    cluster.refuse(paying!(Swapped, verdict), "would be misread");
    cluster.upgrade(paying!(wider::Verdict, verdict)).upgrade(paying!(Verdict));
    cluster.refuse(paying!(Swapped, answer), "did not take its result before");
}

#[test]
fn a_result_does_not_count_for_an_action_that_has_had_no_attempt_here() {
    let mut lost = Cluster::new(paying!(Verdict, answer), "1");
    let list = |it: &mut Cluster| it.call_at(("$actions", "all"), "list", "{}").parse::<Value>();
    let id = &list(&mut lost).unwrap()["actions"][0]["id"];
    let restored = lost.upgrade(paying!(Swapped, answer));
    let report = json!({"id": id, "lease": 7, "ending": {"done": r#""No""#}, "restored": 0});
    restored.call_at(("$actions", "charge/0"), "report", &report.to_string());
    assert_eq!(list(restored).unwrap()["actions"][0].get("result"), None);
}

#[test]
fn the_result_of_a_running_attempt_gets_no_new_validator() {
    macro_rules! receipt {
        ($module:ident $(, $most:literal)?) => {
            mod $module {
                #[epochwright::value]
                $(#[serde(try_from = "u64")] #[doc = stringify!($most)])?
                pub struct Receipt(u64);

                $(impl TryFrom<u64> for Receipt {
                    type Error = &'static str;

                    fn try_from(number: u64) -> Result<Self, Self::Error> {
                        (number <= $most).then_some(Self(number)).ok_or("too large")
                    }
                })?
            }
        };
    }
    receipt!(any);
    receipt!(small, 1000);
    receipt!(tiny, 10);
    let is_refused = |cluster: &mut Cluster, next| {
        cluster
            .try_as_it_is(Arc::new(next))
            .is_err_and(|it| it.contains("may still report a result"))
    };
    assert!(is_refused(
        &mut attempted(paying!(any::Receipt, it), None),
        paying!(small::Receipt, it)
    ));
    let mut cluster = attempted(paying!(small::Receipt, it), None);
    assert!(is_refused(&mut cluster, paying!(tiny::Receipt, it)));
    cluster.upgrade(paying!(small::Receipt, receipt)).upgrade(paying!(any::Receipt, it));
}

#[test]
fn a_stuck_action_from_a_backup_is_not_called_refused() {
    let mut cluster = Cluster::new(paying!(u64), "1");
    let version = cluster.engines.engines[0].application().version().to_owned();
    let mut ask = |key, function, arguments: Value| -> Value {
        cluster.call_at(("$actions", key), function, &arguments.to_string()).parse().unwrap()
    };
    let lease = &ask("charge/0", "claim", json!({"version": version, "limit": 1}))[0];
    let (id, ending) = (&lease["id"], json!({"refused": {"code": "declined", "message": ""}}));
    let report = json!({"id": id, "lease": lease["lease"], "ending": ending, "restored": 0});
    assert_eq!(ask("charge/0", "report", report), "stuck");
    for restored in [0, 1] {
        let page = ask("all", "list", json!({"stuck": true, "restored": restored}));
        assert_eq!(page["actions"][0]["failure"]["refused"], restored == 0);
    }
    assert_eq!(
        ask("all", "give_up", json!({"id": id, "restored": 1}))["failure"]["refused"],
        false
    );
}
