//! Waits for the application's slow checks of arguments, without holding up other requests.
//!
//! Most checks are too quick to be worth another thread, so each is first tried briefly on the thread that
//! serves its connection. Many brief tries would add up. So once one has failed, all of that token's checks go
//! to other threads for a while.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Instant;

use epochwright_cluster::overload::Client;
use epochwright_engine::{Application, FunctionId, Patience};
use parking_lot::RwLock;
use tokio::sync::Semaphore;

use crate::tuning::TUNING;

/// What is wrong with the arguments, if anything. `None` if the check gave up.
pub(crate) type Verdict = Option<Result<(), String>>;

pub(crate) struct Checks {
    application: Arc<dyn Application>,
    slow_tokens: RwLock<BTreeMap<Client, SlowToken>>,
}

struct SlowToken {
    until: Instant,
    threads: Arc<Semaphore>,
}

impl Checks {
    pub(crate) fn new(application: Arc<dyn Application>) -> Self {
        Self { application, slow_tokens: RwLock::default() }
    }

    /// That of a connection's thread with this token's checks.
    pub(crate) fn patience(&self, client: Client, now: Instant) -> Patience {
        let is_slow = self.slow_tokens.read().get(&client).is_some_and(|it| now < it.until);
        if is_slow { Patience::None } else { Patience::Brief }
    }

    pub(crate) fn check(
        &self,
        function: FunctionId,
        arguments: &[u8],
        patience: Patience,
    ) -> Verdict {
        let check = || self.application.check_arguments_in_time(function, arguments, patience);
        catch_unwind(AssertUnwindSafe(check))
            .unwrap_or_else(|_| Some(Err("decoding them panicked".into())))
    }

    /// Repeats on another thread a check that gave up with the patience `tried`.
    pub(crate) async fn check_aside(
        self: Arc<Self>,
        client: Client,
        (function, arguments): (FunctionId, Vec<u8>),
        tried: Patience,
    ) -> Verdict {
        let thread = self.threads_of(client, tried == Patience::Brief).acquire_owned().await;
        let check = move || {
            let (verdict, _thread) = (self.check(function, &arguments, Patience::Full), thread);
            self.threads_of(client, verdict.is_none());
            verdict
        };
        tokio::task::spawn_blocking(check).await.ok()?
    }

    fn threads_of(&self, client: Client, was_slow: bool) -> Arc<Semaphore> {
        let (mut tokens, now) = (self.slow_tokens.write(), Instant::now());
        let threads = || Arc::new(Semaphore::new(TUNING.http.slow_check_threads));
        let token =
            tokens.entry(client).or_insert_with(|| SlowToken { until: now, threads: threads() });
        if was_slow {
            token.until = now + TUNING.http.slow_check_memory;
        }
        Arc::clone(&token.threads)
    }
}
