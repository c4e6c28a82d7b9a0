# Leads in snapshots, backups and the operator's commands

| lead | outcome |
|---|---|
| One damaged segment of replies fails IDs whose replies are intact. | Confirmed, and fixed with [L33](L33.md). |
| `restore --until` bisects by time, which a restore can set back. | Confirmed: [W71](W71.md). |
| An S3 listing with an empty continuation token never ends. | Confirmed: [H72](H72.md). |
| A killed export keeps its checkpoint while the time stands still. | Confirmed: [H73](H73.md). |
| `move-log` refuses while `drain` runs. | It must, since `drain` appends to the log. Its error, its help and its page now say to end `drain`. |
| The fix for L33 needs the IDs of large values, which old snapshots may lack. | Ruled out by reading. Format 10, the oldest that is read, has them, and a stack of IDs stays in the manifest when it is empty. |
| Other commands may fail beside themselves. | Nothing found. `examples/larkspur/tests/cluster/overlap.rs` freezes `export`, `purge`, `drain`, `confirm-time` and `import` at each write to the log or a gateway, and runs `credentials`, `token` and `scale` several times at once. It does not cover `accept-loss`, or the commands that make one request to a gateway. |
| `with_credentials_the_bundled_store_shuts_strangers_out` once failed in its first start. | Not reproduced: 26 such starts with fresh keys, on a loaded machine, all succeeded. The cause is not known. [K22](K22.md) has the likeliest one. |
