# Global variables in Python

**The problem.** An aborted call put a balance into a module's dict, and a later call answered with it ([K11](bugs/K11.md)). Only the guide forbade that.

## The rule: any change aborts

Up to commit b852ea0f a worker undid a change in silence, and ran the function again to tell a cache from a counter. [The rest of this page](#the-earlier-design) describes that.
It could not be finished: a stock of 2 in a global sold 5, since only the third call would have differed. Its fixes had made 25 further bugs, and it took 2,900 lines.

Now a function that has changed the application's global state aborts, and `functools.cache` is the one way to cache. That already kept a run's results [to that run](bugs/W46.md), so no new API was needed.
All stamps are compared when a function ends, and before it calls another entity or imports a module. So no other code runs on a change, and nothing has to be set aside, brought back, replayed or traced by name.
A change is still undone, since the alternative is a restart that any client could cause.

| question | options | choice |
|---|---|---|
| How to notice a change | Swap each collection's class in place for one that refuses. That costs nothing for each call, but `heapq`, `global` and closures get past it, so stamps would be needed too. | Stamps alone. |
| A change that the function puts back | Only a dict counts writes, and only up to Python 3.13. | It commits, since nobody can have seen it. So `with LOCK:` works. |
| Large tables | Comparing them now and then let calls see changes ([W147](bugs/W147.md), [W156](bugs/W156.md)). Always comparing 300,000 rows had made calls ten times slower. | Always compare, and refuse at load what costs over 20,000 words. Constant collections cost nothing, and a `MappingProxyType` counts as one if nothing else holds its dict. |
| Threads | Python does not say which thread wrote. Leaving changes beside a thread was a hole, and aborting would fail calls by chance. | Refuse at load a thread that runs the application's code. |
| Python's own objects | They were "unwatched", which let all of a function's changes stay. | Those with attributes are watched. If the state is in C, as that of a `SimpleQueue` or a hash, the class's methods refuse that instance. |
| Other libraries' objects | Watching them would abort each lazy cache, undo it only in part, and walk the whole model of a cloud's client that only actions use. Refusing them at load would refuse that client. | Only their collections, buffers and decorators are watched, and an array that cannot be is refused at load. This is the one hole that is left. |
| A first import while a change is pending | Aborting would fail `with LOCK: import x` only the first time. | Undo, import, and have the engine run the call again, as it does at the recursion limit. |

**What got worse.** Take a set-up whose flag is in a library's module, and whose table is the application's. Its first call aborts and names the table. Later calls find the flag set and the table empty, and commit.
The earlier trial run caught that ([W115](bugs/W115.md)). A flag in a library's decorator, or in one of Python's objects, is now undone with the table, so every call aborts.
An application with thousands of mutable rows pays for them in each function, where it paid a twentieth of its time.

**Wrong guesses.** We expected the tests' libraries to trip over the watching of Python's own objects. Only `ctypes.CDLL` did, which keeps each function that it has looked up.
We also guessed that a `memoryview` leads the garbage collector to its object. It leads to a managed buffer, and a test showed the miss.
Nor is a decorator always a function: `cachetools` returns an object. And a set that gets back what it has popped looks the same, but pops another member next time, so its stamp covers that position too.

### What it gained

Callgrind counted the instructions of 3,000 purchases in the test kit, which runs each twice, with modules watched as in a worker. The count is the difference between a process that runs them and one that only queues them.

| build | thousand instructions for a purchase |
|---|---:|
| fb3f8a36, release, which watched nothing | 225 |
| b852ea0f, release | 296 |
| the same, with no modules watched | 252 |
| this change, optimised but without LTO | 228 |
| e45dea8b, release | 209 |

Comparing the stamps took 29 of the 296, and takes 7 now: the small ones are one flat list of words.
The profile also showed a cost that no earlier count had looked for. Each use of a field isolated the code that followed, with new context variables, caches and a recursion limit, though most uses run no Python.
That was 28 times for a purchase. Only decoding a field is isolated now, a run that has used no cache does not set caches aside, and making a reference takes one Python frame instead of two.
Those three were not counted one by one. A build without inlining across the crate's units took 315 before them, which is why the crate is now one unit.

Then the two commits took turns on a quiet machine of 32 cores, each with a new cluster of 20 workers and four gateways. Every run passed its check.

    larkspur bench all-buy --dir DIR --fans 1M --defer-refused --rate 500k --duration 3s

| | fb3f8a36 | e45dea8b |
|---|---|---|
| thousand commits a second | 266, 272, 282 | 296, 283, 282 |
| p50, ms | 106, 117, 112 | 92, 105, 92 |

So the peak is back, from [a quarter below](bugs/cost-since-fb3f8a36.md). The 4% beyond that is within the spread of the runs.
e45dea8b also holds replies at gateways, and has one step less in an epoch than b852ea0f. We did not measure the peak with this change alone.

## The earlier design

| option | verdict |
|---|---|
| Fork for each run. | Sound, but [27 ms a run](bugs/W16.md). |
| Replace each collection with a frozen subclass. | It misses `global`, attributes, closures and C code such as `heapq`. And `type(row) is dict` would become false in correct programs. |
| Refuse such code at load, from its bytecode. | It cannot follow an alias, and would refuse code that only actions or loading run. |
| The interpreter's watchers. | They exist only for dicts, and only from Python 3.12. |
| Protect the objects' pages. | Not built. Counting a reference is a write too, and a system call that writes to such a page fails. |
| Notice a change, and restart the worker. | Each `RATES[name]` on a constant `defaultdict` would cost a recovery. |
| **Compare each shared object's memory around each function, and undo what differs.** | Chosen. The objects stay what they are, and it does not matter how the change was made. |

**Undo, or abort?** To abort always would break that `defaultdict`, and every harmless memo. So every change is undone, with a warning for the first, and the test kit fails a program that counts on one.
An iterator cannot be put back, and a `Random` that is put back repeats itself, so using either aborts.

### What the first attempt got wrong

It made correct programs answer wrongly, and was taken back. The second differs in three ways.

| flaw | now |
|---|---|
| Putting a `defaultdict` back under a caller's loop closed a gap in it. The loop skipped an entry, and 30 of 100 cents vanished. | Gaps are closed at load, and each entry goes back to its own place. A set gets its very table back, and so its order. |
| The search stopped at 4,096 objects, and missed some kinds. A table was emptied while its flag stayed set, so equal calls committed 119 and then 100. | The search covers closures, slots, functions' attributes and `threading.local`. It never enters a library's object, which could be undone only in part. |
| One missing key in a `defaultdict` of 300,000 rows cost 0.3 s. | Only the changed end of a dict is rewritten. Finding that still took 2.6 ms, so a large `defaultdict` also notes the keys that it adds. |

### What an independent check of the second found

| flaw | now |
|---|---|
| A flag on an instance of a class with a library's base stayed set, while its table was emptied. | Such an instance's attributes are watched if the application's code mentions them and the base's does not. |
| A logger that is set up on first use gained a handler in each call. | A logger's handlers and filters are watched once a function adds one. Another library's object is still set up again in each call, which may raise. |
| One miss in a `defaultdict` that is a large table's row restarted the worker, and slowed it for good. | Such a row says itself that it has changed. |
| A loop over a filled `OrderedDict` or `deque` raised after its first call of another entity. | The function gets back the count of changes too, and a deque's very blocks. |
| Iterators in defaults and factories, and data under a class's special names, were missed. | They are watched. |
| Large tables slowed a lone client: 27 ms a call for 2.4 with 300,000 dicts, and 51 ms with a million frozen dataclasses. | Frozen rows are not watched. Nor are the rows of the largest tables. |

### Where nothing is undone

Mending those cases did not end their kind. A flag can live in any library's object, and undoing the rest then makes a call commit a wrong answer, which is worse than the bug.
So a worker works out by names which functions can reach an object or a module that it does not watch (`_reach.py`). All of such a function's changes stay, as they always did, and the worker logs a warning.
Lists say which packages keep no state, and which classes' instances [hide none](bugs/W101.md).
That search missed something in every review. So each kind of undo is also [tried once](bugs/W115.md), which shows a hidden flag wherever it is.

### What a later review took back

| rule | flaw | now |
|---|---|---|
| Filling in was undone, and any other change aborted, so that a global counter would not number all orders alike. | The line was arbitrary. A cache that counts its size, or a flag that goes from 0 to 1, aborted every call, while a new entry vanished in silence. | One rule for all changes. |
| Only the names in the entity's function counted. | A set-up behind `eval`, `getattr` or an argument's `__post_init__` was undone in part, and equal calls committed 119 and then 100. | Reflection reaches all that the modules hold. Code that uses a changed variable counts too, if it may run without being named. At first an action's helper did, and a `getattr` with a constant name, which let aborted changes stay. |
| `modules` and `configure` named a library's state on any object, and so did all of `csv` or `io`. | A field called `modules` let an aborted change stay. | Those names count only beside their modules'. Of such a package, only an instance that a module holds counts. |

We also let a callee share its caller's changes, so that a loop over 1,000 entities would not fill a table 1,000 times. We guessed that only a program which passes values in globals could tell.
That was wrong, and we took it back. A callee's `functools` caches start afresh, so it ran a cached set-up again on the filled table, and credited 138 for 119. Sharing those too would give it [stale balances](bugs/W46.md), and what it sees would still depend on placement.

**A table that is filled on first use is still filled in each call.** We looked for a way to keep it, and built none, since each lets a call see what an aborted one did:

| keep a change if | why not |
|---|---|
| its function returned | Its caller may abort on another worker, or the run may have been on a guess. |
| its call committed | Only the owner of the request's ID learns that. A callee's part of the run may still have seen a guessed state, and [K19](bugs/K19.md) would be back. |
| it is large, slow, or the same in two runs | So is a call's own data, if the call is. No user could predict it. |
| a helper without parameters made it | `def close(): global OPEN; OPEN = False` is one. |

The remedy is the one that `functools` caches already need: one call at the top of the module. The warning names the variable.

### Counters

Undoing `NEXT += 1` gave every ticket the number 1. Such a call must abort, and one that fills a cache must not.

| abort if | verdict |
|---|---|
| a number was replaced | Taken back above. It also misses `len(SOLD)` and `SOLD.get(show, 0) + 1`, which look like filling in. |
| the change happens again in a second run | Not built. It would fail every cache that counts its hits or notes its last use. |
| a later call's outcome differs on the changes of all earlier ones | Not built. An aborted call would again decide what later ones get. |
| **the same call does something else with its own change in place** | Chosen. Another result, write or abort after [the same requests](bugs/B57.md) proves that the function is not deterministic. Other calls [do not](bugs/B54.md), as we first thought, so they count only if a global has also counted on. |

Each run is recorded (`python/src/tape.rs`), and the second gets the first one's answers. So the engine sees one run, and no callee runs again. The second may leave out reads and calls whose results are used, as a cache does.
At first all writes had to be the same. But fields are written before each call, so a cached call spares a write too. Only each field's last value is compared.

### Why the rest stays

Beside a thread or a library's state, a worker can undo a change, refuse the call, or leave the change.

- **Undoing gives wrong answers.** We built a rule for threads: undo a variable if only entities' functions mention it, and no other thread's stack names it or holds it. It passed its test.
  Then a coroutine on another thread's event loop filled a table that it had been given as an argument. A waiting coroutine is on no stack, so all 40 of its entries were lost. We took the rule back.
  Any object can lead to any other, and Python 3.11 does not say which thread wrote to one.
- **Trying it out is not enough.** One could undo the change, run the function again, and keep the change only if the outcome differs. But `if not READY: library.add(tax)` has then added the tax twice, for good.
- **Refusing fails correct programs.** A cache beside an error reporter's thread or beside NumPy looks just the same, and the guide has always allowed it. The abort would not take the change back either.
- **Restarting the worker after a run that did not count** would never end. Most runs that set something up are discarded, as when they need another worker's entity.

A counter aborts there too, since the second run needs no undoing. But a variable whose change has stayed is no longer watched. So that holds only for the function that changed it first, and only if its first such call aborts.

### Large tables

A table with over 50,000 mutable rows counts as such an object. Comparing 300,000 in each step made a lone client's calls ten times slower. The last row below was measured before that limit.

Correct programs should not pay for smaller tables in each function either. So rows are compared after a function only within a twentieth of the time.
Otherwise they are compared once, before the worker sends anything. A change that is found so late may have been seen, so the worker restarts without sending. From then on it compares everything after each function, and never restarts for this again.

Seconds for 10,000 calls from one Python client, in a debug build on a busy machine, one run each:

| the module has | start | calls |
|---|---:|---:|
| no table | 2.2 | 1.1 |
| a `defaultdict` of 300,000 numbers, and each call misses a key | 3.1 | 1.7 |
| 300,000 rows that are dicts | 6.2 | 1.8 |

### Other code that changes modules

- **An import** runs its top level only once, so its changes are kept. The importing function's own changes are set aside meanwhile, so [both may run the same set-up](bugs/W119.md).
- **A thread** of the application owns whatever changes between two functions, and that is no longer watched. A change during a function may be the thread's too.
  At first a change aborted unless a thread might have run, and the scheduler so decided whether a call committed. Beside a thread, a change is now undone only if its function has never waited.
- **The test kit** undoes changes in only one of its two other processes. Tests use globals for mocks and spies, so their own process is left alone. An outcome that depends on a change then differs between the two, and fails the test.
