# Bug 8100: many thieves who enroll their keys in advance still slow revocations

Status: open (stall). Dozens of stolen admins can slow an honest revocation if they enroll keys, wait until those have spread, and then revoke them a few at a time. Beside 30 such thieves, one revocation takes up to about 3 round trips, and a burst of revocations up to 6. Beside 100, either takes up to 16. Revoke the stolen keys.

No answer is wrong, and nothing is lost. It is what remains of [bug 1751](bug-1751-a-live-flood-slows-revocations.md), and no fix bred it.

Peers do trust those keys, and no thief has many more revocations than an honest team or region. So they take the announcement's places as equals, and are counted in the tally on both sides.
[The journal](../decisions/around-crowds.md#what-each-gains) has the figures, in the rows for junk that was enrolled long before. The ignored test `table` in `meetings/revocations_cross/around_crowds.rs` prints them.

Thieves who have each revoked more than a few keys no longer take the places of their own region. What is left is 30 thieves with one key each, and 100 with some two dozen each, of which the list keeps too few.

The marked test is `nor_do_thieves_who_have_enrolled_early_and_revoke_their_first_keys`. It allows 2 round trips beside 30 thieves, and one revocation takes 3.05.
