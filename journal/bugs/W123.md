# W123: a purge missed the action that followed an `undo`'s action

**Found.** By an independent check of the operator's tools.

**Seen.** An `undo` had started a refund for a deleted order, and `purge` waited for that. The refund's `failed` then started a transfer, and `purge` exited with 0.

**Cause.** The deleted order awaited the refund, so its deletion was not proven, and only proven ones were followed to later holders.

**Fix, test and cost.** One rule now follows every successor: see [W108](W108.md#work-that-began-before-the-purge-and-long-keys).
