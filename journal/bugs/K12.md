# K12: an upgrade changed what stored data means

**Found** by independent checks of [L5](L5.md) and [L22](L22.md), which left it to the guide.

**Seen.** These passed the check: an enum that became an integer and then another enum; a record that passed through a tuple; two members that swapped their stored names under new names in the code;
an edited conversion; and a `From` that took a stored number for another amount.

**Cause.** The check compared a type only with the last one, and never looked at code.

**Fix.** Three rules, in `crates/engine/src/model/shape`, for both languages:

- The history keeps a *former* shape for as long as later ones say less at some place. A type that names those values again is compared with it.
- Members or variants that are renamed together must keep their order. Nothing else tells two renamings from an exchange.
- Each version runs its conversions, and each `from` and `try_from`, on eight samples, and records the results. Another result refuses the upgrade while a stored value needs that code.
  The refusal names a declaration, so that a faulty conversion can still be mended.

| option for code | |
|---|---|
| Hash the source | Tried for [L24](L24.md), and deleted. It misses helpers, and refuses every harmless edit |
| Hash the machine code | Not built. It changes with the compiler and with inlining |
| Record each stored value's result, as indexes do | Not built. It is exact, but every upgrade with a conversion would rewrite the whole state |
| Convert all values at once | Not built. It rewrites the state too, and ends the way back |
| **Run samples** | Built. They run on a thread of their own when the program starts, since code may panic or hang on a value that was never stored |

In Python a conversion's own constants are samples too. An independent check found that 1,000,000,000 then became an exponent, and the application never loaded. Only small numbers are used now, as `test_no_sample_is_a_conversions_large_constant` checks.

A review found that the comparison of results asked only for each old scalar. So a changed key, a null that became a number, a longer list and a number that became text all passed. Only new members and wrappers do now.

**Test.** `testing/apps/chains/tests/meanings`.

**Cost.** Some upgrades need that declaration although no stored value would change, since only a sample does. The results add some hundreds of bytes to each checkpoint's cut for each conversion.
A conversion that hangs on a sample delays each start by 2 s, and its thread goes on.

**Since then** samples and former shapes are gone: [a stored type may only gain members](../declared-changes.md), and an edit of the code that reads it must be declared. The tests are in the same folder, in `crates/macros/src/code_hash` and in `python/tests/test_outlines.py`.

**Still open.** Code in another package is trusted, like a library.
