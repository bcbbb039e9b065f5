# Bug 6000: a full disk passed over the removals that a peer had held back

Status: fixed

**Found by** an independent check of real daemons under load.

A tablet whose disk was down to its reserve met a carrier with a removal in each of 24 teams. It got room, met a witness that had not heard, and allowed 22 of the 24 removed members.

**Cause.** The tablet awaited the rosters that it had seen and declined. But after the first decline the carrier held the rest back, so the tablet never saw those.

**Fix.** [The gap](../decisions/the-gap.md). The tablet now refuses about all 24 until the carrier has come back.

**Test.** `no_removal_that_a_carrier_has_held_back_is_passed_over` in `meetings/same_facts/no_room/gap.rs`.
