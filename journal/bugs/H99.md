# H99: slow listings made the next recovery long

**Found** in [a run with 24 workers](../partly-slow-store.md#with-24-workers), whose workers needed 33 to 117 s to read the control log on a starved machine.

**Cause.** A new process reads the control log from its start. A trim waited for an audit, and an audit for a listing of the whole store. So the log grew for as long as a listing took, although checkpoints went on.

**Fix.** While an audit has taken over 30 s and no loss is known, worker 0 trims the logs behind the announced checkpoints. The store is still cleaned only after the audit.

A reader could instead search backwards for the newest checkpoint. It would miss the leases before that, and every kind of node would need the search.

**Test.** The scenario `trimming_behind_a_slow_audit`, which fails without the fix, since nothing is trimmed. [On real processes](../partly-slow-store.md#with-24-workers-on-quiet-cores), a recovery took 12.9 s after six minutes without a listing. It now takes 3.5 s after ten.

**Cost.** If that audit then finds a loss, the log no longer reaches back to the last whole checkpoint. No recovery or command reads those records.

**Limits.** The epochs since the last checkpoint but one are still read.
