# W11: going back misread a sorted map's entries

**How it showed.** One version converted dollars to cents and was rolled back. The next converted dollars to mills, and stored 7 dollars. After a return to the first, they were read as 70.

**Cause.** An entry records how many conversions it has been through, and not which. The check took every entry to be of the field's first type, which every version knows.

**Fix.** The check looks that number up in the history's list of conversions, and then applies the rule for plain fields: the new version must have those same conversions. The history is right for every entry, because each earlier upgrade has passed the same check.

**Test.** `an_entry_is_not_read_as_if_it_had_been_through_another_conversion` in `testing/apps/chains/tests/upgrades.rs`.

**Cost.** None. Entries keep their format.

**Attacked.** An independent check read how an entry's count of conversions is looked up in the history, and ran the test. It found nothing.
