# Bug 13402: the judges miss a wait that a second meeting has renewed

Status: traced: a mistake of the simulator, not mended

**Found by** seed 132012074 in [the last run before release 0.4.0](../checks/seeds-before-0.4.0.md).

**How it showed.** A device refused a team as `facts_missed` after a complete meeting with the peer that it named. Both judges call that reason untrue.

**Cause,** shown by prints. The device had two meetings with that peer at once. The complete one began at 32.858 s. At 32.877 s the device told the peer in the other one to hold facts back, which renewed the wait. Only a meeting that begins after that ends the wait, so the refusal follows [the rule of the gap](../decisions/the-gap.md). The judges count from the disk's last fault, which was earlier.

**A likely fix.** `may_have_missed` and `check_gap` should count from the last time that the device told that peer to hold back.

**Not attempted.** The release was frozen. There is no marked test either. The seed replays on `c467e5f7`.
