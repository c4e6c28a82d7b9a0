# H95: a loop over 30,000 entities once got no final reply

**Found** by a rerun of the case of [H57](../slow-calls.md), at a load average of about 130.

**Seen.** A call that needs about three times `--call-time` was reported as hung, and then had no final reply after 119 s. Meanwhile the median of other calls went from 11 to 210 ms.
Nine other such calls were set aside, after about 30 s each. On fb3f8a36 all 14 were, after about 20 s, but those ran at a lower load. So we do not know whether a later fix has caused it.

**Cause.** Not traced. The epochs were short, so the isolated retry was probably finding one entity at a time, in runs too brief to be charged to it.
A guess from reading: a call that has been [interrupted](H62.md) several times gets no more guesses on that worker, and then cannot [look ahead](K68.md).

**Still open.** No fix was tried. An operator can cancel such a call. `testing/known-bugs/long-loop-gets-no-final-reply.py` has a call of that shape. It is intermittent, and has not failed yet.
