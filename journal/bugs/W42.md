# W42: an integer wrapped around and was committed

**Seen.** A release build without the template's `overflow-checks = true` took 3 from a stock of 2, and committed 4,294,967,295. The guide asked for that line, but nothing checked it.
The template also set it only for one package, so a crate of helpers beside it still wrapped.

| option | result |
|---|---|
| Have `#[functions]` rewrite the operators. | It would miss helpers, other crates and `sum`. |
| Refuse to compile, by `cfg(overflow_checks)`. | That is not in stable Rust. |
| Read the profile from Cargo.toml. | The environment, `.cargo/config.toml` and `RUSTFLAGS` can all override it. |
| **Overflow on purpose when the program starts.** | Chosen. It sees what the compiler did, however that was set. |

**Fix.** `#[functions]` puts an addition into each entity type's own crate. `main!` calls it with 255 and 1, and if that does not panic, exits with the lines to add. It refuses `panic = "abort"` too.
The template now sets the checks for the whole profile.

An addition in the crate `epochwright` shows whether they are.

**What failed.** At first the earlier advice, a setting for one package, was still accepted if that package's dependencies all came from crates.io. An independent check tried it in a small release project.
A library's own `sum` and `pow` wrapped. With `opt-level` 1 or `"s"`, so did `sum` **in the checked package**, because the compiler reused the copy that an unchecked library had made.
With the checks on for the whole profile, none of twelve expressions wrapped. So that is now the only rule, and the macro no longer reads Cargo.toml.

**Limits.** For `as`, see [K15](K15.md). Someone who turns the checks off for one helper crate by name is not noticed, nor is someone who turns them on for `epochwright` by name or with `"*"`.
The checks cost the engine [about 3%](../instructions.md).

**The price.** Every project from the earlier template is refused until it has the new line. We weighed accepting the old line again. No probe can show that it is safe, since the compiler chooses which copies to reuse.

**Test.** `the_application_and_its_libraries_must_be_checked`.
