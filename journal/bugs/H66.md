# H66: a replaced replica took its seat back

**Found** by an independent check of the log.

**Seen.** A replaced machine returned with an empty disk, and was refused. After a power cut it took the seat from its replacement. Another disk had been lost, so nothing committed again.

**Cause.** Any empty process could claim a seat whose holder was down or waiting. The claim counted at once, even if the claimant could never be admitted.

**Fix.** A process first asks both peers, without claiming anything. It claims only if they could fill it, and never from a holder that answers and has data.
The peers also remember former addresses. A process at one of those waits 20 s for the holder, and once it has met that one, it stays out until its folder is emptied.
Refusing a former address for ever was rejected, because an operator may well go back to it.

**Test.** `a_replaced_replica_that_returns_empty_does_not_take_its_seat_back`, `a_replacement_may_have_a_former_address`.

**Cost.** A replacement at a former address takes 20 s longer.

**Still open.** A machine that returns empty, and does not meet its replacement within 20 s, looks exactly like a new replacement. It takes the seat if both others have their data.
