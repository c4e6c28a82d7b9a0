# L22: a stored name could pass to another variant or member

**How it showed.** An upgrade swapped the `serde(rename)` of two variants, and a stored `Paid` was read as `Cancelled`. So it was with two members, with an `alias` that took another variant's name, and with `msgspec.field(name=)` in Python.

**Cause.** Shapes had the stored names, and not the names in the code.

**Fix.** They have both ([L21](L21.md)). For each stored name, the check finds what reads it in either version. If those differ in the code, that must be a rename: the old name has left the code, and the new one has only now entered it.

**Test.** `a_stored_name_stays_with_its_variant_or_member` in `testing/apps/chains/tests/upgrades.rs`, and a case in `python/tests/test_upgraded_values.py`.

**Cost.** Merging two variants through an alias needs a conversion. So does giving a member a new name while another member takes its old one, unless that is done in two upgrades.

**Limits.** Two members that swap their stored names and both get new names in the code look like two renames, and are taken for that.

**Attacked.** An independent check ran harmless renames of members and variants, as [L21](L21.md) says.
