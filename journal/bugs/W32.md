# W32: `export` printed `null` for a Python infinity

**How it showed.** An independent check exported fields with an infinity and a NaN, and got `null`.

**Cause.** The fix of [W23](W23.md) did not reach Python, where msgspec writes the JSON.

**Fix.** A value that JSON cannot hold is first made plain, with text for such numbers and for keys such as tuples. Its times and bytes look as they do elsewhere.

**Test.** `python/tests/test_export.py`.

**Cost.** None.
