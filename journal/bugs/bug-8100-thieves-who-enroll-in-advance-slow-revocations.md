# Bug 8100: many thieves who enroll their keys in advance still slow revocations

Status: open (stall). It takes dozens of stolen admins who enroll keys, wait until those have spread, and then revoke them a few at a time. An honest revocation then takes up to about 3 round trips beside 30 of them, and a burst, or one beside 100 of them, up to 16. Revoke the thieves.

No answer is wrong, and nothing is lost. It is what remains of [bug 1751](bug-1751-a-live-flood-slows-revocations.md), and no fix bred it.

Peers do trust those keys, and no thief has many more revocations than an honest team or region. So they take the announcement's places as equals, and are counted in the tally on both sides.
[The journal](../decisions/around-crowds.md#what-each-gains) has the figures, in the rows for junk that was enrolled long before. The ignored test `table` in `meetings/revocations_cross/around_crowds.rs` prints them.

Thirty such thieves also take a key's place if two or more of them are in its own region. Each of those adds 4 to the region's load, while the list holds only about 16 entries of each thief, so the two weigh alike.
The unit test of `crowds.rs` first asked for that case and failed, and now has its 30 and 100 thieves in other regions. A child that is a crowd itself could add less to its parent's load. That was not tried.
