# W107: the second of two records with one ID could win

**Found** as a lead by an independent check of clients and connectors.

**Seen.** Two rows had one `--id` and different keys. The second ran, and the first was refused with `id_reused`.

**Cause.** The first waited behind its key's earlier rows.

**Fix.** `import` and `feed` read no further while an earlier record of another key has the next one's ID and no reply.

**Test.** `the_first_of_two_rows_with_one_id_runs_whatever_their_keys`.

**Cost.** Each such pair can hold up the later records until the first of the two has run.
