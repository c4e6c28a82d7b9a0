//! Scenarios of the workers' protocol, as transcripts. `UPDATE_GOLDENFILES=1` rewrites their output.
//!
//! The cluster has two shards and four partitions, and every call adds to the same counter.
//! Workers whose names differ only in their last digits share a machine.
//!
//! | command | meaning |
//! |---|---|
//! | `start W.. [version=] [stride=] [unsaved=] [unsaved-ms=] [redo=] [unconfirmed=] [record=] [inline=] [record-from=] [screening-ms=] [accept-through=] [loss-through=] [standbys=] [state=]` | start workers, as new incarnations; without `standbys=true` a failover needs the store |
//! | `view W..` | append the next view, as a coordinator would |
//! | `team W.. [owner=]` | the same, but the first stores every partition and the others have standbys; it may name its first owner |
//! | `hand-over W` | append a handover of all partitions |
//! | `go-back` | append the checkpoint's view again, as after a failed upgrade |
//! | `intend W.. [ready=]` | append an intent for that view |
//! | `intend-team W.. [ready=]` | append an intent for that team |
//! | `drain VERSION` | ask the workers of that version to drain |
//! | `stop W..` | tell workers to stop |
//! | `call ID.. [shard=]` | append one record of calls |
//! | `preview ID..`, `preview-again` | preview a record of shard 0, without appending it |
//! | `preview-large ID` | the same, with 300 kB of arguments |
//! | `land N` | append the Nth record that was previewed |
//! | `read-time W` | send a worker a read of the cluster's time, which is in ms here |
//! | `call-time ID [shard=]` | append a call that returns the cluster's time |
//! | `call-later ID` | append a call that sets a timer, which adds as soon as it can |
//! | `call-entry ID` | append a call that also puts 1 MB into a sorted map |
//! | `call-event ID` | append a call that also emits the count |
//! | `busy` | from now on, workers count all the time that passes as work |
//! | `call-large ID` | append a call that also writes 10 kB |
//! | `run [MS]` | let 10 ms pass, or as many as given, and print what happens |
//! | `run-intending MS W..` | let that time pass in silence, with a call and an intent for that view every 100 ms |
//! | `kill W..`, `freeze W..`, `thaw W..` | |
//! | `hold WHAT..`, `release WHAT..` | delay `appends`, outputs to `shard-N`, `messages`, `saves`, `loads`, `loans`, `listings`, `audits`, `events`, `feeds`, or `W`'s control reads |
//! | `fail-appends [N..]` | report the held appends as failed; those numbered land all the same |
//! | `log-space enough`, `log-space short`, `log-space spent` | tell all workers what is left on the log's disks |
//! | `refuse-work` | the log refuses the held cuts of epochs that have started work, and drops the others |
//! | `no-copies` | from now on, peers decline all requests for copies, as if the partitions were too large |
//! | `lose-held` | drop the effects that were held |
//! | `break W W`, `heal W W` | a link |
//! | `damage input`, `damage output`, `damage attachments`, `damage store` | |
//! | `garble OLD NEW` | replace these bytes in the next frame between workers that has them |
//! | `prepared W` | whether it would tell a coordinator that it is ready for the intent |
//! | `status` | what each worker would tell a coordinator |

