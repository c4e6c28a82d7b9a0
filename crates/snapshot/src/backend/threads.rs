//! Runs the CPU-heavy work on real threads, which let others go first.
//!
//! An encoder computes for tens of milliseconds. An engine that wakes on its CPU often waits for a whole time slice, and
//! all other engines wait for that one. So an encoder offers its CPU often, which costs next to nothing if nobody wants it.
//!
//! A lower priority would do as well, but a busy machine would then take no checkpoints, and an unprivileged thread cannot
//! raise its priority again. `journal/episodes.md` has the measurements.

use std::cell::Cell;
use std::time::{Duration, Instant};

use tokio::sync::Semaphore;

use crate::Spawner;

/// Work offers its CPU after it has run for this long.
const STRETCH: Duration = Duration::from_micros(100);
/// It does so only while it has waited for at most this much longer than it has run.
const PATIENCE: Duration = Duration::from_millis(20);

/// Runs the work on the blocking pool of the tokio runtime that asks for it.
#[derive(Clone, Copy, Debug)]
pub struct TokioSpawner;

/// How one piece of work has shared its CPU.
#[derive(Clone, Copy)]
struct Sharing {
    began: Instant,
    resumed: Instant,
    waited: Duration,
}

thread_local! {
    static SHARING: Cell<Option<Sharing>> = const { Cell::new(None) };
}

impl Spawner for TokioSpawner {
    fn spawn(&self, work: Box<dyn FnOnce() + Send>) {
        // Limit the threads, because each one that allocates keeps megabytes long after a load has
        // finished.
        static TURNS: Semaphore = Semaphore::const_new(8);
        let work = || {
            SHARING.set(Some(Sharing::new(Instant::now())));
            work();
        };
        tokio::spawn(async {
            let _turn = TURNS.acquire().await;
            tokio::task::spawn_blocking(work).await
        });
    }

    fn give_way(&self) {
        let wait = || {
            std::thread::yield_now();
            Instant::now()
        };
        SHARING.set(SHARING.get().map(|it| it.offer(Instant::now(), wait)));
    }
}

impl Sharing {
    fn new(now: Instant) -> Self {
        Self { began: now, resumed: now, waited: Duration::ZERO }
    }

    /// `wait` lets others run, and returns the time afterwards.
    fn offer(self, now: Instant, wait: impl FnOnce() -> Instant) -> Self {
        let ran = (now - self.began).saturating_sub(self.waited);
        if now - self.resumed < STRETCH || self.waited > ran + PATIENCE {
            return self;
        }
        let resumed = wait();
        Self { resumed, waited: self.waited + (resumed - now), ..self }
    }
}

#[test]
fn work_offers_its_cpu_often_but_takes_only_about_twice_as_long_on_a_busy_machine() {
    // The offers and the milliseconds of 100 ms of work, if others take this long after each offer.
    let run = |others: Duration| {
        let (mut sharing, mut offers) = (Sharing::new(Instant::now()), 0);
        let mut clock = sharing.began;
        for _ in 0..4000 {
            clock += Duration::from_micros(25);
            sharing = sharing.offer(clock, || {
                (clock, offers) = (clock + others, offers + 1);
                clock
            });
        }
        (offers, (clock - sharing.began).as_millis())
    };
    assert_eq!(run(Duration::ZERO), (1000, 100));
    assert_eq!(run(Duration::from_millis(25)), (5, 225));
}
