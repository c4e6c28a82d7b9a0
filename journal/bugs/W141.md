# W141: reordering an enum changes the values that a conversion still makes

**Found** by an independent check of the operator's tools, on real processes.

**Seen.** A field had the number 2, and version 2 converted it with `Status(code)`, to `PAID`. Version 3 reordered that `auto()` enum, and edited no conversion. The upgrade passed, and the entity then read `CANCELLED`. A `NamedTuple` that a conversion fills by position changed in the same way.
If the value had been written once under version 2, the upgrade was refused. fb3f8a36 does the same. So did Rust, with an enum that is stored as a number.

**Cause.** A value that still needs a conversion is compared only by the shape of that conversion's parameter. [The samples](K12.md) should show the change, but Python records their results with an enum's value and a tuple's positions, and not their names.

**Fix.** The check reads each recorded result by the old and the new shape of the conversion's result type, in `model/shape/results.rs`. If the result is the same, but stands for another member of an enum, or its items for other members of a record, the upgrade is refused while a stored value needs that conversion.
The refusal names a declaration, as for an edited conversion. Nothing new is recorded, so this serves both languages, and any checkpoint that has samples.

| option | |
|---|---|
| Record the names in the samples' results | Not built. The results would differ from those that checkpoints already have, so the next upgrade would be refused for an edit that nobody made. |
| Compare each result like a stored value | Not built. A result is in the form of an export, and is made anew by the new code, so rules such as that for defaults do not hold for it. |
| **Compare only the names of its numbers and positions** | Built. |

**Test.** `test_what_a_conversion_makes_by_number_keeps_its_members`, and in Rust `an_enum_that_a_conversion_makes_by_number_keeps_its_variants`.

**Cost.** As in K12, an upgrade needs the declaration if a sample's member changes, even if no stored value's does. That includes a new name for a numbered member without an alias.

**Since then** the samples are gone, which had missed any member that none of them made. The rule that [a stored type may only gain members](../declared-changes.md) covers the type that a conversion makes. The test is `test_a_member_that_few_values_make_is_kept_too`.
