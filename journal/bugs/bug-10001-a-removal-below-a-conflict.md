# Bug 10001: a removal below a conflict does not cross a partial device

Status: open (wrong yes). **A removal just below a roster conflict.** A device with `keep` passes on only each admin's latest roster for a team of another scope. If those are in conflict, the version that is in force below them does not cross, even if it removes a member. The receiver then refuses about that team until it has met a device that keeps the team. If that device lacks the removal too, the receiver allows the removed member. Have an admin who holds all versions settle the conflict.

**Found by** an independent check, in 24 of 191,000 answers. A device got the two rosters of version 9 from a partial peer that also held version 6, and went on answering version 4 on an earlier witness.

**What is fixed.** Below a conflict at the top, an agreement no longer counts if it is older than that conflict's rosters, and a witness that does not keep the team has been met since they came (`conflict_from_heads` in `freshness/heads.rs`). Only the team's own signers can make such a conflict. Networks with no partial device are not affected.
The cost is a refusal, as `not_agreed`, after an ordinary conflict that came by such a peer, until the next witness that keeps the team. An admin cannot edit that roster meanwhile either, since the edit would sign the old list again.

**What is left.**

- The next witness that keeps the team may lack the version too.
- A device that already held the conflict does not refuse after meeting such a peer. Otherwise any stolen phone could stop the answers about every team that is in conflict.
- The rule goes by the agreement with the partial peer. It does not apply if that peer vouched for nothing, or once that agreement has been dropped for room.

With the fix, one fleet of the part `regions` still had 24 of about 20,000 answers about kept teams that differed from the twin's below a conflict, in two episodes. Two runs without it had 5 and 16, so those runs show no gain. In both episodes the devices that keep the team all lacked a second list under the version in force, and answered on each other's agreements.

Sending the versions down to the one in force along with conflicting heads would end most of this. It was not built, and a partial device holds such a version only if it was a head there once, and no compaction has followed.

**Tests.** `a_conflict_that_comes_as_heads_ends_the_answers_from_below_it` holds the fixed part. `a_removal_below_a_conflict_counts_even_if_the_next_witness_lacks_it` is marked.
