# W32: `export` printed `null` for a Python infinity

**How it showed.** An independent check exported fields with an infinity and a NaN, and got `null`.

**Cause.** The fix of [W23](W23.md) did not reach Python, where msgspec writes the JSON.

**Fix.** A value that JSON cannot hold is first made plain, with text for such numbers and for keys such as tuples. Its times and bytes look as they do elsewhere.

**Test.** `python/tests/test_export.py`.

**Cost.** Since the mend below, every value is walked in Python, which takes about 1.6 µs for each record.

**Attacked.** An independent check tried 40 kinds of value. A dict whose keys were records made the export fail. The keys `1` and `"1"` got one name, and a `Raw` that held 53 was printed as 5, since its byte is also JSON.
These are mended, and are in the test. A value that is nested too deep for the walk is encoded as before. Two keys that are both NaN still get one name.
A second check confirmed, by reading, that only `export` calls the slower walk.
