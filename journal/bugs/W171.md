# W171: a stock in a cached result never runs out

**Found** by [a check of the new rules](../rules-check.md).

**Seen.** With `@functools.cache` on `def stock(): return {"left": 2}`, each of three calls ran `stock()["left"] -= 1`, saw 1 and committed. So it went with a global object's `cached_property`.

**Cause.** A result that a function computes [lasts only for that function](W46.md), so it is no global state, and nothing compares it. The guide says so, but the error for a changed global leads the author to `functools.cache`.

**Still open.** No fix was tried. To abort would need a stamp of each result in each run, and would refuse functions that rightly change a cached copy.
If the module calls the function while it loads, the result is global state, and the change aborts.
