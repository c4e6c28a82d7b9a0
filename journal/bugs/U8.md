# U8: long waits after an outage of the store, on a starved machine

**How it showed.** Once, on a starved machine, new calls waited 13 and 21 s after the workers had recovered from an outage of the store, and 42 s in all.

**Verdict.** Not reproduced. At commit 4561f66 and a load average of over 100, an independent check ran that scenario once, with another seed. Its longest wait was 16.2 s.
[H37](H37.md), [H38](H38.md) and [B12](B12.md) each shorten that wait, but we have not shown which of them, if any, was the cause. [U10](U10.md) may be related.
