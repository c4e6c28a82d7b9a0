# B31: `import` did not wait for a stopped cluster

**Found** by an independent check of imports.

**Seen.** It gave up after 30 s if the cluster was down when it started.

**Cause.** Only calls were repeated without limit, and not the first request for the status.

**Fix.** Every request of `import` and `feed` goes through `patiently`. With `--dir` they first wait for the folder to name its gateways, which a review of the fix found missing.

**Test.** `an_unreachable_cluster_is_asked_again`, `an_import_waits_until_its_folder_names_the_gateways`.

**Cost.** With a wrong address it waits too, and prints the cause every 30 s.
