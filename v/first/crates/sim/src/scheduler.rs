//! Simulated time, and tasks that can be paused and killed.
//!
//! Tasks run until all are waiting. Only then does the clock move, to the next alarm.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::executor::LocalSpawner;
use futures::future::{Either, select};
use futures::task::LocalSpawnExt;

type Alarm = Box<dyn FnOnce()>;

pub(crate) struct Scheduler {
    now: Cell<Duration>,
    /// By time, and then in the order in which they were set.
    alarms: RefCell<BTreeMap<(Duration, u64), Alarm>>,
    alarms_set: Cell<u64>,
    spawner: LocalSpawner,
}

impl Scheduler {
    pub(crate) fn new(spawner: LocalSpawner) -> Self {
        Self { now: Cell::default(), alarms: RefCell::default(), alarms_set: 0.into(), spawner }
    }

    pub(crate) fn now(&self) -> Duration {
        self.now.get()
    }

    pub(crate) fn after(&self, delay: Duration, alarm: impl FnOnce() + 'static) {
        let number = self.alarms_set.replace(self.alarms_set.get() + 1);
        self.alarms.borrow_mut().insert((self.now() + delay, number), Box::new(alarm));
    }

    pub(crate) fn sleep(&self, time: Duration) -> impl Future<Output = ()> + Unpin + use<> {
        let (alarm, rung) = oneshot::channel();
        self.after(time, move || alarm.send(()).unwrap_or_default());
        rung.map(drop)
    }

    pub(crate) async fn timeout<F: Future>(&self, limit: Duration, work: F) -> Option<F::Output> {
        match select(pin!(work), self.sleep(limit)).await {
            Either::Left((output, _)) => Some(output),
            Either::Right(_) => None,
        }
    }

    pub(crate) fn spawn(&self, task: impl Future<Output = ()> + 'static) {
        self.spawner.spawn_local(task).expect("the pool outlives the run");
    }

    pub(crate) fn spawn_in(&self, scope: &Rc<Scope>, task: impl Future<Output = ()> + 'static) {
        let (scope, mut task) = (Rc::clone(scope), Box::pin(task));
        self.spawn(poll_fn(move |context| {
            if scope.has_ended() {
                return Poll::Ready(());
            }
            if scope.is_paused() {
                scope.process().held.borrow_mut().push(context.waker().clone());
                return Poll::Pending;
            }
            task.as_mut().poll(context)
        }));
    }

    /// Moves on to the next alarm. Returns false if there is none.
    pub(crate) fn ring(&self) -> bool {
        let Some(((time, _), alarm)) = self.alarms.borrow_mut().pop_first() else { return false };
        self.now.set(time);
        alarm();
        true
    }

    /// Alarms refer to the world that holds them, and would keep it alive.
    pub(crate) fn clear(&self) {
        drop(self.alarms.take());
    }
}

/// Tasks that end together: a process, or some of the work inside one.
#[derive(Default)]
pub(crate) struct Scope {
    process: Option<Rc<Scope>>,
    ended: Cell<bool>,
    pauses: Cell<u32>,
    held: RefCell<Vec<Waker>>,
}

impl Scope {
    pub(crate) fn inside(process: &Rc<Self>) -> Rc<Self> {
        Rc::new(Self { process: Some(Rc::clone(process)), ..Self::default() })
    }

    /// Ends this scope's tasks, and makes room for new ones.
    pub(crate) fn renew(self: &mut Rc<Self>) {
        self.end();
        *self = Rc::new(Self { process: self.process.clone(), ..Self::default() });
    }

    pub(crate) fn end(&self) {
        self.ended.set(true);
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.ended.get() || self.process().ended.get()
    }

    pub(crate) fn pause(&self) {
        self.pauses.update(|pauses| pauses + 1);
    }

    pub(crate) fn resume(&self) {
        self.pauses.update(|pauses| pauses - 1);
        self.held.take().into_iter().for_each(Waker::wake);
    }

    pub(crate) fn is_paused(&self) -> bool {
        self.process().pauses.get() > 0
    }

    fn process(&self) -> &Self {
        self.process.as_deref().unwrap_or(self)
    }
}
