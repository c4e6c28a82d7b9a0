# W136: two imports at once ran a renumbered row twice

**Found** by an independent check of the clients, on real processes.

**Seen.** An import with `--id` was under way. A row was inserted before the last one, the IDs were numbered again, and that file was imported under the same name. The last row took effect under both of its IDs, and the new one never did.

**Cause.** The check of [W117](W117.md) compares a row with the reply that its ID has. An ID that another run has noted and not yet sent has no reply, and its note does not say which call it is for. The notes of rows without IDs do.

**Fix.** The note of an ID has a hash of the calls that the run may send under it. A later run withdraws each unused ID whose hash differs from its file's, as it does an ID that has left the file, and sends its own row under the next number.
If the other run came first, the ID has a reply, and W117's check sees it. A note of an earlier release has no hash, and counts as different.

With the old notes no fix was sound, since the second run saw the same whether its file was numbered again or only extended:

| way | why not |
|---|---|
| Withdraw every ID that is noted and unused. | Two runs of the same file would take each other's rows away, and the first would list rows as refused that do run. An operator who imports those under a new name runs them twice. |
| Do so only if the two files have different IDs. | It has that flaw for an extended file, and misses one that was sorted and numbered again. |
| Stop at the first `id_reused`. | Other keys' rows have been sent by then. |

**Test.** `test_nor_does_one_that_is_renumbered_while_another_run_has_yet_to_send_it` in `python/tests/test_import.py` holds both runs' rows in proxies. `another_run_cannot_commit_a_row_under_the_id_that_it_had` adds a malformed row and an old note. Both failed before the fix.

**Cost.** 16 more bytes of notes for each row with an ID. The `import` of commit 34ad6f78 cannot read these notes, and stops. If it is still running when this one starts under its name, it lists its unsent rows as refused, and this one runs them.
A row that a gateway has rejected, and that is then fixed, also runs under its next number. A lookup of its first ID shows the call that used that up.

**Attacked.** A review ran 90 random histories of imports at once, with pauses, kills and renumbering, and no row ran twice. The same test finds such rows without the fix.
By reading, a withdrawn ID that already has the greatest length is refused under its next number.
