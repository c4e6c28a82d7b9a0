# One log: Kafka stops being one

The control log and the input could be kept on Kafka, or in our own log. Now only ours holds them. `feed`, `forward` and `move-log` out of Kafka stay.

## The problem

- **It shaped the commit path.** Kafka cannot attach outputs to a cut, so its commits took [one more append](one-append.md). Nor can it join the parts that several machines append, which a shorter path needs.
- **It cannot fence an evicted worker** ([W59](bugs/W59.md)), and it was behind six known issues.
- **It was no quicker** than [the replicated log](replicated-log.md).
- **It was much of the code and of CI:** 4,839 lines in the log, 2,608 in a launcher that repaired its disks, and 52 of the 126 slow tests.

What is lost: nobody can keep the log on a Kafka that they already run, or read events from Kafka without `forward`.

## The choices

### Reading an old log

| option | |
|---|---|
| Tell users to run the `move-log` of b852ea0f. | No code. But what any release stored must open with this one. |
| A narrow trait for the source of a move. | The neatest. But a cluster may have moved *into* Kafka, and the code that restores its offsets wraps a `Log`. That would exist twice. |
| **A `Log` that refuses all but reading, and the two records that close it.** | Chosen. Only a move can connect to it. |

We first meant it to write nothing. But then a node of an old release could go on with the old log, and share the store with the new cluster. So the seal and the note stay.

The reader has no recovery of its own, since a move repeats any step that fails. It no longer looks for an intact replica of a damaged record: it stops, and names the topic.
Every question about bounds needs the agreement of the brokers, which before only those about events did.

### The folder of an old `up --replicated`

`up` used to run such a cluster on Kafka once more, and then move it. That needs Kafka as a log, so now `up` refuses, and the launcher's `leave-kafka` moves the log. That takes 13 to 15 s for a small cluster.

Without the launcher's repairs, Kafka may elect a replica that has lost its tail, and cut the other two to match ([L10](bugs/L10.md)). Refusing every difference between the replicas would refuse most crashes under load.
So the brokers run on copies, and each partition's copy comes from the longest replica that continues it. That is about 100 lines. Without them, its test fails: the control log ends at epoch 49, and the store has epoch 65.

It does not handle a damaged log of the controllers, a damaged topic ID, an empty folder, or a fork together with a lost tail. The brokers' own folders are kept, and b852ea0f can still repair those.

### The gateway's two ways to append: tried, and not removed

We took `has_one_queue` for a flag of Kafka's. That was wrong: it was false for the lone log too, which syncs each stream by itself. We gave every log the replicas' behaviour, and two tests failed that had only ever run with the other:

| test | with the replicas' behaviour |
|---|---|
| `frozen_and_failing_shards_are_skipped` | An append is repeated only once a later one has overtaken it. A lone call has no later one, so it waits until its append fails. The test's never does; a real one does after 5 s. |
| `overload_costs_neither_goodput_nor_latency_and_passes_quickly` | The contended model, at twice its capacity, keeps 0.88 of its best goodput, in seven runs of seven. The test asks for 0.9. Its other seven cases pass, as do the other tests of that model. |

So **the gateway's tests of faults and overload run with the lone log's behaviour, and the replicas' misses these two.** Neither is new, and we have not found the cause of the second.
Repeating an append that nothing has overtaken would mend the first, but copies of a large record would [congest a slow link](log-under-load.md).

Neither test was loosened. The flag left the trait, and the gateway keeps both ways. The way to one is to give the lone log one journal, as a replica has.

### OpenSSL

In a cold build of the tests on a busy machine, OpenSSL's build script took 125 s, and librdkafka's 34 s after it. The crate `log` waits for both.

| option | |
|---|---|
| Link the system's OpenSSL. | A first build would need `libssl-dev` and `pkg-config`. |
| A client in pure Rust, with rustls. | Not tried. It would need an idempotent producer, `read_committed`, topic IDs, and users' files of librdkafka's settings. |
| Leave TLS out by default. | The Python package needs it, and its test, so CI would build it anyway. |
| **Keep it vendored, and build it less often.** | Chosen. `xtask`, the launcher, `payments` and `tpcc` no longer need it. `OPENSSL_NO_VENDOR=1` uses the system's, and still gives TLS, PLAIN and SCRAM. |

`kafka-protocol` (31 s) and `openssl` (8 s) are no longer built.

## What else went

`Log` lost `takes_attachments`, `has_one_queue`, `expect_appends`, `read_slowly`, `probe` and the first wait of `roll`. `Topics` lost `confirmed_bounds`, `peek`, `set_time` and the messages' keys. 25 tuning values went.

A hub still relays control records to its spokes, which then ask to read "slowly". Only Kafka could do that. Our log sends each record to every reader at once, so the relay saves it nothing. It [has since learned to](a-cut-through-the-log.md).

## The tests

The tests of `feed` and `forward` are unchanged, but run on one process that is broker and controller. Only the one that makes a topic again keeps three brokers, since it is about brokers that disagree.

### Moved

