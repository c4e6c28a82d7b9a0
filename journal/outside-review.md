# After the outside review

An outside review found wrong answers and outages at the edges of the system. Once those were fixed, running
clusters were attacked again, for more of the same classes.

## Rust, the commit rule, and the fault tests

An independent check read the new commit rule, and ran an application of its own on one to four workers, in a debug
build on a busy machine. It sent wide, deep, slow and large transactions, keys that change in every epoch, and repeats.
It also sent 760,000 random programs through 77 kills and restarts, and ran the replies' order on a serial model. None differed.

| attack | what happened | fix |
|---|---|---|
| One call that makes 200 calls of 1 ms | It committed on one worker and never on three. Its own visits spent the budget in every epoch. | It moves to the serial lane. |
| Reading 300 bytes from each of 700 entities that also hold 1 MB | Whole entities were copied, which no limit counted. One worker grew from 550 to 1,580 MiB. | A copy has only the large values up to about the length of those that were read. |
| Repeating a committed call of 3 s | Each repeat ran for 3 s before its reply, so an impatient client would never get one. | A worker remembers slow requests, and waits for the check of their ID. |
| Many aborts with long messages | Budgets did not count them. | They do. |
| Input that kills workers, once deferred | Each replay ran it to look ahead, though the first run had not. The simulated cluster stayed down. | No looking ahead while input is suspected. |
| Input that kills before its reply | Its attempt could close before a slower worker replied, so it escaped its strike. | The attempt waits for every worker. |

**The simulator's two slow tests were failing.** The last two rows explain the one with poison. In the other, about one seed
in 200 was too slow, for two mistakes in the test. Its time limits stayed.

- The audit's 600 reads seemed to take 90 s by the erratic clock, and had to finish in 60 s. That passed only while
  nothing bounded an epoch's time. The audit now has the same cap on the clock as a burst at a hot key.
- Clients took up to 2.5 s to obey "come again", also in runs without poison. Behind a real gateway, 20,000 calls
  finished 6 to 7 s after eight rounds of kills that had set off screening. Simulated clients now obey at once.

The cap is still needed: without it 5 seeds of 2,000 are too slow. It now allows ten times as much.

**Sixteen bugs were planted in the commit rule.** The tests found fourteen. A transcript now finds the one in the last pass,
and a new test the one that let a transaction grow past its limit when it ran again. 500 seeds of the simulator found nine.

**Left as it is.**

- A repeat runs on the present state before it is cancelled. If that crashes the function, it costs one worker, and the
  client still gets its first reply.
- The first 2 KiB of each visit are free. So 10,000 calls that each wrote 14 values of 2,000 bytes held others up for 2 s.
- A transaction is never interrupted. One with 300,000 calls held others up for 1 to 4 s.

## Python, upgrades, and the identity of the log and the store

An independent check ran the review's eight cases again, and all held. It then ran about twenty small applications of
its own on clusters of one to four workers, and crashed, upgraded and resized them. Each fix has a test that failed first.

| attack | what happened | fix |
|---|---|---|
| `sys.setrecursionlimit` in a function | Only each worker's first call got the new limit. The replay halted. | It is ignored there. |
| `Decimal` in an argument's `__post_init__` | It had the caller's precision in 12 placements of 30. The replay halted. | One function, `isolated`, gives all application code its limit, context and guards. |
| The clock in an exception's `__str__` | The abort's text depended on placement. | The same. |
| IO in an argument's `__post_init__` | The gateway did it. | The same. |
| A new part with `default_factory=uuid4` | The upgrade passed, and then every read aborted. | The same. |
| `items = []` without a hint | All keys shared it, and the replay halted. | Refused. |
| A default of `datetime.now()` | Each worker had its own, and the replay halted. | Defaults are part of the version, and `up` compares that with a second process's. |
| A changed module that a function imports | The version stayed the same. | Imports are followed in the source. |
| A field renamed in a library's base class | The version stayed the same, so nothing was checked, and the field started empty. | Bases and fields' types are hashed. |
| A part removed from an `array_like` struct | It was lost without a word. | Refused. |
| Assigning a default dataclass its own value | The next version's default replaced it. | The class notes assignments. A `bytearray` cannot, so its default must be empty. |
| Reading a `set` | Each read stored it in another order. | It is compared with what decoding gave. |
| Two logs claim one empty store | Both could succeed. | Each stores a bid and then lists the store. A test tries every order of their calls. |
| A new log, and snapshots without their `cluster` object | The log took the store. | The same listing refuses it. |
| The store of a copy of the cluster that had also run | The objects had the same names, and a balance of 11 read as 21. | A manifest holds its writer's incarnation. |

Afterwards 61,880 transfers went through four kills, three crashes of everything, and two upgrades that converted
a field. Every reply matched a serial model, and came again unchanged.

These held: huge or malformed aborts, keys and results; swapped and emptied logs and stores, also under running workers;
chains of renames, conversions, drops and returns in Rust. Calls that an old gateway let in during an upgrade were aborted
for good, 6 of 492, and no reply changed.

**Fixed afterwards.**

- *The recursion limit is not exact.* At depth 996, 4 calls of 24 passed, and the replay halted. With a regular expression
  at the bottom, 6 of 24 passed at 990. Rust's stack had the same edge. The abort [now goes into the plan](same-everywhere.md#recursion),
  and a replay gives other calls twice the stack.
- *Colliding members of a Python set* held a gateway for 23 s. Integers hash alike under any seed. A limit on size would
  refuse honest arguments. Counting equal hashes misses distinct ones that fill one path through the table. A timeout would
  differ in a replay. So arguments of 1 KiB or more are walked first, and a copy of CPython's probing counts the steps for each
  set and dict. Over 100 a member is a `bad_request`, or `unreadable_arguments` in a call from a function.
  In a debug build the 40,000 are refused in 0.05 s of CPU. As many honest ones take 0.03 s, where they took 0.007. The worst
  1 MiB that I could make, colliding members among 450,000 cheap ones, took 0.5 s.
- *A `with_version` that was not changed* skipped the check of stored data. It now replaces only the first part of the version.
  The hash stays, and also covers the JSON Schema of each field's type, so it sees a `#[value]` from another crate. A hash of
  the schema alone would miss a removed serde alias, and a changed conversion.
- *A `Vec` that became a set* lost its repeats. The check now encodes each value again, and compares the number of items at
  each path. As elsewhere only data decides, so a list without repeats passes. Python missed repeats in one of several inner lists.

Then 54,480 Python calls, many within 25 frames of the limit and half of them catching the error, went through four kills and two
crashes of everything. 9,881 got `too_deep`. No replay differed, every result matched a serial model, and each reply came again unchanged.

**Not fixed.** The guides state the first.

- *An old copy of the log* is believed if every node was restarted.
- *A `msgspec.Raw` result* is passed on unchecked, so a function can make its own reply invalid JSON.
