# W16: the recursion limit depends on caches

**How it showed.** A call 985 frames deep that used a regular expression aborted with `too_deep`, and committed once another call had compiled the pattern.

**Cause.** Filling a cache takes frames that using it does not.

**Fix.** Imports, compiling regular expressions, `strptime` and the garbage collector's finalizers run with a limit of their own.
For all other caches, in both languages, the engine runs a call that ran out of stack once more with twice the stack, only to fill them. A third run, with the usual stack, decides. An owner's check does the same.
A replay that runs out fills the caches with 16 times the stack, since a function that remembers its own results may have filled one over many calls.

**Test.** `test_filling_a_cache_does_not_count_towards_the_recursion_limit` in `python/tests/test_plain_python.py`. The test of replays at the limit in `test_cluster.py` now uses a cache that only shallow calls fill, since no ordinary one has the effect any more.
The runs that fill caches are tested by `test_a_call_at_the_limit_ends_alike_whether_or_not_a_cache_is_full`, and by `filling_a_cache_does_not_count_towards_the_stack_limit` in `crates/epochwright/tests/hot_spots`.

**Cost.** One more call for each use of a function of `re`. A call that runs out of stack runs two or three times. One that needs less than twice the limit and then never ends used to abort at once, and now counts as a call that hangs.

**Still open.** A call close to the limit can still commit or abort depending on what ran before, if it uses a cache that it cannot fill for itself. Such a cache is too small for the call, or takes more than twice the limit to fill, as that of a recursive function with `functools.cache` can.
The runtime cannot tell the frames that fill a cache from the function's own. A call that is run alone because it is suspected of stopping a worker gets no run to fill caches, since that would count towards its time limit. Either reply is final.

**Attacked.** An independent check tried the caches of `urllib`, `fnmatch`, `abc` and the application itself, and Rust's stack. Each still moved the limit, which led to the runs that fill caches.
On Python 3.12.1 and 3.13.0, recursion through C stopped at 500 frames, because each takes two or three of the interpreter's second counter. That counter now starts three times as high.