| before | now |
|---|---|
| `on_kafka_through_a_killed_sidecar_a_lost_disk_and_a_crash_of_everything` | `on_replicas_and_ceph_through_...`. A replica of the log has no sidecar, so it kills an OSD's. |
| `dropped_events_stay_dropped_after_a_restart_of_all_brokers` | `..._all_replicas`. It now also demands that the bytes are erased. |
| `neither_a_second_move_nor_a_failed_broker_misplaces_a_record_in_kafka` | `neither_a_second_move_nor_a_failed_replica_misplaces_a_record` |
| `a_trim_gives_disk_space_back` | The same name, on the lone log. Replicas keep a segment of their journal, and have `a_log_that_has_filled_its_disks_trims_them_free`. |
| `topics_on_kafka_open_whole`, `a_crashed_cluster_moves_from_kafka_to_a_lone_log_to_replicas_and_back` | The four tests `a_crashed_...` in `leave_kafka.rs`, one for each release. They do not move back, and they check the seal. |
| `a_crashed_folder_opens_whole_although_a_broker_is_damaged_and_the_move_is_killed`; the leaving in `with_credentials_the_bundled_kafka_shuts_strangers_out_and_can_be_left` | `a_replicated_folder_opens_whole_although_brokers_are_damaged_and_the_move_is_killed`, on an archive with a password. The lost tails are spread over all brokers, so some leader has one. It has no Ceph. With Ceph we ran it by hand, after a stop and after a crash. |
| `an_earlier_releases_trim_counts_although_the_brokers_have_forgotten_it`, `the_gaps_in_every_partition_of_a_moved_topic_can_be_given_up`, `an_entity_keeps_its_partition_when_partitions_are_added` | `a_topics_notes_move_with_it_and_a_damaged_record_stops_a_move` |
| The retentions in `no_topic_keeps_a_limit_of_kafkas_and_each_keeps_its_retention` | `each_releases_retention_is_found`, without a broker |
| `conforms_over_tls_and_sasl_and_says_why_it_is_refused` | `messages_pass_over_tls_and_sasl_and_a_refusal_says_why`, with the clients of `feed` and `forward` |
| `a_stream_that_ends_waits_for_unpublished_events_and_distrusts_a_stale_broker` | `..._distrusts_an_end_before_the_cuts`. Its log now gives the early end, where it gave an error. |
| `nobody_waits_for_a_client_that_never_closes`, `only_a_count_is_read_as_one`, `an_answer_counts_once_all_brokers_but_one_have_given_it`, `a_bad_file_is_refused_without_being_quoted` | Beside the code that is left. |

### Removed, since the replicated log has the same test

| removed | the same |
|---|---|
| `a_backup_in_a_bucket_is_restored_into_kafka_and_ceph` | `..._into_replicas_and_ceph` |
| `a_purge_leaves_no_trace_in_kafka_or_ceph` | `..._in_the_replicated_log_or_ceph` |
| `conforms_and_refuses_unsafe_topics` | `conforms` |
| `kafka_refuses_a_worker_that_has_missed_trimmed_control_records`, which was expected to fail | `a_worker_that_has_missed_trimmed_control_records_publishes_nothing` |

### Removed, since they tested Kafka, its launcher or its client

Most have a counterpart, which was written for our log's own mechanisms.

