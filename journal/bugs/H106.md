# H106: one malformed message stopped a Python feeder for good

**Found** by an independent check of the second fix for [B52](B52.md), which caused it.

**Seen.** A message had the amount `1e99999`, for a value with a validator. The feeder stopped at every start, and said that the cluster ran another version. It ran the same one.

**Cause.** The feeder used the plain check of arguments. A gateway's also rejects huge numbers, and has a time limit.

**Fix.** The feeder uses the gateway's check, and a Python feeder sets it up as a gateway does. A message whose check runs out of time goes to the file of refusals.
Comparing the two versions instead would need `/v1/status`, which a feeder's token may not read.

**Test.** `arguments_fit_only_if_a_gateway_would_take_them` covers the choice of the check. The whole case needs Python and Kafka, and held when the finder's script was run again.

**Cost.** If an application has validators, its Python feeder has four more processes.
