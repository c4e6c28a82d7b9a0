//! The usual run, with indexes, which an operator builds again while their entities change.
//!
//! The oracle checks that all this is serializable, but it runs the same code for indexes. So some
//! transactions read both an index and every entity, and the two must agree.

mod club;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use epochwright_engine::indexes::{CATALOG, ListedIndex, Query, TYPE};
use futures::FutureExt;
use futures::future::{join, join_all, join3};
use serde_json::{Value, json};

use self::club::{Club, INDEXES, MEMBERS, key};
use crate::world::World;
use crate::{Run, scenario};

/// After the audit, all builds must finish within this much of the cluster's time.
const FINISH_TIMEOUT: Duration = Duration::from_secs(60);
const CITIES: usize = 3;

/// Runs one seed. `trace` prints what happens.
pub fn indexes(seed: u64, trace: bool) -> Run {
    run(seed, trace, |_| {})
}

fn run(seed: u64, trace: bool, adjust: fn(&mut World)) -> Run {
    let play = async |world: Rc<World>| {
        let office = Office { world: world.clone(), requests: Cell::new(0) };
        let edits = join_all((0..4).map(|_| office.edit()));
        let audits = join_all((0..INDEXES.len()).map(|index| office.watch(index)));
        let work = join3(edits, audits, office.enrol()).shared();
        let check = async {
            work.clone().await;
            let _watchdog = scenario::start_watchdog(&office.world, 4 * FINISH_TIMEOUT);
            join_all((0..INDEXES.len()).map(|index| office.audit_at_last(index))).await;
        };
        join(scenario::play_and_then(world, check), work.clone()).await;
    };
    let configure = |world: &mut World| {
        world.config.extension = Some(Club::around);
        adjust(world);
    };
    crate::simulate(seed, trace, configure, play)
}

struct Office {
    world: Rc<World>,
    requests: Cell<u64>,
}

impl Office {
    async fn call(&self, path: [&str; 3], arguments: Value) -> Value {
        let answer = crate::actions::call(&self.world, &self.requests, path, arguments).await;
        answer.unwrap_or_else(|problem| {
            match &*problem.code {
                "duplicate" => self.world.count("indexes: duplicates refused"),
                _ => self.world.fail(format!("{path:?} has aborted with {problem:?}")),
            }
            Value::Null
        })
    }

    async fn enrol(&self) {
        let enrol = async |member| {
            self.call(["member", &key(member), "set"], json!({"card": member})).await
        };
        join_all((0..MEMBERS).map(enrol)).await;
    }

    async fn edit(&self) {
        let world = &self.world;
        while world.is_fault_period() {
            let (function, arguments) = match world.below(8) {
                0 => ("leave", json!({})),
                1 => ("renew", json!({"city": world.below(CITIES)})),
                2 => ("hand_over", json!({"card": null, "to": key(world.below(MEMBERS))})),
                3 => ("set", json!({"visits": 1})),
                4 | 5 => ("set", json!({"city": world.below(CITIES)})),
                _ => ("set", json!({"card": world.below(MEMBERS)})),
            };
            self.call(["member", &key(world.below(MEMBERS)), function], arguments).await;
            world.sleep_random(0..200).await;
        }
    }

    async fn watch(&self, index: usize) {
        let world = &self.world;
        while world.is_fault_period() {
            world.sleep_random(0..1500).await;
            if world.one_in(4) {
                let name = json!({"index": format!("member.{}", INDEXES[index].0)});
                // A second build often overtakes the first.
                for _ in 0..=world.below(2) {
                    self.call([TYPE, CATALOG, "rebuild"], name.clone()).await;
                    world.sleep_random(0..40).await;
                }
                world.count("indexes: rebuilt");
            }
            if self.is_ready(index).await {
                self.audit(index, world.one_in(2)).await;
            }
        }
    }

    async fn is_ready(&self, index: usize) -> bool {
        let listed = self.call([TYPE, CATALOG, "list"], json!({})).await;
        let listed: Vec<ListedIndex> = serde_json::from_value(listed).unwrap_or_default();
        listed.iter().any(|it| it.name.ends_with(INDEXES[index].0) && it.state == "ready")
    }

    /// After wrong clocks, the cluster's time may wait for the right ones, and a build with it.
    async fn audit_at_last(&self, index: usize) {
        let (world, began) = (&self.world, self.world.cluster_time());
        let deadline = world.scheduler.now() + FINISH_TIMEOUT;
        while world.scheduler.now() < deadline {
            if self.is_ready(index).await {
                return self.audit(index, false).await;
            }
            world.sleep_random(500..1500).await;
        }
        if world.cluster_time() - began > FINISH_TIMEOUT.as_micros() as u64 / 2 {
            world.fail("the build of an index never finishes".into());
        }
    }

    async fn audit(&self, index: usize, has_prefix: bool) {
        let (world, (name, fields)) = (&self.world, INDEXES[index]);
        let query = Query {
            prefix: Vec::from_iter(
                (has_prefix && !fields.is_empty()).then(|| world.below(CITIES).into()),
            ),
            descending: world.one_in(2),
            limit: Some(10 + world.below(MEMBERS) as u32),
            ..Query::default()
        };
        let arguments = json!({"index": index, "query": query, "city": world.below(CITIES)});
        let answer = self.call(["member", &key(world.below(MEMBERS)), "audit"], arguments).await;
        let (found, expected) = (&answer[0], &answer[1]);
        let has_duplicate =
            expected.as_array().is_some_and(|all| all.windows(2).any(|it| it[0][0] == it[1][0]));
        if found != expected || index == 0 && has_duplicate {
            world.fail(format!("the index {name} has {found}, and a scan finds {expected}"));
        }
        world.count("indexes: audited");
    }
}

/// A known issue: see `journal/bugs/B39.md`.
#[test]
#[should_panic(expected = "after the faults")]
fn a_record_for_each_member_is_read_in_time_by_epochs_of_one_record() {
    // Whether the seed misses its time as it is drawn depends on every detail of its timing.
    let slow_down = |world: &mut World| {
        assert_eq!(world.config.settings.epoch_bytes, 1);
        world.config.settings.epoch_gap = Duration::from_millis(500);
    };
    assert_eq!(run(188, false, slow_down).failure, None);
}
