# W113: three casts of a plain amount are not checked

**Found** by a review of the fix for [W104](W104.md), on real processes.

**Seen.** With -5 in `n`, each of these commits 18446744073709551611:

- `indexmap! { "credit" => n as u64 }`
- `changed |= seats.insert(n as u64)`
- a cast in an `else` branch, after the other branch has given its variable random bits

**Cause.** In `crates/macros/src/casts.rs`, an argument of a macro that is no expression is passed over, a bitwise operator exempts all that is below it, and branches share one record of which variables hold bits.

**Still open.** No fix was tried, and no test shows it yet. Macros' arguments have been parsed differently since the review, and the first case was not run again.
