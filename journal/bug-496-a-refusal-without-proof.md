# Bug 496: a peer that is refused for a dropped revocation goes on saying yes

**Found by:** reading the code, during the fix of bug 493.

## How it shows
A full disk has declined more than 256 revocations, and keeps only the key of the one that shuts a peer out. It refuses that peer, which goes on answering on its earlier agreements.

## Why it stays open
The refuser has nothing but its word, so the peer cannot tell it from a thief. To believe it would let any thief stop all answers, as in [bug 78](bug-78-a-cut-meeting.md). To meet the peer would be to meet a revoked key.
Ending only the refuser's own agreement leaves the yes on any other witness's. Sending it the stored revocations was not tried: that would help with other keys, but not with the dropped one.
The spare drops the deepest keys of the busiest subtree first, so an admin's revocation is among the last to go.

## Test
`thieves/wrong_yes/refused.rs`: `a_peer_whose_revocation_the_spare_has_dropped_…`, expected to fail.
