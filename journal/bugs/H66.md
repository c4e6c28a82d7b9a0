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

**Earlier releases kept no such list,** so a review got a replica back in that had been replaced under fb3f8a36. Their file `seats` has the last command line beside the holders, and a missing list now starts with the addresses in which those differ:
`a_replica_that_was_replaced_under_an_earlier_release_stays_out`.

**Still open.** If both peers were restarted with the new address under that release, no folder has a trace of the former one. An empty machine there looks like any new replacement, and can take the seat while its holder is down.
No record is lost by that. Asking for `--replaces` at every replacement would close it, and break the documented steps. `also_if_that_release_has_since_run_with_the_new_address_on_both_peers` is expected to fail.
An address that was named too early under that release looks like a former one in `seats`. A successor's generation is at least 2, so a lower one now rules that out: `an_address_that_was_named_too_early_under_an_earlier_release_gets_its_seat`.
But a reboot raises the generation too, and the two histories then leave the same file. A new replica there needs `--replaces`, and its refusal says so. `also_if_the_holder_of_that_seat_had_rebooted` is expected to fail. Both tests tell a refusal by its words, since a limit of 5 s could not tell it from a busy machine.

**Limits.** An empty machine that has its replacement's own name cannot be told from that replacement with a lost disk.
