# Bug 3440: the pieces of more than 256 revocations never joined

Status: fixed

**Found by** [an independent check of the radio's news](../checks/check-of-the-radios-news.md), on real daemons. **Fixed.** The fix of bug 3270 bred it for a backlog of many teams. For one team it is older.

With `kiss_max_bytes = 100`, a station got 300 revocations of one team. After 3,000 frames, none lost, a depot had taken none. Of 600 in 60 teams it had about 35 after 1,500 frames, and 256 before that fix.

**Cause.** A sender sends a piece of each due revocation in turn, and has about 1,600 timers at most. The hearer kept 256 unfinished ones, so each was dropped before its next piece came.

**Fix.** The hearer keeps 2,048. A sender that finished one before it began the next would let a thief's longest revocations hold the radio.

**Test.** `the_pieces_of_hundreds_of_revocations_are_joined`.

**Cost.** Eight times the memory for a member's false pieces: by estimate 40 MB, after half a million frames. A backlog still completes only in its last round of pieces, and several senders with different backlogs can still pass the bound together.