mod accepted_replays;
mod counter;
mod lost_values;
mod waits;
mod world;

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use epochwright_cluster::worker::{LogSpace, Settings};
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
                let record_bytes = arguments.lookup_parse("record")?;
                self.max_cut_bytes = record_bytes;
                let settings = Settings {
                    idle_epoch_gap: Duration::from_secs(10),
                    unconfirmed_epochs: 3,
                    awaits_first_checkpoint: false,
                    // Scenarios take milliseconds, so every view in them is a short one.
                    screening: Duration::from_millis(
                        arguments.lookup_parse("screening-ms")?.unwrap_or(0),
                    ),
                    keeps_standbys: arguments.lookup_parse("standbys")?.unwrap_or(false),
                    state_bytes: arguments
                        .lookup_parse("state")?
                        .unwrap_or(Settings::default().state_bytes),
                    shard_record_bytes: record_bytes.unwrap_or(usize::MAX),
                    attached_output_bytes: arguments.lookup_parse("attached")?.unwrap_or(4000),
                    first_recorded_epoch: arguments.lookup_parse("record-from")?.unwrap_or(0),
                    accept_replay_through: arguments.lookup_parse("accept-through")?,
                    accept_loss_through: arguments.lookup_parse("loss-through")?.unwrap_or(0),
                    unconfirmed_bytes: arguments.lookup_parse("unconfirmed")?.unwrap_or(usize::MAX),
                    unsaved_bytes: arguments.lookup_parse("unsaved")?.unwrap_or(usize::MAX),
                    unsaved_time: arguments
                        .lookup_parse("unsaved-ms")?
                        .map_or(Duration::MAX, Duration::from_millis),
                    unsaved_output_bytes: arguments
                        .lookup_parse("redo")?
                        .unwrap_or(Settings::default().unsaved_output_bytes),
                    ..Settings::default()
                };
                let application = Arc::new(Counter::new(version, stride));
                names.iter().for_each(|name| self.start(name, application.clone(), &settings));
            }
            ("view", names) => self.propose(names),
            ("team", names) => self.propose_team(names, arguments.lookup_parse("owner")?),
            ("hand-over", [heir]) => self.hand_over(heir),
            ("go-back", []) => self.go_back(),
            ("intend", names) => {
                self.intend(names, arguments.lookup_parse("ready")?.unwrap_or(false))
            }
            ("intend-team", names) => {
                self.intend_team(names, arguments.lookup_parse("ready")?.unwrap_or(false))
            }
            ("drain", [version]) => self.drain(version),
            ("stop", names) => names.iter().for_each(|name| self.stop(name)),
            ("call", ids) => {
                self.call(arguments.lookup_parse("shard")?.unwrap_or(0), ids);
            }
            ("preview", ids) => self.preview(ids),
            ("preview-again", []) => self.send_preview_again(),
            ("preview-large", [id]) => self.preview_large(id),
            ("land", [number]) => self.land(number.parse()?),
            ("read-time", [name]) => self.read_time(name),
            ("call-time", [id]) => {
                self.call_other("time", arguments.lookup_parse("shard")?.unwrap_or(0), id)
            }
            ("call-later", [id]) => self.call_other("add_later", 0, id),
            ("call-entry", [id]) => self.call_other("add_entry", 0, id),
            ("call-event", [id]) => self.call_other("add_and_emit", 0, id),
            ("busy", []) => self.is_busy = true,
            ("call-large", [id]) => self.call_other("add_and_fill", 0, id),
            ("run", []) => self.pass(10),
            ("run", [millis]) => self.pass(millis.parse()?),
            ("run-intending", [millis, names @ ..]) => {
                for _ in 0..millis.parse::<u64>()? / 100 {
                    self.intend(names, false);
                    self.call_anew();
                    self.pass(100);
                }
                self.transcript.clear();
            }
            ("kill", names) => names.iter().for_each(|name| self.kill(name)),
            ("freeze", names) => names.iter().for_each(|name| self.freeze(name, true)),
            ("thaw", names) => names.iter().for_each(|name| self.freeze(name, false)),
            ("hold", things) => self.held.extend(things.iter().map(|thing| thing.to_string())),
            ("release", things) => self.held.retain(|thing| !things.contains(&thing.as_str())),
            ("fail-appends", landing) => self.fail_appends(landing),
            ("log-space", ["enough"]) => self.report_log_space(LogSpace::Enough),
            ("log-space", ["short"]) => self.report_log_space(LogSpace::Short),
            ("log-space", ["spent"]) => self.report_log_space(LogSpace::Spent),
            ("refuse-work", []) => self.refuse_work(),
            ("new-leader", []) => self.leader = None,
            ("no-copies", []) => self.has_no_copies = true,
            ("lose-held", []) => self.lose_held(),
            ("break", [one, other]) => self.set_link(one, other, false),
            ("heal", [one, other]) => self.set_link(one, other, true),
            ("damage", ["input"]) => self.damage_input(),
            ("damage", ["output"]) => self.replace_output(),
            ("damage", ["attachments"]) => self.attachments.clear(),
            ("damage", ["store"]) => self.store.clear(),
            ("garble", [old, new]) => self.garbling = Some((old.to_string(), new.to_string())),
            ("store", [whose]) => self.is_store_taken = *whose == "taken",
            ("compaction", [name, state]) => self.report_compaction(name, *state == "behind"),
            ("room", [name, state]) => self.report_room(name, *state == "short"),
            ("prepared", [name]) => self.report_preparation(name),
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
    new_log
    failed_appends
    oversized_cut
    screening
    one_short_view
    screening_functions
    screening_order
    screening_timers
    unconfirmed_replies
    broken_link
    relayed_records
    trimmed_slow_reader
    previews
    large_previews
    time_of_a_read
    time_of_a_late_call
    dead_worker
    evicted_first_worker
    failure_during_recovery
    outputs_in_shards
    attached_outputs
    lost_reports
    late_replies_of_a_spoke
    parts_of_a_cut
    all_workers_lost
    standbys
    standby_too_large
    standby_with_a_gap
    silent_owner
    return_to_a_team
    first_owner_without_a_copy
    copies_from_peers
    planned_move
    move_without_feeds
    newcomer_lists_the_store
    stalled_store
    compaction_is_behind
    store_is_short_of_room
    the_store_returns
    workers_are_lost_as_the_store_returns
    long_epochs
    calls_without_checkpoints
    cuts_of_an_earlier_release
    stalled_shard
    lost_output
    calls_behind_a_long_recovery
    trimming
    trimming_a_full_log
    trimming_outputs_without_input
    refused_epoch
    trimming_during_a_move
    trimming_during_loads
    trimming_across_views
    trimming_across_handovers
    trimming_behind_a_slow_audit
    audits_across_handovers
    divergence
    accepted_divergence
    accepted_divergence_with_events
    versions
    lost_version
    lost_version_without_checkpoint
    drain
    upgrade
    damaged_input
    damaged_store
    damaged_writes
}
