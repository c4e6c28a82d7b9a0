# W64: a second range dropped the first bound

**Found** by an independent check on real processes.

**Seen.** `.range(start=3).range(stop=6)` had no lower bound, so a job refunded six days instead of three.

**Cause.** Each step replaced both bounds, in Python and TypeScript. In all three languages a second bound on one side, or a second `starts_with`, replaced the first.

**Fix.** A step sets only the bounds that it is given. Python, Rust and TypeScript all refuse a second, different bound on the same side.
Python first took the tighter of the two. But only the index knows their order: a client may give a time as text, or an enum's member.

**Test.** `test_a_second_range_or_beginning_keeps_the_first` in `python/tests/test_index_queries.py`, `a_second_bound_does_not_replace_the_first` in `crates/epochwright/src/index.rs`, and `clients/typescript/test/scripted.test.ts`.

**Cost.** A program that narrowed one side twice must choose the bound itself.
