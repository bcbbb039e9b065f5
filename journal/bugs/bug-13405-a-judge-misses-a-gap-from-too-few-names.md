# Bug 13405: a judge misses a gap that comes from too few names of rosters

Status: traced: a mistake of the simulator, not mended

**Found by** seed 132001733 in [the last run before release 0.4.0](../checks/seeds-before-0.4.0.md).

**How it showed.** `Room: root-2: Roster(..) waits for None, and its disk has cost it nothing`. The judge of the contract passes the seed.

**Cause,** shown by prints. A bit of the manifest was flipped, and the repair marked the store as one that may have lost facts. The seed had shrunk `named_rosters` from 32,768 to 1. When the device caught up, its second folder had no name for some rosters, so it opened [the gap](../decisions/the-gap.md), as that cap's rule says. The narrower excuse of [bug 12912](bug-12912-four-new-seeds-fail.md) bred this complaint: it takes harm to the manifest alone for no cause.

Seeds 133037000 and 133037490 with `--bulletins` on `551d4e9c` are alike. One had a truncated manifest and the other a missing head, with that cap at 2 and at 1.

**A likely fix.** `GapWatch::doubt_names` should count any harm that marks a loss, and not only harm to the log.

**Not attempted.** The release was frozen. There is no marked test either. The first seed replays on `c467e5f7`.
