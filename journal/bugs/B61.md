# B61: `as _` on a borrow did not compile in a `#[functions]` block

**Found** by a review of the fix for [W113](W113.md). It was never released.

**Seen.** `show(&name as _)` failed with "does not live long enough", and `(|it| it.len()) as Rule` needed a type.

**Cause.** `_` or an alias may be an integer, so such a cast is checked. The check found integers with `Any`, which takes no borrow. It also hid the type that a closure was expected to have.

**Fix.** The check goes by the type's name and size. A reference, a closure and a new `Box`, `Rc` or `Arc` are left as they are.

**Test.** `a_cast_of_a_borrow_or_a_closure_compiles` in `crates/epochwright/tests/silent_changes.rs`.

**Cost.** One `unsafe` copy of an integer.
