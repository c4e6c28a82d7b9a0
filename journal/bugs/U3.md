# U3: six leads from earlier entries of this journal

## A prune could race the first backup of a restored cluster

**How it showed.** Real. A cluster that was restored from an old backup needs objects that no newer backup has. If its first backup began while a prune was deleting those, it found them, succeeded, and then lost them.

**Cause.** A prune decided once what was unused, and nothing told a later backup of that decision.

**Fix.** A prune stores a notice of what it will delete, and reads the indexes again. A backup stores its partial index, and reads the notices. Either the prune spares the objects, or the backup fails and says why.

**Test.** `a_backup_that_succeeds_during_a_prune_is_whole_afterwards`, in `crates/snapshot/tests/snapshots/backup.rs`.

**Cost.** A destination has one more kind of file, while a prune runs. If that prune dies, and the next backup needs just those objects, an operator must delete the notice, as the message says. Otherwise the next prune deletes it.

## A new backup trusted a damaged file that was already there

**How it showed.** Real. A backup succeeded, and could not be restored.

**Cause.** Without `--repair`, a file with the right name and size was not read.

**Fix.** Every backup reads and checks the files that it shares, and copies damaged ones again. `--repair` is still accepted, and changes nothing.

**Test.** `damage_to_any_file_is_refused_by_name_and_can_be_repaired`, in `crates/snapshot/tests/snapshots/backup.rs`, now covers the only way to take a backup.

**Cost.** A backup reads all of its shared files from the destination. It reads no more than before from the cluster's store.

## The embedded log kept a thread and files for every topic ever used

**How it showed.** It was a lead from the journal. A test confirmed it: a topic's thread and open segments stayed until the log stopped, and every start opened all topics again.

**Cause.** Nothing ever closed a topic, nor a worker's connection for publishing to it.

**Fix.** The pass that drops old events also closes each topic that no client has used since the pass before. A closed topic is opened again by its next request, or when events are due to be dropped. A worker that publishes closes its connections that have been idle for five minutes.

**Test.** `a_topic_that_is_not_in_use_has_no_thread_and_no_open_file`, in `crates/log/tests/log/bad_machine.rs`.

**Cost.** The first event after 10 to 20 idle minutes waits while the log checks the topic's files, as after a restart. A topic still keeps its empty folder, and about 100 bytes of memory.

## One damaged old reply stopped every worker in turn

**How it showed.** Real. With one stored reply damaged, a client repeated its ID. The worker stopped. A client that keeps asking, as it should, would stop each heir in the same way.

**Cause.** Any damage that a lookup met ended the worker's task for the store, and so the worker.

**Fix.** A batch of lookups that meets damage is halved until the affected IDs stand alone. Those get `retry`, and are not cleared to run. The worker logs and counts the object, and drops it from its cache, so the reply is found once the object is put back.

**Test.** `a_damaged_old_reply_fails_only_its_own_id`, in `testing/apps/rogue/tests/containment/agreement.rs`.

**Cost.** More reads for a batch that meets damage.

**Attacked.** An independent check tried a damaged old reply on a running cluster, which led to the fix above. It only read the notices of a prune and the closing of topics, looking for a backup or an open that slips between their steps, and found none.

## `follow=false` believes a stale broker once a topic's end is forgotten

**How it showed.** Real. A test showed it against a fake log.
An independent check also ran a real cluster, with an older copy of a topic in the embedded log standing for the broker. While the topic's end was remembered, the answer was 503.
After events on 4,250 other topics it was 200, and the stream ended after 1 of 10 events.

**Cause.** The gateway's `complete_bounds` asked a broker where the topic ends, and compared that only with [the ends that cuts have reported](../events.md). `TopicEnds::forget_old` drops those
after an hour without an event, or once 4,096 other topics are newer. Any answer was then believed, even that there is no such topic.
On Kafka it takes a deposed leader that has missed the topic's last events, has not learned of that in all this time, and is still the one that the gateway asks. No event is lost, and a later request gets them all.

