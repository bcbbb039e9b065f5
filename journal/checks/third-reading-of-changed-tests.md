# A further reading of changed tests and judges

Someone who wrote none of these changes read them at 200166c0. Each verdict comes from reading.

| change | as strict as before? |
| --- | --- |
| The simulated operator (200166c0) | **Yes, but for the wait that promise 10 allows.** See below |
| The fix of bug 7200 (4a50ab58) | **Yes.** It changed no assertion. It added four passing tests, and three marked ones for bugs 7201 and 7202 |
| The scheduler's `no_mix_of_ranks_enlarges_a_subtrees_share` | **Looser by one fact in the first 1,000 turns, and stricter after them.** The first version, which never passed, allowed a lead of 10, and this one allows 12. It also demands that the lead sets no record in 19,000 further turns. The test guards against a larger share, which is a lead that grows, so it is the better test. An idle queue cannot pass it, since each turn must yield an item |
| `leading.rs`, from 1,000 to 20,000 (3bdec49a) | **That number loosens nothing.** It is how many messages the scripted peer reads before it gives up. The real change is the bound: from 4 questions in all, to 2 about the rest and 600 about members. The fix of bug 6201 orders that, with a budget of 512 parts. The test now also demands that the leader finishes |
| `bounded_floods/datagrams.rs`, from 64 to 59 (381878e9) | **Yes.** It is an exact count of a thief's junk, by radio and by a meeting alike, and it went down. [The cap](../../docs/caps.md) is 32 of a fallen key's first keys and 32 others. Five of her first 32 are her team's honest devices, so 59 is right. That commit did not touch the cap |

## The simulated operator

Both changes that [the second reading](second-reading-of-judges.md) asked for are there. The sweeps add up to at most 3 + 4 + 3, plus those for orphans, as in release 0.2.0, and the last three run whether or not the operator has acted. The operator needs the judge's own record of a subtree that may have been full, and of more named keys than the device can keep.

Two things are still a little wider than the promise. `maybe_awaited_whole` also returns a crowd of sponsors, and it counts keys whose revocations the device has since got. Both count only if that very sponsor has more revoked keys than the device can name, and its subtree may have been full, which are the promise's own words. So nothing was changed.

## One more, found on the way

Commit 381878e9 also replaced `reconcile` with a plain `meet` in `a_stolen_coordinator_fills_only_half_of_her_regions_room`, a test that was nine minutes old. So it no longer demands that those meetings leave nothing unsettled. Its exact counts of 512 and 10 are unchanged, and they are what its name claims.

## Why `no_room` refusals doubled with the gap

[The gap's first set](../decisions/the-gap.md#what-it-costs) was run again at 200166c0, one seed at a time. It has 4,614 such refusals, where release 0.2.0 had 2,388. Three seeds hold 3,127 of them. For those, the state of the refusing device's disk was printed at each refusal.

| seed | refusals | the disk at the time |
| --- | --- | --- |
| 44 | 1,349 | One device's disk had 3 bytes free. All fell within 3 simulated seconds, and ended when it was freed |
| 50 | 1,355 | 222 on a full disk. The other 1,133 came with room, on disks that had failed. 1,125 are one device's |
| 118 | 423 | All on two full disks |

The rule that refuses is unchanged since 0.2.0 (`with_room` in `freshness/gaps.rs`): the disk is low, or it has declined facts since the agreement that an answer would rest on. It does not read the gap. The simulator asks after every call, so one long meeting beside one such disk adds over a thousand refusals, and two such stories are more than the whole rise. So the sum is a poor measure, and a count of seeds or of seconds would be better.

**What is not shown** is why those stories differ from the ones of 0.2.0, whose simulator was not built for this. The likely reason is that a fault is armed for the nth write, and the gap's writes move it.
