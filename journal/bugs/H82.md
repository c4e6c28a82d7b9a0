# H82: actions and upgrades stopped after the certificate authority was replaced

**Found** by an independent check of the operator's tools.

**Seen.** The three documented stages were done, and a gateway restarted. No action ran after that, and `upgrade --dir` hung.

**Cause.** Nodes reload their certificates, but runners and `up` are clients of the gateways, and read `ca.pem` only once.

**Fix.** The Rust client reads the file again at most once a second, and makes new connections if it has changed. `up` reads it for each request. Both keep the old certificates if the file is unusable.

**Test.** `up_and_a_running_client_follow_a_change_of_the_authority` in Larkspur.

**Cost.** One read of a small file each second, in a client that is sending requests.
