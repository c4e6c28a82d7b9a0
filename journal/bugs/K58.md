# K58: a move of the log into Kafka can be spoilt

**Found** by [a check of the default log](../default-log-check.md).

**Seen.** After two `move-log` commands had run at once, a third said that the copy differs from the old log. The old log stays intact, but the move needs another prefix. After a single command, the next one succeeded.

**Cause.** The embedded log takes a copied record only at its own offset. Kafka takes any append, so a second command writes the records twice. A broker's failure can misplace them too.

**Still open.** No fix was tried. The one to try: copy under one transactional ID for each prefix, so that Kafka fences the earlier command. The transactions' markers take offsets, which the copy would have to allow for.

**Test.** `testing/known-bugs/two-moves-spoil-a-copy-in-kafka.py` is expected to fail. A broker's failure has no test.
