# B46: a method that returns `Result<&str>` no longer compiled

**Found** by a review of the fix for [W51](W51.md). It was never released.

**Seen.** `Ok(&self.name)` was refused for a `Result<&str>`, and so were other coercions, some inferred integers, and a helper with a generic error.

**Cause.** That fix moved the body into a closure without naming its return type. It also took any type called `Error` for ours.

**Fix.** The closure names the type, with `_` for each `impl Trait`. For every helper, the compiler now decides whether it can abort, and the guess from the type's name is deleted.

**Test.** `a_method_that_can_abort_is_still_ordinary_rust` in `crates/epochwright/tests/ignored_errors.rs`.

**Cost.** None.
