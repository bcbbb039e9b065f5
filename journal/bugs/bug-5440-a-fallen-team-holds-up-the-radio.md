# Bug 5440: after a team falls, another team's orphan waits for the radio

Status: fixed

**Found by** an independent check of the fix of bug 5053, which bred it. Its test is `nor_does_a_fallen_team_hold_up_anothers_unattached_revocation`.

A coordinator revoked 20 tablets and their admin. Another admin below her revoked two tablets, and the station lacked the enrollment of one. That revocation reached a depot after 360 and 366 turns, which is an hour at the default pace. It took 7 before the fix, and 7 if the first admin was not revoked. Turns were worked out from the time.

**Likely cause,** from the code. The 20 now join the orphans, each as a subtree of its own beside the other team. `Broadcast::next_due` takes the subtree that has waited longest, and the team's ordinary repeats count as its turns. So its orphan loses each of the orphans' turns until those repeats are further apart than a round of the 20.

**To try.** Give all of one signer's cut-off keys a single place.

## Fix

A cut-off key now lies below its own first sponsor, and not directly below the signer, so the fallen team is one subtree. The orphans first take turns among themselves, so a team's ordinary repeats no longer count against its orphan. The first of them then waits for its subtree's turn. The marked test passes, and has lost its mark. Together the orphans still get one turn in eight.

**A first attempt** made all orphans one more subtree beside the roots. A fallen thief's junk then took a turn ahead of her own revocation, which `a_flood_of_revocations_takes_only_its_share_of_the_radio` caught.
