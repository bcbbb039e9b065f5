# Bug 11303: a flood keeps new phones from being witnesses

Status: fixed.

**Found by** an independent check of meetings. Beside a stolen team admin's 20,000 rosters, two new phones finished 20 meetings with a depot each. They then refused about an honest team after meeting each other.

**Cause.** Catching up on heads needed every page, a thief's too, and one flag stood for all teams.

**Fix.** A device is a witness once all that it lacks lies in subtrees narrower than a root's, and [is behind](bug-11302-phones-vouch-where-heads-passed-them-by.md) only in those. Pages inside one team's subtree are asked for after the others.

**Test.** `a_flood_that_no_short_meeting_finishes_keeps_no_phone_from_being_a_witness_elsewhere`.

**Cost.** None. A flood that no meeting finishes still keeps a gap open, or the wait after a peer of release 0.2.0, until its period ends.
