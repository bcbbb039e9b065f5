# Bug 12750: a phone reports a new member's subtree as unsettled after a meeting with an equal phone

Status: fixed.

**Found by** a search of the simulator's partial fleet for [bug 10403](bug-10403-a-meeting-with-a-busy-phone-leaves-admins-unsettled.md), in 2 of 3,400 seeds. A phone was dialed by another that held the same, and got a new admin or device from elsewhere during the first round trip. It then reported that some facts could not be reconciled.

**Cause.** The leader sends the summary of its own spans at once. When the follower's scopes came, it worked out its own spans again, now with the new member's. The follower had the same summary and hung up, so nobody asked about those.

**Fix.** A side's own spans stay as they were at the start until the members are settled, as they already did in a meeting with a whole device.

**Test.** `between_two_phones` in `changing_spans.rs` hands four kinds of news to either side at each of the first ten flights.

**Cost.** None. No answer is refused that was not before.
