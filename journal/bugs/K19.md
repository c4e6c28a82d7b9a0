# K19: `too_deep` depended on what had run before

**Found** by the checks of [W16](W16.md), which ended with a change of the guarantees.

**Seen.** A recursion that remembers its results in a module's dict committed if smaller calls had run on that worker before, and otherwise aborted.

**Cause.** The dict outlived the calls that filled it.

**Still open.** [The attempt at K11](K11.md) ended this too, and was undone. The abort is final and has no effect.
