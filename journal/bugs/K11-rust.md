# K11 in Rust: an aborted call's change to a static stays

**Found** by the review of [W46](W46.md), which left it to the guide.

**Seen.** A function sets an atomic static and aborts. A later call on that worker reads the new value.

**Cause.** A static is ordinary memory, and a write to it passes through no code of ours.

**Still open.** We built none of these, since each would fail correct programs or miss the bug:

| option | why it cannot work |
|---|---|
| Copy the program's data segment before a run, and put it back | That segment also has the allocator, the async runtime and every `LazyLock`, which other threads change meanwhile. A `Mutex<Vec>` would get back a pointer to freed memory |
| Only compare the segment, and abort | The same changes would abort every call. A stripped program does not say which static is whose, and a change behind a pointer is not in the segment |
| Fork for each run | A child of a process with threads may find any lock held for ever. Each run would also copy the page tables of all the worker's state |
| Refuse to compile a `#[functions]` block that names an atomic, a lock or a thread-local | It would refuse a counter for metrics, which no call reads. Moving one line into a helper would pass it |

To tell a cache or a metric from hidden state, one must know whether a result depends on it, which cannot be decided. The run that counts is recorded, so a static can never change a reply that has been given, or stop a recovery.

**Test.** `an_abort_undoes_a_change_to_a_static` in `crates/epochwright/tests/silent_changes.rs` is expected to fail.
