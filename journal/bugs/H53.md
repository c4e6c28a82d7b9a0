# H53: a loop over a Python field was set aside if its calls came back

**How it showed.** An independent check varied [H12](H12.md). A function looped over a dict field of 3,000 entries, and each callee called back to raise a counter of the first entity.
That passed `--call-time`, restarted two workers, and aborted with `set_aside`. In another run it still had no final reply after 40 s.

**Cause.** Each call that came back to an entity first saved all the mutable fields of the waiting function, and so compared the whole dict with its copy.

**Fix.** A waiting function's field is saved only when a call that has come back first reads or assigns that field, or deletes the entity. The same call now takes 0.1 s, and 0.4 s with 20,000 entries.

**Test.** `test_a_long_list_does_not_make_each_call_slower[ask]` in `python/tests/test_callers.py`. The two tests at the end of that file guard the order of the saves, one by comparing 3,125 nested calls with plain methods.

**Cost.** A value that does not fit its field, or a change to an outdated list, now aborts when the callee uses that field or the function ends, and no longer when a call comes back.

**Limits.** A callee that uses the long field itself decodes it in each call, as the guide says of every mutable field.

**Attacked.** The same check sent 6,000 random programs of nested calls to three workers, with large and converted fields, deletions, ignored results and three rounds of kills. Every reply and the final state matched plain Python.

A second independent check, which did not write the fix, found no regression.

- In the kit, 8,000 random programs got the same replies as at commit d99d4fe, and the 5,000 of them whose states were compared left the same ones. They nested up to five deep, and used held lists, nested records, converted and large fields, `gather`, generators, sorted maps, deletions and caught aborts.
- On three workers that were killed twice, 1,800 such calls and 31 timers matched plain Python, apart from four `stale_field` aborts. The 1,200 calls that also ran in the kit got the same replies there.
- 11 programs in the kit differed from plain Python, in both commits alike. Each held a field's default across a callee's deletion, and then changed it. The field is as it was, so the list still is the field and the change is stored. The guide now says so.
- The first cases of W3, W8, W25 and H12 still hold. In the new test, 1,000 calls take 3 to 6 times as long as one, and 203 times at d99d4fe. The limit is 50.
