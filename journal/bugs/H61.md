# H61: A burst over a slow link never finished

**Found** by an independent check of clients and connectors.

**Seen.** Over 3,000 of 3,200 calls of 10 kB ended as unknown on a link of 20 Mbit/s, which can carry them in 14 s.

**Cause.** The limits on a gateway's silence included the upload. So all batches were cut off and begun again. A full link also lost the probes.

**Fix.** Neither `fetch` nor a socket with large buffers shows an upload's progress. But each answered upload shows a speed that the link has at least. An upload gets the time that all open uploads need at that speed, or at 1 Mbit/s. The estimate starts afresh after a timeout.

A limit on the bytes in flight was considered. Uploads to one frozen gateway behind a load balancer would have filled it, and held up all others.

**Test.** `a_slow_upload_is_not_taken_for_silence`, and its twin in TypeScript.

**Cost.** With over 250 kB being uploaded, calls leave a frozen gateway up to 3 s later. A client whose only address has never answered gives a burst the time that it takes at 1 Mbit/s.

**Limits.** A link of under 1 Mbit/s can still time out.
