# Bug 4421: a whole device denies a listed member's subkey

Status: open (wrong answer). A whole device denies a trusted key whose further enrollment as a listed member's subkey has not reached it. A flood in that member's team makes this last.

**Found by** an independent check of the fix of bug 4201. **Open.** No fix of that bug bred it.

In both cases of [bug 4420](bug-4420-a-partial-device-denies-a-members-subkey.md) a whole gate says `denied`, until the enrollment reaches it. The key must be trusted by another enrollment, since an unknown one is refused.
If the stolen admin of the member's team has filled that team, it lasts: the gate denied 20 such keys after four finished meetings with a witness that allowed them. That breaks promise 7, like what is left of [bug 16](bug-16-no-room.md).

**Cause.** On a whole device, the denial of a trusted key rests on the rosters and admins alone.

**Tried.** [To need the slots below the members](bug-4421-slots-for-whole-devices.patch), as a partial device does. The marked test then passes. But every device gets [bug 4201](bug-4201-a-full-member-stops-denials.md): one stolen tablet stops its team's denials, against promise 11. Not tried: to need those slots except where a subtree is full, which would leave only the flood's case.

The marked test is `nor_does_a_whole_gate`.
