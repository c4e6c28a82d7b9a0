# H110: `purge` never ended if its listing took 8 s

**Found** by a review of the fix for [W151](W151.md), on real processes. It was never released.

**Seen.** On a sound store with slow listings, a purge said again and again that a checkpoint's object was missing.

**Cause.** That fix wanted the checkpoint's own manifests in the listing. A purge asks for a checkpoint every half second, and clean-up deletes each within about 5 s, so it overtook every slower listing.

**Fix.** A later checkpoint in the listing will do too, as a later backup does for [a prune](L48.md).

**Test.** `a_purge_believes_a_listing_that_clean_up_has_overtaken` fails if only that very checkpoint will do.

**Cost.** None.
