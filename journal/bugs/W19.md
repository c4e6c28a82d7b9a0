# W19: the test kit passed other arguments than a cluster

**How it showed.** A function got a dict in the caller's order and `2.0` in the kit, but sorted keys and `2` on a cluster.

**Cause.** A gateway puts arguments into their canonical form, and the kit left that out.

**Fix.** The kit calls the gateway's own code for it, in both languages.

**Test.** `test_the_kit_passes_arguments_on_as_a_gateway_does` in `python/tests/test_plain_python.py`.

**Cost.** None.

**Attacked.** An independent check tried the test on Python 3.12.1 and 3.13.0. It found nothing.
