# Bug 5440: after a team falls, another team's orphan waits for the radio

Status: open (wrong yes). After a coordinator has revoked a team's tablets and their admin, a radio can hold back another team's revocation for an hour, if it lacks that key's enrollment.

**Found by** an independent check of the fix of bug 5053, which bred it. **Open.** No fix was tried. The marked test is `nor_does_a_fallen_team_hold_up_anothers_orphan`.

A coordinator revoked 20 tablets and their admin. Another admin below her revoked two tablets, and the station lacked the enrollment of one. That revocation reached a depot after 360 and 366 turns, which is an hour at the default pace. It took 7 before the fix, and 7 if the first admin was not revoked. Turns were worked out from the time.

**Likely cause,** from the code. The 20 now join the orphans, each as a subtree of its own beside the other team. `Broadcast::next_due` takes the subtree that has waited longest, and the team's ordinary repeats count as its turns. So its orphan loses each of the orphans' turns until those repeats are further apart than a round of the 20.

**To try.** Give all of one signer's cut-off keys a single place.
