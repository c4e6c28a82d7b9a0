# Clean-up keeps its progress

**Problem.** While 300 GB were loaded on separate machines, the store was overloaded and views were frequent. No clean-up succeeded for 23 minutes, and the store held 548 GB for 321 live.
The logs show three clean-ups in that time, each ended by one request with "no answer in 10s". The code showed why so few began.

## Four changes

| Before | Now | Its test |
|---|---|---|
| A view cancelled the audit and forgot the planned trim. A trim needed a new checkpoint and a whole listing within one view. | Both belong to the process. So does the hold for standby loads. | scenarios `trimming_across_views`, `trimming_during_a_move` |
| One failed read restarted an audit or ended a clean-up. | Each read and delete gets four attempts. | `snapshots/clean.rs` |
| One failed page lost the whole listing. | Each page after the first gets four attempts. | `a_listing_goes_on_from_a_page_that_failed` |
| One failed delete cancelled the rest. | All are tried, and then the error is reported. | `snapshots/clean.rs` |

## Why nothing needed is deleted

The rule for what is garbage has not changed, and does not depend on the time or the view (`snapshot/src/clean.rs`).

- **Checkpoints.** A trim that is carried over names an announced checkpoint, no newer than the one that the new view would have chosen. It still waits for an audit of a later one.
  The old view could have sent the same trim and had it arrive late, so every reader already allows for it.
- **Audits.** A pass is a fact about immutable objects, whichever view asked. A loss is not, since another worker 0 may have cleaned that checkpoint away.
  So a late loss is ignored and the newest checkpoint is audited. A late pass never clears a known loss.
- **Pins and backups.** A backup holds a pin. Pins are read from the log when the trim is made, not when it is planned, so none is carried over.
  A pinned manifest that cannot be read for an outage still ends the clean-up before its first delete.
- **Standbys.** Our first draft carried over only the trim. But a load outlives its view, and the earlier trim would have taken its checkpoint. So the hold is carried over too,
  and a view assumes that loads are running until its first epoch says otherwise. As before, the hold ends at the load's timeout or with a new worker 0. Such a load begins again from the next checkpoint.
- **Repeated deletes.** A name is never used again, so garbage stays garbage however late a delete lands.

## Why we reverted it once

With this change, five of the simulator's 200 seeds for purges failed: a purge without faults took too long. We reverted it (fc96ea97), and suspected the hold for standby loads. That guess was wrong.

The worker's effects have two hosts, the node and the simulator. We had changed what `LeaveView` cancels only in the node. The simulator's host still dropped an audit at the end of its view.
The worker then waited for that answer for ever, began no other audit, and never trimmed again. Now both hosts do what `Effect::Audit` says: only the next audit cancels one.
The test's limits, seeds and workload are unchanged. The simulator now also runs the late answers, which it never saw before.

## Not built

- A worker that gives up on an old audit after some time would have passed with either host. But it brings back the first problem whenever a listing takes longer than that time.
- Cleaning without an audit would remove the check of [L8](bugs/L8.md).
- Keeping only the audit is not enough: the new view plans its trim at the newest checkpoint, which that audit does not supersede.
- Our first draft repeated requests inside `clean`, and so failed `clean_up_deletes_nothing_unless_it_has_read_every_manifest`. The worker now wraps the store, as it does for pacing.
- Retrying without end lets one object that cannot be deleted stop all later clean-ups.

## Limits

This has not been run at 300 GB. A new worker 0 starts over. What an abandoned view wrote stays until a later view's checkpoint has been superseded.
A new view's first audit waits for the old one. Loads that follow each other across views can now hold clean-up for one whole load timeout, as they can within a view.
