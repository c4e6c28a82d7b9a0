# V2: A revoked token went on working

**How it showed.** `token revoke` under `sudo` wrote a file that the gateway could not read. The gateway kept the old tokens for ever. An
emptied or damaged file did the same.

**Cause.** Tokens were reloaded like certificates, for which keeping the last good value is right. The command also gave the new file its
own owner.

**Fix.** A gateway that cannot load `tokens.json` honours no named token, logs an error, and tries again four times a second. It also checks
a token again once a request's body has arrived, so a batch that began before a revocation runs nothing. The command keeps the file's owner
and mode (see V3).

**Test.** `crates/link/tests/tokens.rs`, and `a_token_that_is_revoked_while_its_body_arrives_runs_nothing` in the gateway's tests.

**Cost.** While the file is unreadable or half copied, every named token gets 401. The call token and the admin token still work.

**Attacked.** An independent check tried the original case again, and read the reloading and both later checks of a token. It found no gap.
