# W12: an export believed a deposed Kafka leader

**How it showed.** The broker that led the control topic was cut off from all but the operator's machine. An export then succeeded without a deposit that had been answered before it began. `backup` and `purge` used the same code.

**Cause.** The command asked one broker where the control log ends, and took any checkpoint after that point as fresh. A deposed leader answers from its own copy.

**Fix.** The command appends a record, which a deposed leader cannot commit, and reads the log up to that record.

**Test.** `a_deposed_leader_cannot_pass_an_old_checkpoint_off_as_fresh`, in `crates/node/src/remote/mod.rs`.

**Cost.** None: an append takes the place of a query.

**Attacked.** An independent check tried to find, by reading only, an answered call whose cut could follow the appended record. It found none.
