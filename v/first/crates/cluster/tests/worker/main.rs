//! Scenarios of the workers' protocol, as transcripts. `UPDATE_GOLDENFILES=1` rewrites their output.
//!
//! The cluster has two shards and four partitions, and every call adds to the same counter.
//!
//! | command | meaning |
//! |---|---|
//! | `start W.. [version=] [stride=] [unsaved=]` | start workers, as new incarnations |
//! | `view W..` | append the next view, as a coordinator would |
//! | `call ID.. [shard=]` | append one record of calls |
//! | `run [MS]` | let 10 ms pass, or as many as given, and print what happens |
//! | `kill W..`, `freeze W..`, `thaw W..` | |
//! | `hold WHAT..`, `release WHAT..` | delay `appends`, `saves`, `loads`, or `W`'s control reads |
//! | `fail-appends [N..]` | report the held appends as failed; those numbered land all the same |
//! | `break W W`, `mend W W` | a link |
//! | `damage input`, `damage store` | |
//! | `status` | what each worker would tell a coordinator |

mod counter;
mod world;

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use epochwright_cluster::worker::Settings;
use goldenscript::{Command, Runner};

use crate::counter::Counter;
use crate::world::World;

impl Runner for World {
    fn run(&mut self, command: &Command) -> Result<String, Box<dyn Error>> {
        let mut arguments = command.consume_args();
        let words = Vec::from_iter(arguments.rest_pos().iter().map(|word| word.value.as_str()));
        match (command.name.as_str(), &words[..]) {
            ("start", names) => {
                let version = arguments.lookup_parse("version")?.unwrap_or("1".to_owned());
                let stride = arguments.lookup_parse("stride")?.unwrap_or(1);
                let settings = Settings {
                    idle_epoch_gap: Duration::from_secs(10),
                    unconfirmed_epochs: 3,
                    unsaved_bytes: arguments.lookup_parse("unsaved")?.unwrap_or(usize::MAX),
                    ..Settings::default()
                };
                let application = Arc::new(Counter::new(version, stride));
                names.iter().for_each(|name| self.start(name, application.clone(), &settings));
            }
            ("view", names) => self.propose(names),
            ("call", ids) => self.call(arguments.lookup_parse("shard")?.unwrap_or(0), ids),
            ("run", []) => self.pass(10),
            ("run", [millis]) => self.pass(millis.parse()?),
            ("kill", names) => names.iter().for_each(|name| self.kill(name)),
            ("freeze", names) => names.iter().for_each(|name| self.freeze(name, true)),
            ("thaw", names) => names.iter().for_each(|name| self.freeze(name, false)),
            ("hold", things) => self.held.extend(things.iter().map(|thing| thing.to_string())),
            ("release", things) => self.held.retain(|thing| !things.contains(&thing.as_str())),
            ("fail-appends", landing) => self.fail_appends(landing),
            ("break", [one, other]) => self.set_link(one, other, false),
            ("mend", [one, other]) => self.set_link(one, other, true),
            ("damage", ["input"]) => self.damage_input(),
            ("damage", ["store"]) => self.store.clear(),
            ("status", []) => self.status(),
            _ => return Err(format!("unknown command {command:?}").into()),
        }
        arguments.reject_rest()?;
        Ok(std::mem::take(&mut self.transcript))
    }
}

macro_rules! scenarios {
    ($($name:ident)*) => {$(
        #[test]
        fn $name() {
            let script = concat!("tests/worker/scenarios/", stringify!($name));
            goldenscript::run(&mut World::default(), script).unwrap();
        }
    )*};
}

scenarios! {
    commit_and_checkpoint
    failed_appends
    broken_link
    dead_worker
    evicted_first_worker
    failure_during_recovery
    stalled_store
    trimming
    divergence
    versions
    damaged_input
    damaged_store
}
