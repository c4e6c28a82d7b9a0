# H18: accepted sets hashed by address

**How it showed.** A set whose members held `None` in a `Literal`, or `UNSET` in a `Value`, had another order in a replay, and the cluster stayed down.

**Cause.** The check at load looked for `None` only as a type of its own, and `Value`'s hash knew a fixed list of things that hash by address.

**Fix.** `Value` now leaves out whatever has `object`'s hash. Outside a `Value`, the check also refuses `None` in a `Literal`, `UNSET`, `object`, and a member's default that hashes by address.

**Test.** The new entries of `REFUSED`, and `Item.side`, in `python/tests/test_sets.py`.

**Cost.** Applications with such sets are refused until they use a `Value`.

**Attacked.** An independent check tried the tests on Python 3.12.1 and 3.13.0, and read the new refusals for sets that are in fact stable. It found none.
