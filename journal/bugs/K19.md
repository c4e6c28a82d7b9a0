# K19: `too_deep` depended on what had run before

**Found** by the checks of [W16](W16.md), which ended with a change of the guarantees.

**Seen.** A recursion that remembers its results in a module's dict committed if smaller calls had run on that worker before, and otherwise aborted.

**Cause.** The dict outlived the calls that filled it.

**Fix.** That of [K11](K11.md): each function finds the dict as it was loaded.

**Test.** `test_running_out_of_frames_is_final_and_has_no_effect` in `python/tests/test_caches.py` now demands that earlier calls help no later one.

**Cost.** That of K11.

**Limits.** A library's own cache is not undone. The run with twice the limit fills that, as before. Where K11 is still open, so is this.
