# An independent check of the news in meetings

It tried to break the fixes of bugs 3, 78, 2304, 3000, 3273, 3320, 3442 and 4100 on real daemons.

The fix of [bug 3320](../bugs/bug-3320-a-partial-device-refuses-in-a-large-network.md) had bred wrong yeses, and was undone. Those of bugs 78 and 4100 were incomplete: see bugs 4400 to 4402, and what their own files list as left.

## Without a find

- Meetings with releases 0.2.0 and 0.1.0, either side dialing: backlogs, cuts, 600 revoked tablets, six full teams and 9,600 orphans. No revoked key was trusted afterwards. A partial device's meetings with 0.1.0 ended as cut, as they did before these fixes.
- A note at rest with one to four witnesses, from 0.2.0 and back to it. Each was dropped, which costs one meeting.
- News that had been cut off since did not cross.

## Changed tests and judges

- `no_room/partial.rs` gives its depot the gate's allowances. The old depot had room, so its tests demanded bug 3320. The new ones assert the same, and `it_refuses_although_a_later_witness_has_room` covers what the old depot did. Accepted.
- `datagrams.rs` only moved a body into a helper. Accepted.
- The simulator's judges have to allow the two new refusals, but `checks/warnings.rs` is **not as strict** as they were. Its excuse outlasts later witnesses and restarts. After `Lacks` it covers any `not_agreed` about that team, although another witness's word stands, the roster has come or its signer has fallen. It excuses no wrong answer, but would miss a refusal that does not end. It has been [narrowed](check-of-the-seeds-fixes.md) since.
