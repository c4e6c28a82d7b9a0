# W67: a repeat was rejected after an upgrade had added an optional parameter

**Found** by an independent check on real processes.

**Seen.** The line `client.entity(Wallet, "ada", id="payment-1").deposit(5)` ran again after an upgrade, and got `id_reused`, which advises a new ID.

**Cause.** The typed client sent the defaults of the parameters that its caller had left out, and the cluster compares JSON.

**Fix.** It sends only what the caller gave. IDs that earlier clients stored have the defaults, and a dataclass cannot tell which members its caller gave.
So after `id_reused` the client tries up to 64 other forms, with parameters' defaults added or left out, or records' optional members left out (`_repeats.py`).
It sends only those that the function's type reads as identical values. So a form that matches is the same call, and none could have another effect.

A review of the first fix found two gaps, which are closed. It tried no form without a record's new member. And by name it left out a default that overrides a base's, so a refund under a charge's ID got the charge's reply.
A second review found two more. A repeat that spelled a default out no longer matched. And a model's member was left out although the function can tell that it was set.
An independent check found that it still missed a `NamedTuple`'s new member, and confused records with like members. It now finds each record by the declared types.

A call by name knows no types. It got `id_reused` if a dataclass in it had gained a member. And it tried the form in which earlier clients wrote a model, so an ID that was reused for a model with other defaults got the first reply.
After `id_reused` it now reads the function's defaults from the gateway's OpenAPI document, and follows the same rule (`_repeats_by_name.py`).

**Test.** `test_a_repeat_matches_after_a_new_parameter_and_from_an_earlier_client` and the test after it, in `python/tests/test_repeats.py`.

**Cost.** A call that really reuses an ID makes up to 64 more requests before it is rejected.

**Limits.** The document does not show what a factory makes, so by name an optional member without a default there is taken to be empty.

**Still open.** If the function takes a plain `dict`, an ID that is reused by mistake for another model can get the first reply, if the two differ only in members that were never set.
An earlier client sent the same bytes for both, so nothing can tell that from a true repeat. We tried refusing both, and a correct program's repeat then got `id_reused` after an upgrade.
That answer advises a new ID, and so a second payment. The cluster keeps only a hash of the first call, without its client's release, so it cannot settle the matter either.
`test_another_model_does_not_match_if_the_function_takes_a_plain_dict` is expected to fail.
