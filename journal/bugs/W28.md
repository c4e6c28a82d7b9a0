# W28: an old copy of one topic of the embedded log skipped events silently

**How it showed.** An independent check put one topic's folder back from an older copy, and restarted the log. `follow=false` answered 503 until the next event had filled the gap.
Then it ended normally without the lost event, and so did a stream from an earlier cursor.

**Cause.** Clients tell the log how far they have seen its streams, but not its topics. The gateway compared only the topic's length with the ends that cuts report.

**Fix.** Before it confirms an append, the log notes the topic's end in `topic-ends`, outside the topic's folder. It refuses a topic that ends before its note, to readers and to workers, and says what to do.
That needs no running node, and no record of the topic in the cuts.

**Test.** `an_old_copy_of_a_topic_is_refused_although_no_client_remembers_more` in `crates/log/tests/log/embedded.rs`.

**Cost.** One more write, without a sync, for each group of appends, and one more open file for each topic in use. Calls that emit to a refused topic get `retry` until an operator acts.

**Limits.** The note is not synced, so after a power cut it may lack the last seconds. A topic whose whole folder is missing counts as deleted: it starts again, and its cursors expire.
If the notes go back together with the topic, while the streams do not, only a cursor beyond the copy notices.

**Attacked.** An independent check cut the power 31 times under load with a disk that filled up, and 36 times with writes, syncs and renames that failed at random. No topic was refused, and every event was there.

**Since then.** Such a topic is served, and only its missing events are errors ([L32](L32.md)).
