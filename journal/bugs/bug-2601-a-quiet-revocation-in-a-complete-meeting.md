# Bug 2601: a complete meeting leaves a quiet revocation behind

**Found by** the simulator, once [limit E needed a full subtree](../narrower-excuses.md). **Open.** It breaks the brief's demand, and B16.

A peer sends an enrollment and its key's revocation. The subtree is full here, so the enrollment is declined, and the revocation is stored as quiet (`ingest/delivery.rs`). The device then meets a third, which has neither. That meeting is `complete`, and the revocation is not offered.
If the third later gets the enrollment from a witness that has not heard, it trusts the key.

It takes no flood of orphans, so it is not limit D. Nor is it limit E: the third device may have room. It showed in 14 of seeds 0 to 999. The judge had passed it whenever the carrier had ever had small allowances.

It is what [bug 785](bug-785-an-unpaid-revocation-is-never-passed-on.md) lists as its cost. No fix was tried. To try: offer quiet revocations too, and have the taker keep them quiet, in the room that those have already.

The marked test is `a_complete_meeting_leaves_no_quiet_revocation_behind`.
