# W46: a cache kept an aborted call's state

**Seen.** A function under `functools.cache` read a wallet during a deposit of 900 that then aborted. The next call got that balance from the cache, and committed.
The cache also took some unlike arguments for the same, so a replay could differ.

**Cause.** Results outlived the run that computed them, on the guess that a cached function depends only on its arguments.

| option | verdict |
|---|---|
| Keep a result only if computing it used no entity. | Its caller can still put an entity's state into a cached list. |
| Refuse caches in functions. | Libraries use them, and so do ordinary recursions. |
| **A run's results end with the run.** | Chosen. Nothing has to be guessed, and the rules for deep results that [W16](W16.md) needed are gone. |

What was computed while the application loaded stays, and serves only arguments that are alike in type and `repr`. `cached_property` follows the same rule.

**Cost.** An expensive cached function, also a library's, is computed again in each run unless the application has called it while loading.

**Test.** `python/tests/test_caches.py`.

**Checked.** An independent check tried equal but unlike arguments: the two zeros, `1` and `True` in tuples and keywords, decimals, frozen sets and empty ranges. Each got its own result.
Cached properties of stored records and models worked too.

It found that a called function saw its caller's `cached_property`, and so got a stale balance, which it would not get if it ran on another worker.
Those values are now taken out of their objects while the callee runs. Keeping them in a table of the run would be simpler, but programs reset such a property by deleting it from the object.

**Left.** A function can still change a result that was computed while loading, as it can any global variable. The guide forbids both.
