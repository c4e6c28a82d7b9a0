# H66: a replaced replica took its seat back

**Found** by an independent check of the log.

**Seen.** A replaced machine returned with an empty disk, and was refused. After a power cut it took the seat from its replacement. Another disk had been lost, so nothing committed again.

**Cause.** Any empty process could claim a seat whose holder was down or waiting. The claim counted at once, even if the claimant could never be admitted.

**Fix.** A process first asks both peers, without claiming anything. It claims only if they could fill it, and never from a holder that answers and has data.
The peers also remember each seat's former addresses, and a new replica copies that list. A process at one of those claims the seat only if `--replaces` names its holder.

The first fix had such a process wait 20 s for the holder, since an operator may well go back to a former address. It then still took the seat of a replacement that was away for longer. Only the operator can tell those two cases apart.

A review found that a new replica was refused if a peer's `--replicas` had named it too early. Now only an address that has held the seat is a former one: `an_address_that_a_peer_named_too_early_is_not_taken_for_a_former_one`.

**Test.** `a_replaced_replica_that_returns_empty_does_not_take_its_seat_back`, `a_replaced_replica_stays_out_however_long_its_replacement_is_away` and `a_replacement_may_have_a_former_address`.

**Cost.** A replacement at a former address needs that option.

**Limits.** Earlier releases kept no such list. An empty machine that has its replacement's own name cannot be told from that replacement with a lost disk.
