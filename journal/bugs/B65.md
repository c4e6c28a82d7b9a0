# B65: `as _` on a variable that holds a `&mut` did not compile

**Found** by a review of the fix for [B61](B61.md). It was never released.

**Seen.** In a `#[functions]` block, `add(out as _); add(out as _);` failed with "use of moved value".

**Cause.** A cast borrows such a variable again, but the check took its operand by value.

**Fix.** If the operand is a variable and the type is `_`, the check looks at it by reference, and the cast stays where it is.

**Test.** `a_cast_of_a_borrow_or_a_closure_compiles` in `crates/epochwright/tests/silent_changes.rs` did not compile without the fix.

**Cost.** None.

**Limits.** A field that holds a `&mut` is still moved, so write `&mut *it.out as _`.
