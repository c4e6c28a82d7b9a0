# B37: a burst of slow calls ends over 30 s after the last fault

**Found** by `two_thousand_seeds_keep_every_promise`, with seed 1610, once [L37](L37.md) had changed that seed's course. Seed 2151492856 of `--jobs` looks alike, and failed in fb3f8a36.

**Seen.** The last call ended 30.6 s after the last fault. Commits never stopped, but a burst at a hot key went through at about 8 calls a second.

**Cause.** From the trace: a time budget keeps 250 ms of work, and sheds the rest of the burst. So each resend finishes only a few calls, and the simulator's client waits up to 2.5 s before the next.

**Still open.** No fix was tried. A budget could keep more while no other calls wait. The seed still runs with the same limits, and is marked as expected to fail in just this way: `a_burst_of_slow_calls_ends_in_time`. Remove the mark with the fix.
