# K45: one endpoint's wrong denial was believed if no other answered

**Found.** The journal admitted it, in [H26](H26.md) and [the entry on a busy store](../busy-store.md).

**Seen.** An endpoint that wrongly says `NoSuchKey` is believed if all others are down or late. One that answers pings and hangs on large requests holds a write for up to 74 s.

**Cause.** From outside, the first looks just like a store with one endpoint left, and the second like a busy store.

**Fix.** If a store has several endpoints, a denial that no second one confirms counts only if a listing lacks the object too. Once the client has read the store's claim, that listing must have the claim. Otherwise the denial is a transient error, `Doubted`.
A first version always asked for a second endpoint. It failed `ceph_conforms_also_with_a_dead_and_a_frozen_gateway`, since a store with one endpoint left could never say that an object is missing.
Those who give up no data still believe any denial: a first claim, a probe, the audit, and a lookup, which only answers `retry`.

When a large request is late, a sample of 1 MB goes through the next endpoint. The request is copied once it has had twice the time that the sample suggests. A busy store is slow for the sample too, so it gets no copies.

A review found that `Doubted` brought [L33](L33.md) back while one endpoint was down, since a search stopped at the doubted object. Searches now pass over it, and wait only if they find nothing elsewhere.

**Test.** `a_lone_denial_counts_only_if_a_sound_listing_agrees` shows the first part. `a_sample_tells_a_gateway_that_hangs_from_a_busy_store` and `an_object_that_may_be_lost_delays_only_its_own_values` fail without their fixes.
With the sample, 70 MB get past a hung endpoint in 9 s instead of 74 s, and 96 clients of a busy store upload once each. That is a model with a paused clock. It was not measured on a real store.

**Cost.** With one endpoint left, each read of a lost object lists the store. A late upload leaves the object `write-test-sample`.

## A denial that the listing repeats

**Seen.** An endpoint whose listing lacked the object too was still believed, and a worker that needed the object stopped.

**Cause.** It looks exactly like the last endpoint of a store that has lost the object, and all readers got the same answer.

**Fix.** They need not. A worker that would stop cannot go on in either case, so it loses nothing by waiting. The reads whose failure stops a worker now take only two endpoints' word (`sceptical.rs`): the claim, the manifests, and a recovery's load.
The others go on as before, since they only answer `retry`, try again later, or fail a command. With [mirrors](L33.md#mirrors), the denial of a single object does not even delay a load.

**Test.** `a_wrong_denial_is_doubted_while_the_other_gateways_are_frozen` was expected to fail, and now reads as a recovery does. `no_worker_stops_for_one_endpoints_denial_while_the_other_is_late` runs real workers, and fails without the fix.

**Cost.** If an object and its mirror are really lost while only one of several endpoints answers, the workers wait and name the object, instead of stopping.

## A replay's large values

**Seen.** By reading. The replay after a crash of a release that recorded no outputs fetches large values as calls do. So a denial that a listing repeated still stopped the worker.

**Fix.** A fetch takes only two endpoints' word whenever its failure would stop the worker.

**Test.** `a_replay_waits_for_a_value_that_one_endpoint_and_its_listing_deny` covers the read. No test runs such a replay on real workers.
