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

**Still open.** An edit passes if no sample shows it, as when a threshold moves from 40 to 41, or a parser refuses every sample. A further entry of a map is taken for a new member. Whether two functions agree on all values cannot be decided.
`an_edit_that_no_sample_shows_is_refused_too` is expected to fail. An exchange also passes if the members are renamed and reordered with it, since that text is the same as two renamings.
Earlier releases recorded neither former shapes nor results, so those count from the second upgrade on.

Two exact checks remain unbuilt. While both versions run, the old workers could hash what each stored value converts to, for the new ones to compare. That fails whenever the old version has stopped first.
Or every upgrade could be refused while any stored value needs a conversion, since no change of the program can be shown to leave that code alone. That would refuse nearly all upgrades which the guide allows.
