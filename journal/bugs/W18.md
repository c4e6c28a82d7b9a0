# W18: a Rust caller could ignore two of the runtime's aborts

**How it showed.** A function that ignored the error of a call committed, if that error was `unreadable_result` or `unlisted_entity`. The guide says that an abort cannot be caught.

**Cause.** The engine remembers every abort that passes through it. These two were made on the caller's side, and were only returned.

**Fix.** Both unwind the function at once, as an unreadable field does, so no code of the application sees them.

**Test.** `crates/epochwright/tests/ignored_errors.rs`.

**Cost.** None.

**Attacked.** An independent check read where both aborts are raised, and ran the test. It found nothing.
