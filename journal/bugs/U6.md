# U6: Four leads at the edge, all of them real

**How it showed.** A batch that began before a revocation committed a line sent 25 s after it. A gateway started as in the Compose file
accepted a rebound `Host`. `events --no-follow > /dev/full` exited 0. `EPOCHWRIGHT_MEMORY_LIMIT` was missing from a worker's `command`.

**Cause.** A token was checked only before the body. A gateway in a container cannot see that its port is published only on loopback. Every
failed write was taken for a closed pipe. Nodes inherited their limits from the environment of `up`.

**Fix.** The token is checked again after the body. The Compose file gives its gateway `--behind-loopback`, which turns the check of `Host`
on. `events` fails unless the pipe was closed. `up` writes the limits on memory and calls, and the allowed origins, into the nodes'
commands.

**Test.** `a_token_that_is_revoked_while_its_body_arrives_runs_nothing` and `a_port_that_is_published_on_loopback_refuses_a_rebound_name` in
the gateway's tests, and `events_that_cannot_be_written_are_a_failure` and `limits_from_the_environment_are_in_the_nodes_commands` in
Larkspur's.

**Cost.** One new option. To restart a node with another limit, change its command, since an option overrides the environment. Settings that
only affect speed, such as `EPOCHWRIGHT_CHECKPOINT_GAP`, are still only inherited.

**Attacked.** An independent check tried to find a path that runs a call without the second check of its token, and read the check of `Host`. It found no gap. It did not look at the other two leads.
