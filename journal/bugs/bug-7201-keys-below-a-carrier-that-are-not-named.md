# Bug 7201: a cut meeting leaves a yes for keys that the carrier itself has revoked

Status: open (wrong yes). It takes a meeting that is cut while a carrier brings the revocations of subkeys below it, or of hundreds of devices below it. An earlier agreement can still give a yes for those that have neither crossed nor been named. Let the two devices meet again until the meeting is complete.

**Found by** [an independent check](../checks/check-of-the-overtaking.md) of the argument for [bug 78](bug-78-a-cut-meeting.md). No fix bred it. It was part of that bug, which had become a case of limit A as a whole.

**How it shows.** On real daemons, in a meeting of 10 s at 4 KB/s:

| the carrier | revoked | crossed | refused | still a yes |
| --- | --- | --- | --- | --- |
| an admin | 3,000 devices | 256 | 2,744 | 0 |
| the same, while the gate has 3,000 revocations that she lacks | 3,000 devices | 301 | 83 | 2,616 |
| a tablet | 800 subkeys | 315 | 0 | 485 |

Fewer than ten keys are not named either, nor all of the thousands that a carrier brings for an admin below it.

**Why it is not forced.** The argument for the limit is that a refusal would let a thief stop answers anywhere. That does not hold below a carrier that has proved its key: its thief could as well revoke those keys. The carrier had seconds in which to say so, and the gate had stored hundreds of its revocations.

**A fix** would have the carrier name, right after the handshake, the lowest subtrees below it in which the two may differ in revocations. It must not name its own key for a thief's flood ([bug 7200](bug-7200-a-thiefs-flood-under-a-root.md)). That needs a new form of the message, and was not built.

**Tests.** The last two in `thieves/witnesses/cut_short.rs` are marked.
