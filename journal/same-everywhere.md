# A function that behaves the same everywhere

An outside review found three holes. A `frozenset` of `Value`s halted the cluster at its first replay.
Whether a call passed Python's recursion limit depended on placement. Ten calls that made an HTTP
request sent 28. The test kit noticed none of them.

Times are from the development profile on a busy machine, so they show only the order of magnitude.

## Sets

We had fixed the hash seed and believed that enough. But msgspec mixes the address of a struct's class
into its hash. A NaN hashes by address too, and on Python 3.11 so do `None` and an empty `Flag`.

| option | why not |
|---|---|
| Sort when encoding | msgspec's `order=` also sorts dicts, and needs members that can be ordered. A loop over the set would still differ. |
| Patch the hash of `None` | Every existing dict with that key would break. |
| Turn off address randomization | Containers often forbid it, and machines would still differ. |

So `Value` has a hash of its own, which takes 300 to 400 ns where msgspec's takes under 100. A declared
set of anything else that may hash by address is refused when the application loads.

Untyped and local sets escape that, so the Python kit repeats every call in two more processes and compares
their digests. A fork would have the same addresses. The test's own process cannot be one of the two, since
its hash seed and its mocks would cause false alarms. The Rust kit can only run the whole test again,
side effects included, so there the test has to ask for it.

Rust's macros refused `HashMap` by name, and an alias got past them into a field. Now a serializer that writes
nothing walks each value first, and looks at the type that each collection hands to serde.

## Recursion

A callee runs under its caller, or alone on its owner. Whatever it inherits is therefore a bug. We found
three such things: Python's recursion depth, its context variables (`decimal`'s precision), and the stack.

**Python.** `sys.setrecursionlimit` is shared by all threads and needs the current depth, which the stable ABI
does not give. A thread state for each level risks deadlock in extensions that call `PyGILState_Ensure` on 3.11.
So we set the thread's counters directly, and find their offsets at import. This was tested only on 3.11.
The limit went from 10,000 for a transaction to 1,000 for each function, so that 256 levels fit in 512 MiB of
reserved stack. Python does not switch stacks, because 3.14 compares the stack pointer with the thread's bounds.

**Rust.** `stacker::maybe_grow` gives a minimum and not a fixed amount, and `grow` maps a stack for every
call. We keep a pool of stacks and switch with `corosensei`. The engine's own frames differ between a run and
a check, so they get 1 MiB below the function's 8.

The Python purchase took 22.7 µs before and 24.4 after, with the audit hook below, at best and run twice
by the kit. In `benches/invoke.rs` the cost to Rust was lost in the noise, which was tens of nanoseconds.

**The last frame is not exact.** On 3.11 a call of `len` counts as a frame until the interpreter has
specialized it: the same function reached depth 995 cold and 996 warm. A cache that is being filled takes frames
too. The interpreter has no hook at the limit, and counting frames in a profile function would slow every call.
A Rust function that allocates in the last bytes of its stack has the same edge.

So running out of stack is a fact about the process, like time, and it goes into the plan. Such a transaction gets
one fixed abort, whether its run found that or an owner's check. A replay gives that abort without running it.
Every other call gets twice the limit in a replay: it fitted once, and so did the filling of any cache that it used.
The same run made twice may differ in this way, so that is not reported as a function that is not deterministic.

A function that caught the error would commit a result that depends on the limit, so it must abort too.

| how to see a `RecursionError` that is caught | why not |
|---|---|
| A trace function | It slows every call, and displaces debuggers. |
| Patch the class's `tp_init` | The stable ABI does not give the offset. |
| **Point `PyExc_RecursionError` at a subclass with a native constructor** | Chosen. It costs nothing until the limit is reached. Tested only on 3.11. |

It does not see C code that clears the error without looking at it. Code that reaches the limit on purpose now aborts.
If it does so only to fill a cache, as at import, it aborts in one process and not in another: import it at the top.

## IO

An audit hook refuses whatever opens something. It is native, since each call between entities raises other events.
Using what is already open raises no event, so the methods of sockets, files and pools have guards. We
expected an event for a new thread, and 3.11.7 raised none, so `Thread.start` has a guard too.

The abort is kept in the frame, so catching it does not help. That made two exemptions necessary. Code that
opens a file only until its cache is full (`linecache`, `zoneinfo`, imports) would abort on one worker and not on
another. And the garbage collector may run anybody's finalizer in the middle of a function.

## Under load

Four workers took 48,000 calls that used sets of `Value`s, recursed 900 frames in both caller and callee, recursed
1,100, or tried an HTTP request. We killed a worker four times, then everything, and started again with two. Every
call had the expected outcome and the same reply when sent again, and the HTTP server saw no connection.
