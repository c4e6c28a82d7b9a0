# L40: `--accept-replay-through` took writes that the version could not read

**Found** by an independent check of the operator's tools. The fix for [K18](K18.md) had caused it.

**Seen.** A second version converted a balance's field, took over while the store was down, and committed a deposit. The nodes crashed, and the first version was started with that option. The balance was 0 instead of 101.

**Cause.** Another version's writes are checked against the types that the newest checkpoint records. The lost version had stored none, so the check did not know its field, and passed it.

**Fix.** A recovery takes another version's writes only if the newest checkpoint is that version's. Otherwise it runs those calls again, as fb3f8a36 did. The error that names the option says so.

To refuse only unknown fields would miss a known field with a new meaning. To refuse all such writes would leave no way on if that build is lost.

**Test.** The scenario `lost_version_without_checkpoint`.

**Cost.** In that case the option could change replies again. [K18](K18.md#a-version-without-a-checkpoint) has since ended that for this release's logs, and the scenario now shows its rule.
