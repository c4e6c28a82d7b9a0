# U12: the Python and TypeScript checks could fail without a change

**Found** by reading them for races. None of these has failed in CI.

| cause | now |
|---|---|
| pip took the newest release of most packages, and of ruff and mypy the newest patch. The tests look into Pydantic, gevent and loguru, and a linter's patch can bring new warnings. | `.ci/run` gives pip `.ci/constraints.txt`. |
| `cargo xtask packages` installs the npm package as a user does, without a lock file. | `.ci/run` gives npm a date. |
| `test_nor_is_an_aborted_calls_change_seen_there` is expected to fail, for which its function must wait once. A thread that loses its CPU for 20 ms just before a sleep of 20 ms does not. | It sleeps ten times. |

The search also found [W138](W138.md).

**Cost.** CI no longer shows that the newest releases work. `cargo xtask test` without `.ci/run` still does.
