# Bug 4001: a meeting with a full disk sends the same facts thousands of times

Status: open (stall). In the simulator, with its smallest caps, a device sends the same facts thousands of times to a peer whose disk is full, until the meeting is cut. This has not been seen with the usual caps.

**Found by** the simulator, at `2d3048cc`: 3300000452 and perhaps 3300000493 with `--resuming`. **Open.** No judge fails.

A run of 1,000 seeds seemed to hang. None does, but the first of these takes 119 s where most take under one. Two honest devices go on asking for and serving spans until the meeting is cut, since "nothing moved for too long". One sends 11,950 facts in a meeting, and one enrollment 3,315 times in the seed. Its peer's disk is full, and the caps are the simulator's smallest.

The cause is not traced, and it was not seen with the usual caps. It has no marked test, since a seed replays only on the same sources and this one takes minutes.
