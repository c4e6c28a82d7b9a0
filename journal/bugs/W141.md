# W141: reordering an enum changes the values that a conversion still makes

**Found** by an independent check of the operator's tools, on real processes.

**Seen.** A field had the number 2, and version 2 converted it with `Status(code)`, to `PAID`. Version 3 reordered that `auto()` enum, and edited no conversion. The upgrade passed, and the entity then read `CANCELLED`. A `NamedTuple` that a conversion fills by position changed in the same way.
If the value had been written once under version 2, the upgrade was refused. fb3f8a36 does the same. Rust was not tried.

**Cause.** A value that still needs a conversion is compared only by the shape of that conversion's parameter. [The samples](K12.md) should show the change, but Python records their results with an enum's value and a tuple's positions, and not their names.

**Fix.** None was built.

| option | |
|---|---|
| Record the names in the samples' results | The results would differ from those that checkpoints already have, so the next upgrade would be refused for an edit that nobody made. |
| Read each recorded result by the old and the new shape of the field | This looks right for the members that a sample reaches. But the results are in the form of an export, which the comparison does not read. |

**Test.** `test_an_enum_that_a_conversion_makes_by_number_keeps_its_members` is expected to fail.

**Cost.** None, since nothing has changed.

**Still open.** Let a conversion name the members that it makes, as in `Status.PAID` or `Seat(row=row, number=number)`.
