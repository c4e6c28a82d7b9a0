# W136: two imports at once can run a renumbered row twice

**Found** by an independent check of the clients, on real processes.

**Seen.** An import with `--id` was under way. A row was inserted before the last one, the IDs were numbered again, and that file was imported under the same name. The last row took effect under both of its IDs, and the new one never did.

**Cause.** The check of [W117](W117.md) compares a row with the reply that its ID has. An ID that another run has noted and not yet sent has no reply, and its note does not say which call it is for. The notes of rows without IDs do.

**Still open.** No fix is sound with the present notes. The second run sees the same notes and replies whether its file was numbered again or only extended.

| way | why not |
|---|---|
| Withdraw every ID that is noted and unused. | Two runs of the same file would take each other's rows away, and the first would list rows as refused that do run. An operator who imports those under a new name runs them twice. |
| Do so only if the two files have different IDs. | It has that flaw for an extended file, and misses one that was sorted and numbered again. |
| Stop at the first `id_reused`. | Other keys' rows have been sent by then. |
| Note a hash of each row's call, and withdraw an ID whose hash differs. | That would work. It changes the stored notes, which earlier builds would find unreadable, and has not been built. |

Until then, let a run end before you import a file whose IDs were numbered again.

**Test.** `test_nor_does_one_that_is_renumbered_while_another_run_has_yet_to_send_it` in `python/tests/test_import.py` is expected to fail.
