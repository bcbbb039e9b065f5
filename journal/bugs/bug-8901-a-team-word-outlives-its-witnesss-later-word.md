# Bug 8901: a team word outlived what its witness said later

Status: fixed

**Bred by** [the team words](../decisions/bad-day.md). **Found by** [an independent check](../checks/check-of-the-faster-meeting.md), which gave two depots the same history, and room for 64 and for 4 agreements.

A partial phone calls a depot, and other callers make that agreement a team word. The phone's disk is then full while a carrier offers it a removal. It calls again, and says that it has missed something.
The depot with room for all refused about that team, since the later agreement had replaced the earlier one. The other still allowed the removed member, on the phone's earlier word. Neither had seen the removal.

**Cause.** `Agreements::conclude` dropped the covered agreements of the same witness only among the usual ones.

**Fix.** It drops team words by the same rule, also if the later agreement has become one itself. That costs two passes over the words for each meeting, which was not measured.

**Test.** `nor_once_the_witness_has_called_again_and_said_that_it_has_missed_a_roster` in `meetings/honest_refusals/evicted_words.rs` failed before.
