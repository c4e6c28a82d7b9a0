# V490: a user's repeat got `forbidden` after an upgrade had closed its function

**Found** by [the last check of promises](../last-promise-check.md).

**Seen.** Users' calls committed, and an upgrade then removed their function's mark. All 525 repeats of those IDs got 403 `forbidden`. The guide promised the first reply, even if an upgrade has changed or removed the function.

**Cause.** A gateway checks the marks together with the token, before a worker has looked for the ID.

**Harm.** Nothing runs twice, and a lookup still gives the user the first reply. By reading, the Rust client reports an unknown outcome if an earlier attempt of its own is in doubt.
But a program that sends the ID again later, or over plain HTTP, may take a committed call for a rejected one.

**Still open.** The guide now names the exception. A gateway could look the ID up before it refuses, but every forbidden call would then cost the workers a lookup.
