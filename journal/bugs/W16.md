# W16: the recursion limit depends on caches

**How it showed.** A call 985 frames deep that used a regular expression aborted with `too_deep`, and committed once another call had compiled the pattern.

**Cause.** Filling a cache takes frames that using it does not.

**Fix.** Imports, compiling regular expressions, `strptime` and the garbage collector's finalizers run with a limit of their own.
For all other caches, in both languages, the engine runs a call that ran out of stack once more with twice the stack, only to fill them. A third run, with the usual stack, decides. An owner's check does the same.
A replay that runs out fills the caches with 16 times the stack, since a function that remembers its own results may have filled one over many calls.
The application's own `functools.cache` and `lru_cache` are replaced. Each result is computed with a limit of its own, and cached calls may nest 1,000 deep. A result that is used counts as if it were computed.
One below which 400 or more cached calls nested lasts only until its function ends, so no call can build on an earlier one's recursion. What the application computed while it loaded stays. A cache that a function makes while it runs begins empty, and is left alone.

**Test.** `test_filling_a_cache_does_not_count_towards_the_recursion_limit` in `python/tests/test_plain_python.py`. The test of replays at the limit in `test_cluster.py` now uses a cache that only shallow calls fill, since no ordinary one has the effect any more.
The runs that fill caches are tested by `test_a_call_at_the_limit_ends_alike_whether_or_not_a_cache_is_full`, and by `filling_a_cache_does_not_count_towards_the_stack_limit` in `crates/epochwright/tests/hot_spots`.
`test_earlier_calls_do_not_help_a_function_that_remembers_its_results` covers `functools`.

**Cost.** One more call for each use of a function of `re`. A call that runs out of stack runs two or three times. One that needs less than twice the limit and then never ends used to abort at once, and now counts as a call that hangs.
A hit in one of the application's `functools` caches runs Python code: filling a table of 10,000 results took 0.13 s instead of 0.005 s. A recursion over 400 deep starts partly afresh in each call.
Each nested cached call also takes more of the C stack, so one 12,000 deep under a raised limit, while the application loads, now crashes it.

**Still open.** A call close to the limit can still commit or abort depending on what ran before, if it uses a global variable or a library's cache that it cannot fill for itself. Such a cache is too small for the call, or takes more than twice the limit to fill.
Either reply is final, since the plan records the aborts. A replay differs, and stops, only if filling takes over 16 times the limit. A call that is run alone as a suspect gets no run to fill caches, since that would count towards its time limit.
`testing/known-bugs/recursion-limit-depends-on-a-deep-cache.py` shows it with a dictionary.

No limit can close this. If filling may take any finite number of frames, smaller calls can build a result that needs more. If there is no limit, a runaway recursion takes the worker down instead of aborting.
What is left is to start each call from the same memory, and a function that writes a global variable could as well return it. That takes a new process for each run, so the guides ask for no such variables.

**Attacked.** An independent check tried the caches of `urllib`, `fnmatch`, `abc` and the application itself, and Rust's stack. Each still moved the limit, which led to the runs that fill caches.
On Python 3.12.1 and 3.13.0, recursion through C stopped at 500 frames, because each takes two or three of the interpreter's second counter. That counter now starts three times as high.
A later check ran ordinary uses of the replaced caches, and found four harms, which are mended and tested. An edit distance with a cache inside the function took 5.5 s instead of 0.3 s. Results over 16 deep were dropped, so a repeated binomial took 400 times as long.
Threads computed a cached value again, since a hit took it out for a moment. And a raised recursion limit lasted half as deep while the application loaded. Methods, `typed`, keywords, pickling and `cache_info` behaved as usual.
