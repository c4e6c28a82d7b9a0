# V13: some metrics needed no token on a secured cluster

**Found.** By an independent check of the clients.

**Seen.** `backup --dir --follow` served its metrics on loopback to anyone. So did a runner with `--credentials` and no `--token-file`.

**Cause.** The follower took only its links' credentials from the folder of `up`, and not its port's. Runners and relays protected their ports only with the token that they send.

**Fix.** The follower takes both the credentials and the tokens of `up`. A port with credentials and no other token needs those of the credentials. That rule is in `Access::new`, which every HTTP port goes through.

**Test.** `the_metrics_of_a_follower_and_of_a_runner_need_a_token`, in `examples/larkspur/tests/cluster/security.rs`. It fails without the fix.

**Cost.** A scraper of such a follower needs https and the token.
