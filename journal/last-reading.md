# An independent reading of the last changes, and of rewritten tests

Someone who wrote none of it read the code from f6f27537 to ecccfc87, and every test that was changed in that range. The reading also covered the earlier rewrites since b852ea0f that nobody had checked.
It found [L510](bugs/L510.md) and [W510](bugs/W510.md).

## The code

| subject | how | result |
|---|---|---|
| A new worker's skim | Three real workers without their folders, on a mock bucket that deletes nothing: 6,239 objects in 13 views, and 2,164 of a restored cluster. Pages had 37 or 1,000 names, and one bucket ignored `start-after`. | All eight starts on an old log were refused, and named the store's newest epoch. The current logs ran. A worker took 4 pages instead of 7, or 35 instead of about 170. With lost objects it missed an old log. The fix of L510 takes up to twice those pages. |
| A cluster at rest | Four real clusters, idle for 140 s or 8 minutes. | An export took 0.1 s, a backup 0.2 s and a purge 8 s. The next checkpoint still came, and an old one was cleaned away. The expiry of IDs and the log's trim were only read: both follow checkpoints. |
| Python's first imports and cached results | A real cluster, with a dozen ways to import late and 47 kinds of cached result. | Actions, validators, conversions, properties and decorators may import. No ordinary result is refused. W510. |
| The version of an export | The same, after an upgrade, a restart, and restores with both versions. | Only the workers' version exports, and its values are right. |
| Indexes from peers | Read. | Every value is checked against its hash, and a miss reads the doubtful indexes from the store. Compaction uses them only to decide whether to merge. |
| Marks in an upgrade | Read. | A deferred call is stored with its hash and is looked up again. A backup has no deferred calls. |
| Deletes in batches, B470, token files, a bucket's demands | Read. | Nothing found. |
| Slow readers' turns at the log | Read. | A reader whose heartbeat blocks on a full socket can keep the turn. The others still have those cuts from their hubs, so we left it. |

## The tests

| test | as strict as before? |
|---|---|
| The listing's test in `failover.rs` | **No.** It dropped an epoch that only a mirror shows, and one that only a later worker has stored. The first is back, with the fix of L510. The second is a checkpoint that was never announced, which a skim may miss. |
| `a_skim_goes_on_behind_a_view` | Yes. |
| `the_public_goes_on_through_an_upgrade…` | Yes for the new rule, but it dropped a user's call in a batch. That is back. |
| The timings in `sim/src/rest.rs` | Yes. The rest must begin sooner, and the limits on probes and evictions are the same. |
| `engine/tests/new_functions.rs` | Stricter: it compares all 200 epochs, at two loads. |
| `COPY_SEEDS` | The counts and limits are the same, but the seeds are new draws. The old draws were not run again. |
| `unfinished::finish` | Yes. One assertion moved. |
| The simulated audit ([B310](bugs/B310.md)) | Yes within one view. After a handover it fails only if the worker believes the loss, which is the promise. |
| The test of a worker short of memory | Yes. It passes over `unavailable` only, and a call that ran would still fail it. |
| `test_bundle`, `test_export`, `test_sources`, `tests/export.rs`, and the deleted checks of exports in `chains` | Yes. Every other version is now refused, and that is tested. |
| `test_module_state.py` | Stricter in the main, since a change now aborts. Seven cases that still apply are back, and so is the test of a relative import. A change to a logger now stays, as the reference says. |
| `test_upgraded_unions.py` | Two harmful changes are back: a union that loses its second class, and one whose classes change places. |
| `test_upgraded_values.py` | No test edited a conversion's own body any more. Two such edits are back. |
| `chains/tests/meanings` | **No.** It dropped exchanged parts of a tuple, steps through a map or an integer, a sorted map's conversion, and a real edit of a `from`. |
| `silent_changes.rs` | Stricter. Only the removed exemptions went, and four known issues became tests. |
| The tests of Kafka in `stored_data` | Yes. All four archives open after each move, and only moves into Kafka went. Most tests of `feed` and `forward` now have one broker, and that with kills and rivals keeps three. |

Every case that was put back passes.
