# W171: a stock in a cached result never runs out

**Found** by [a check of the new rules](../rules-check.md).

**Seen.** With `@functools.cache` on `def stock(): return {"left": 2}`, each of three calls ran `stock()["left"] -= 1`, saw 1 and committed. So it went with a global object's `cached_property`.

**Cause.** A result that a function computes [lasts only for that function](W46.md), so it is no global state, and nothing compares it. The guide says so, but the error for a changed global leads the author to `functools.cache`.

**Fix.** When a function puts a result into one of the application's caches, the search that finds global state copies that result's parts. They are compared when the function ends, and a change aborts it.
So the outcome no longer depends on whether the module has called the cached function while it loaded.

| option | verdict |
|---|---|
| Refuse each mutable result. | Not built. It would refuse every cached lookup table. |
| Give each result a stamp. | Not built. Each new stamp has the flat list of all stamps made again, and callees would compare results that they cannot see. |
| Wrap the cached function in Python. | Not built. It takes a frame of each result's limit, and nothing in Python learns that a function has ended. |
| **Copy the result, and compare it once.** | Chosen. A function that caches nothing only tests one empty member of its frame. |

**Cost.** Each mutable object in a result takes about 9 µs in each function that computes it: a call that caches 1,000 dicts went from 0.3 to 9.4 ms. That is the kit's processor time in a debug build on a busy machine, the best of five.
A result that was computed while loading is not copied again.
A function that rightly changed a cached result must now copy it.

**Test.** `test_a_change_to_a_result_that_the_call_has_cached_aborts` in `python/tests/test_module_state.py`.
Two cases in `test_caches.py` change a cached list to show that runs are kept apart. They now do so without the kit's other processes, which would refuse that.

**A stricter rule.** State in C, as that of a hash, a `StringIO` or an XML element, was not compared. A global's guard is tied to its address for good, which does not suit an object that ends with its run.
So a function now aborts if it caches such an object, or an array that cannot be copied. `test_a_call_cannot_cache_what_cannot_be_checked` failed before, in all five cases.

**Still open** for a library's own objects, as in [K11](K11.md), and for what a conversion or a validator caches outside a function's own code.
Refusing a library's object would send its author to a global, where it is not watched either. The change would then outlive an abort, where now every call finds a fresh object.
