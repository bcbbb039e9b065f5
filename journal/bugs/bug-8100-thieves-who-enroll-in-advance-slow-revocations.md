# Bug 8100: many thieves who enroll their keys in advance still slow revocations

Status: open (stall). It takes dozens of stolen admins who enroll keys, wait until those have spread, and then revoke them a few at a time. An honest revocation then takes up to about 3 round trips beside 30 of them, a burst up to 6, and either up to 16 beside 100 of them. Revoke the thieves.

No answer is wrong, and nothing is lost. It is what remains of [bug 1751](bug-1751-a-live-flood-slows-revocations.md), and no fix bred it.

Peers do trust those keys, and no thief has many more revocations than an honest team or region. So they take the announcement's places as equals, and are counted in the tally on both sides.
[The journal](../decisions/around-crowds.md#what-each-gains) has the figures, in the rows for junk that was enrolled long before. The ignored test `table` in `meetings/revocations_cross/around_crowds.rs` prints them.

Thieves who have each revoked more than a few keys no longer take the places of their own region. What is left is 30 thieves with one key each, and 100 with some two dozen each, of which the list keeps too few.