**Fix.** The gateway no longer needs a remembered end. It asks every broker who leads the topic's partitions, waits until all but one agree, and asks exactly those leaders for the ends.
Two brokers hold each acknowledged event, and knew its leader by then, so one of them is among those that agree. The same goes for the answer that there is no such topic. Without agreement the answer is 503.

**Test.** `a_stream_that_ends_distrusts_a_stale_broker_of_a_quiet_topic` in the gateway's tests, and `a_deposed_leader_does_not_confirm_where_a_topic_ends` on a real Kafka, in `crates/log/tests/log/kafka_topics.rs`.

**Cost.** On Kafka, `follow=false` makes one more request to each broker. It gets 503 while two brokers that Kafka lists as alive do not answer the gateway, even in a large cluster.

**Limits.** An operator who deletes a topic, or replaces it by an older copy, removes its events. `follow=false` answers 503 while cuts remember the former end, and afterwards serves what the topic has.

**Attacked.** An independent check froze two of three brokers in turn, and killed the third, on a busy machine. Of 126 requests with `follow=false`, one got 503 and the others were complete, each within 1.6 s.
Clusters of other sizes, and the calls into librdkafka, were only read.

## A stream of new IDs that kill workers

**How it showed.** Real. [A stream of new IDs](../bad-input.md#not-covered) was sent, up to fifty a second, and each killed its worker just after its function had returned.
With one worker, another client waited through five to nine crashes, although the guarantees promise commits after four. With three workers it got about 20 commits in 90 s. The longest wait that we saw was 28 s.

**Cause.** Strikes go by request ID, so a new ID has none. Only the lots hold it back, and they hold back other calls too.

**Fix.** A screened batch also lists the functions of its new requests, and they get strikes as a read does: a batch that passes ends them. A function with two strikes has its new requests refused for 2.5 s.
They then run in batches without other functions. The first batch of a view takes only half of the functions, those with the fewest strikes, so that either some calls commit or the next view tries the others.

**Test.** `other_calls_commit_beside_a_stream_of_poison_with_new_ids`, in `testing/apps/rogue/tests/containment/poison.rs`. With one worker, the other client now waits for at most 5 s.

**Cost.** While input is screened, half of the functions wait for a view's second batch. A function whose batches were open at two failures in a row gets `retry` for 2.5 s, even if it is harmless.
Giving every function a batch of its own was tried, and was too slow in the simulator. The workers' transcripts count a listed function as one more request.

**A fifth crash in one run of fifteen.** That test failed in 13 of 160 runs, 32 at a time. We first blamed the order of the suspects' groups. A trace of each batch showed that the good call did commit after four crashes.
But its client had given up that attempt after 2 s, and the repeat needed a second batch. The poison ran in that one, 30 ms after the first. So the functions of a view's first batch now run alone for 0.5 s.
That left 1 of 128, in which the poison seems to have run before the good call's record had been read. So suspect functions also wait for 0.5 s after a recovery. None of 192 runs then failed.
The test is unchanged. The cost is that, while input is screened, the other half of the functions wait for 0.5 s in each view.

**Still open.** With several workers, a stream kills several of them before one recovery has begun, and each counts as a crash. With three, the other client got over 700 commits in 50 s. It waited for under 4 s and four recoveries,
but through nine crashes, where the guarantees promise four. Screening cannot keep that number: five workers can die in one epoch, before anything is known. `testing/known-bugs/stream-of-poison-starves-other-calls.py` shows that, and is expected to fail.
Harmless calls of the poison's own function are refused with it, and if enough of their batches pass, the function is never suspected. Nothing tells a new harmless request from a new bad one before it runs.

**Attacked.** An independent check killed the only worker twelve times, each just after its first commit. That made a suspect of a harmless function, whose refusal then grew to 10 s: commits resumed after 10 to 13 s, instead of 3.5 s.
The refusal no longer grows, which `repeated_kills_refuse_a_function_only_briefly` tests. With a worker's failure every few seconds for 80 s, every promise held.
