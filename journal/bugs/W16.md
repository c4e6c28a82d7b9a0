# W16: the recursion limit depends on caches

**How it showed.** A call 985 frames deep that used a regular expression aborted with `too_deep`, and committed once another call had compiled the pattern.

**Cause.** Filling a cache takes frames that using it does not.

**Fix.** Imports, compiling regular expressions, `strptime` and the garbage collector's finalizers run with a limit of their own.
For all other caches, in both languages, the engine runs a call that ran out of stack once more with twice the stack, only to fill them. A third run, with the usual stack, decides. An owner's check does the same.
A replay that runs out fills the caches with 16 times the stack, since a function that remembers its own results may have filled one over many calls.
`functools.cache` and `lru_cache` are replaced (`python/src/cache.rs`), for the application and the libraries that it imports. Each result is computed with a limit of its own, and cached calls may nest 1,000 deep. A result that is used counts as if it were computed.
One below which 400 or more cached calls nested lasts only until its function ends, so no call can build on an earlier one's recursion. What the application computed while it loaded stays. A cache that a function makes while it runs begins empty, and is left alone.

**Test.** `test_filling_a_cache_does_not_count_towards_the_recursion_limit` in `python/tests/test_plain_python.py`. The test of replays at the limit in `test_cluster.py` now uses a cache that only shallow calls fill, since no ordinary one has the effect any more.
The runs that fill caches are tested by `test_a_call_at_the_limit_ends_alike_whether_or_not_a_cache_is_full`, and by `filling_a_cache_does_not_count_towards_the_stack_limit` in `crates/epochwright/tests/hot_spots`.
`test_earlier_calls_do_not_help_a_function_that_remembers_its_results` covers `functools`.

**Cost.** One more call for each use of a function of `re`. A call that runs out of stack runs two or three times. One that needs less than twice the limit and then never ends used to abort at once, and now counts as a call that hangs.
A use of a `functools` cache takes about twice as long: in a debug build, 10,000 results took 3 ms to fill instead of 1.6 ms, and 23 ms while the cache was written in Python. A recursion over 400 deep starts partly afresh in each call.
Each nested cached call also takes more of the C stack. So a process that raises its recursion limit and fills a cache outside functions raises its main thread's stack to 64 MiB, and its children inherit that. Another thread's stack stays as it is.

**Continued as [K19](K19.md).** A call close to the limit can still commit or abort depending on what ran before, if it uses a hand-written cache that it cannot fill for itself. Such a cache is too small for the call, or takes more than twice the limit to fill.
Either reply is final, since the plan records the aborts. A replay differs, and stops, only if filling takes over 16 times the limit. A call that is run alone as a suspect gets no run to fill caches, since that would count towards its time limit.

No limit can close this. If filling may take any finite number of frames, smaller calls can build a result that needs more. If there is no limit, a runaway recursion takes the worker down instead of aborting.
What is left is to start each call from the same memory, and a function that writes a global variable could as well return it. So the guides ask for no such variables. Three ways were measured in plain Python, and each harms ordinary applications more:

| way | harm |
|---|---|
| Fill with 16 times the limit, which only moves the boundary | A runaway recursion that extends a list took 2.8 s and 1 GB, instead of 0.04 s and 28 MB. |
| Undo what each call adds to a global table | A remembered binomial took 200 times as long. And a table cannot be told from one that must agree with another variable. |
| Fork for each run | 27 ms a run, with 300 MB of state. |

**Attacked.** An independent check tried the caches of `urllib`, `fnmatch`, `abc` and the application itself, and Rust's stack. Each still moved the limit, which led to the runs that fill caches.
On Python 3.12.1 and 3.13.0, recursion through C stopped at 500 frames, because each takes two or three of the interpreter's second counter. That counter now starts three times as high.
A later check ran ordinary uses of the replaced caches, and found four harms, which are mended and tested. An edit distance with a cache inside the function took 5.5 s instead of 0.3 s. Results over 16 deep were dropped, so a repeated binomial took 400 times as long.
Threads computed a cached value again, since a hit took it out for a moment. And a raised recursion limit lasted half as deep while the application loaded. Methods, `typed`, keywords, pickling and `cache_info` behaved as usual.
That mend left a cache in Python that was 25 times as slow, and crashed at a depth of 12,000 while loading. The cache is now native. `test_nor_does_it_run_out_of_stack_where_plain_python_does_not` and the two tests after it cover that.
Another check compared the native cache with commit 161bbe7, inside and outside functions: methods, pickling, huge and unhashable arguments, garbage cycles, six threads, and about ten libraries. It found no harm.

**Closed.** `too_deep` is a refusal by the runtime, like `set_aside`: it is final and has no effect, so no answer is wrong. The guarantees now list it with those refusals.
`test_running_out_of_frames_is_final_and_has_no_effect` in `python/tests/test_caches.py` replaces the expected failure. It uses the same dictionary, and repeats both IDs after a crash.
Heights and tall results are gone from `cache.rs`, since no result outlives its run ([W46](W46.md)).