| removed | what they tested | the counterpart |
|---|---|---|
| `each_node_in_turn_is_frozen_and_then_the_majority_is_lost`, `each_node_in_turn_is_killed_and_wiped`, `all_nodes_crash_and_the_leader_returns_empty`, `all_nodes_crash_and_two_go_on_without_the_leader` | Kafka's elections, and the launcher's admission | `nothing_acknowledged_or_read_is_lost_to_kills_and_freezes`, `nothing_is_lost_to_a_power_cut_of_all_machines_and_the_loss_of_a_disk`, `two_that_have_only_crashed_go_on_without_the_third`, `nothing_is_lost_to_overlapping_faults` |
| `a_bit_is_flipped_in_each_kind_of_file`, `each_kind_of_file_is_cut_in_half`, `a_damaged_length_does_not_pass_for_a_torn_write`, `a_missing_folder_does_not_pass_for_an_empty_log`, `the_nodes_go_on_after_a_topic_is_deleted`, `a_lost_tail_is_taken_from_a_peer_before_kafka_starts` | The launcher's checks of Kafka's files | `nothing_is_lost_to_a_crash_of_all_and_damage_to_any_file_of_the_leader`, and the same after a power cut |
| `a_damaged_disk_`, `a_lost_tail_` and `an_old_disk_makes_no_majority_with_a_node_that_is_behind`, `the_leader_returns_with_an_old_disk_alone_and_after_all_nodes_crash` | The launcher's markers | `a_replica_that_has_forgotten_makes_no_majority_with_one_that_lags` |
| `a_cluster_is_moved_with_one_disk_old_and_one_behind`, `a_cluster_is_moved_after_the_clock_jumped_back`, `after_a_move_any_replica_may_win_the_elections`, `a_dead_tail_and_an_empty_disk_are_reconciled`, `a_cluster_is_copied_over_an_earlier_copy_of_itself`, `each_pair_in_turn_is_moved_while_the_third_runs`, `an_empty_node_that_alone_may_lead_is_reconciled_first` | The launcher's reconciliation of copied folders | None for each case. `replica_seats.rs` and the replicas' simulation have old and empty disks. |
| `a_record_that_is_damaged_on_its_leader_is_read_from_another_replica`, `a_damaged_record_is_read_from_another_replica_in_the_same_rack`, `a_damaged_event_is_reported_as_damage_only_if_no_replica_has_it_intact` | Racks, and elections by a client | `a_record_that_goes_bad_on_the_running_leader_is_read_from_another`, `a_replica_whose_topic_is_damaged_copies_it_from_the_others` |
| `partitions_leave_a_broker_that_only_clients_cannot_reach`, and the same with TLS and SASL | Elections by a client | `a_leader_that_is_cut_off_from_all_or_only_from_clients_is_replaced` |
| `a_deposed_leader_that_wakes_alone_is_not_taken_for_a_loss`, `a_deposed_leader_does_not_confirm_where_a_topic_ends`, `a_stream_that_ends_distrusts_a_stale_broker_of_a_quiet_topic` | Stale answers of a deposed broker. A move still guards against them, which now only a unit test checks. | `a_deposed_leader_gives_no_old_bounds` |
| `an_erasure_succeeds_only_once_no_broker_has_the_bytes`, `a_frozen_broker_does_not_make_a_purge_wait_for_five_minutes` | Kafka's segments | `trimmed_bytes_leave_every_replica_even_one_that_was_away`, `a_deletion_is_not_confirmed_while_a_replica_is_away` |
| `many_topics_share_a_few_producers`, `slow_readers_hold_little_memory_and_miss_nothing`, `many_readers_that_are_behind_share_a_budget` | librdkafka's threads and buffers | None |
| `nor_are_they_once_their_topic_has_given_up_its_record`, which was expected to fail | A broker that forgets a trim | None. Our log forgets none. |
| `a_slow_reader_gets_every_record`, in the conformance suite | `read_slowly` | None |
| The strangers in `with_credentials_the_bundled_kafka_shuts_strangers_out_and_can_be_left`; the line for `kafka` in `no_node_listens_beyond_loopback_by_accident`; `a_new_kafka_fixture_can_be_made` | The launcher's `kafka`, and writing to Kafka | None |
| `a_log_that_is_cut_stays_in_doubt_while_the_daemon_is_frozen` | When a cut log is trusted again. Only Kafka cuts its logs, so a cut one now stays in doubt until it grows. | `a_log_that_is_cut_beside_the_daemon_is_in_doubt_until_it_grows` |
| 13 unit tests in `crates/log/src/kafka`, and 26 in `testing/infra/src/kafka` | Code that was deleted with them | None |
| The scripts `own-kafka-trusts-an-old-disk`, `own-kafka-waits-for-a-frozen-broker`, `own-kafka-waits-for-a-slow-follower` and `unreachable-leader-is-alone-in-sync` | Known issues of Kafka as a log | None |

### The first reproductions of the bugs

These are [the scripts that first showed the bugs](reproductions.md).

- **They no longer apply:** `broker-that-only-clients-cannot-reach`, `consumer-group-blocks-start-after-reboot`, `flipped-start-offset-empties-all-replicas`, `flipped-topic-id-empties-all-replicas`, `lost-tail-cuts-all-replicas`, `mending-spreads-a-flipped-bit`,
  `one-broker-serves-a-damaged-record`, `one-brokers-clock-deletes-events`, `one-damaged-file-keeps-the-cluster-down`, `refusing-broker-is-elected-again`, `unreachable-broker-without-watchdog`, `cursor-of-another-kafka-cluster-skips`, `export-believes-deposed-broker` and `events-inherit-the-brokers-size-limit`.
- **They are about the store, and need `--on-kafka` taken out of their helper `replicated.py`:** `ceph-full-of-garbage-never-recovers`, `flipped-bit-in-one-osd-loses-checkpoints`, `long-epochs-escape-the-replay-bound`, `one-slow-osd-disk-stops-commits` and `store-outage-then-replay-over-30s`. [They hold](reproductions.md#again-on-435be774-after-the-commit-path-was-rewritten) with that.
- **They still apply, but started their brokers with the launcher,** and now need running ones in `KAFKA`: `feed-stops-for-ever-at-a-zstd-batch`, `later-events-overtake-one-that-kafka-refuses` and `forbidden-message-stops-the-feed`.
  Their cases are `a_follower_reads_every_message_or_says_why_not`, `no_message_overtakes_one_that_kafka_refuses` and `a_forbidden_function_is_the_fault_of_whoever_named_it`.

## What the archives lack

Those of 3d6868b, cd38d0cb and fb3f8a36 have only a crashed cluster. A stopped one, one that had moved into Kafka, and a replicated folder's brokers were recorded only with b852ea0f, whose launcher kept the same folders as the earlier ones.
