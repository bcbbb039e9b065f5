# Bug 4001: a meeting with a full disk sends the same facts thousands of times

Status: open (stall). A device that has sent a peer with a full disk more facts than it can remember may send the same ones again and again, until the meeting is cut. This has been seen only with a cap far below its default. Free some space.

**Found by** the simulator, at `2d3048cc`: 3300000452 and perhaps 3300000493 with `--resuming`. **Open.** No judge fails.

A run of 1,000 seeds seemed to hang. None does, but the first of these takes 119 s where most take under one. Two honest devices go on asking for and serving spans until the meeting is cut, since "nothing moved for too long". One sends 11,950 facts in a meeting, and one enrollment 3,315 times in the seed. Its peer's disk is full, and the caps are the simulator's smallest.

**Cause.** The leader sweeps again if the peer has taken any fact, which it counts as those sent less those declined. `PeerHoldings::give_up` counts a declined fact only if that is still among the remembered ones. With `remembered_items` at 1 or 4, as in that seed, most are forgotten by then, so each sweep seems to have moved facts.

With the default of 7,168 the meeting ends, also with 24,600 facts. But each declined revocation is tried several times, with its chain: a full disk that lacked 12,000 revoked devices was sent 145,000 to 229,000 facts in one meeting without a time limit, or 72 to 88 MB. [Bug 4202](bug-4202-a-full-disk-is-sent-the-same-marks.md) is about that waste.

**Not fixed.** The same count also tells whether a span's facts were all taken, so a change would touch every meeting with a declined fact.

**Test.** `it_also_ends_if_the_carrier_forgets_what_it_has_sent` is marked. A carrier of 63 facts sends 3,542, where its control sends about 600.
