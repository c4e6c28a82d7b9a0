//! A request that kills workers outside application code, from a client that never stops sending
//! it.
//!
//! The run has the usual load and faults. The poison request comes in one record with harmless
//! calls, and must still be quarantined after a full restart. Finally the bug is fixed, and the
//! request must then be answered like any other.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use epochwright_engine::{Answer, Reply};
use futures::future::{join, join_all};

use crate::checker::ClientRequest;
use crate::world::World;
use crate::{Run, nemesis, scenario, worker};

pub(crate) const ID: &str = "poison";
/// The longest time that another client may wait, after the faults.
const RESUME_TIMEOUT: Duration = Duration::from_secs(30);
/// The time for the harmless calls to finish, and for the deaths to become rare.
const NARROWING_TIME: Duration = Duration::from_secs(60);
const WATCH: Duration = Duration::from_secs(30);
/// One as a delay ends, and one more if the next is short too.
const MAX_LATE_DEATHS: u32 = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Kind {
    #[default]
    Harmless,
    /// It kills each worker that has just run it.
    AfterRunning,
    /// It kills each worker that has its final reply, but only after its cut was accepted. That worker
    /// sends no reply of the epoch.
    BeforeReplying,
}

#[derive(Default)]
pub(crate) struct Poison {
    pub(crate) kind: Cell<Kind>,
    pub(crate) deaths: Cell<u32>,
    pub(crate) tickets: RefCell<Vec<u64>>,
}

impl Poison {
    pub(crate) fn is_in(&self, replies: &[u8]) -> bool {
        let is_poison = |reply: Reply<'_>| {
            matches!(reply.answer, Answer::Committed { .. } | Answer::Aborted { .. })
                && self.tickets.borrow().contains(&reply.ticket)
        };
        self.kind.get() == Kind::BeforeReplying && Reply::read_all(replies).flatten().any(is_poison)
    }
}

/// Runs one seed. `trace` prints what happens.
pub fn poison(seed: u64, trace: bool) -> Run {
    run(seed, trace, false)
}

/// The same, but with outputs from the first epoch on and the tightest limit on them, whatever the seed draws.
pub fn recorded_poison(seed: u64, trace: bool) -> Run {
    run(seed, trace, true)
}

fn run(seed: u64, trace: bool, always_records: bool) -> Run {
    let configure = |world: &mut World| {
        if always_records {
            world.config.settings.first_recorded_epoch = 0;
            world.config.settings.unsaved_output_bytes = 0;
        }
        world.bad_calls = worker::BadCalls::default();
        world.config.settings.retention.repeat_bytes = [1, 200, 1 << 20][world.below(3)];
        world.poison.kind.set([Kind::AfterRunning, Kind::BeforeReplying][seed as usize % 2]);
    };
    crate::simulate(seed, trace, configure, play)
}

async fn play(world: Rc<World>) {
    world.trace(format_args!("{:?}", world.config));
    nemesis::resize(&world, world.config.workers);
    (0..world.config.coordinators).for_each(|index| world.start_coordinator(index));

    let harmless = (0..[0, 3, 40][world.below(3)]).map(|n| format!("beside-{n}"));
    let mut batch = Vec::from_iter(harmless.chain([ID.to_owned()]).map(|id| ClientRequest {
        id,
        call: Some(world.application.random_call(&mut world.rng.borrow_mut())),
    }));
    let place = world.below(batch.len());
    batch.rotate_right(place);
    let rogue = async {
        world.sleep_random(0..3000).await;
        world.send_until_answered(batch).await;
    };
    join(rogue, watch(&world)).await;
    scenario::settle(&world).await;
    scenario::audit(&world).await;
    scenario::conclude(&world).await;
}

async fn watch(world: &Rc<World>) {
    let end = world.config.fault_period + NARROWING_TIME;
    let clients = (0..world.config.clients)
        .map(|client| world.act_as_client(client, world.config.fault_period));
    let clients = join_all(clients);
    let faults = async {
        nemesis::inject_faults(world, world.config.fault_period).await;
        nemesis::resize(world, world.size.get());
        world.scheduler.spawn(demand_commits(Rc::clone(world), end));
    };
    join(clients, faults).await;
    world.scheduler.sleep(end.saturating_sub(world.scheduler.now())).await;
    if let Some(id) = world.checker.borrow().unanswered().find(|id| *id != ID) {
        world.fail(format!("the harmless {id} is still quarantined"));
    }

    let before = world.poison.deaths.get();
    nemesis::restart_all(world).await;
    world.scheduler.sleep(WATCH).await;
    let late = world.poison.deaths.get() - before;
    if before == 0 || late > MAX_LATE_DEATHS {
        world.fail(format!("the poison killed {before} workers, and {late} after a restart"));
    }
    world.poison.kind.set(Kind::Harmless);
    let stuck = Rc::clone(world);
    world.scheduler.after(20 * WATCH, move || stuck.fail("the quarantine never ended".into()));
}

/// Sends one new call after another until `end`.
async fn demand_commits(world: Rc<World>, end: Duration) {
    for number in (0..).take_while(|_| world.scheduler.now() + RESUME_TIMEOUT < end) {
        let call = Some(world.application.random_call(&mut world.rng.borrow_mut()));
        let answered = world
            .send_until_answered(vec![ClientRequest { id: format!("bystander-{number}"), call }]);
        if world.scheduler.timeout(RESUME_TIMEOUT, answered).await.is_none() {
            world.fail("commits did not resume".into());
        }
        world.sleep_random(0..1000).await;
    }
}
