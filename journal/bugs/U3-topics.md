# U3: the embedded log kept a thread and files for every topic ever used

**How it showed.** It was a lead from the journal. A test confirmed it: a topic's thread and open segments stayed until the log stopped, and every start opened all topics again.

**Cause.** Nothing ever closed a topic, nor a worker's connection for publishing to it.

**Fix.** The pass that drops old events also closes each topic that no client has used since the pass before. A closed topic is opened again by its next request, or when events are due to be dropped. A worker that publishes closes its connections that have been idle for five minutes.

**Test.** `a_topic_that_is_not_in_use_has_no_thread_and_no_open_file`, in `crates/log/tests/log/bad_machine.rs`.

**Cost.** The first event after 10 to 20 idle minutes waits while the log checks the topic's files, as after a restart. A topic still keeps its empty folder, and about 100 bytes of memory.
