# Bug 4421: a whole device denies a listed member's subkey

Status: open (wrong answer). **A key that is both a member's subkey and enrolled in another way.** A device that holds only the other enrollment answers no for that key in the member's team, where it should say that it is stale. That lasts until the subkey's enrollment arrives, which a flood in that team can prevent. Give each subkey a fresh key, and revoke the key that signs the flood.

**Found by** an independent check of the fix of bug 4201. **Open.** No fix of that bug bred it.

In both cases of [bug 4420](bug-4420-a-partial-device-denies-a-members-subkey.md) a whole gate says `denied`, until the enrollment reaches it. The key must be trusted by another enrollment, since an unknown one is refused.
If the stolen admin of the member's team has filled that team, it lasts: the gate denied 20 such keys after four finished meetings with a witness that allowed them. That breaks promise 7, like what is left of [bug 16](bug-16-no-room.md).

**Cause.** On a whole device, the denial of a trusted key rests on the rosters and admins alone.

**Tried.** [To need the slots below the members](bug-4421-slots-for-whole-devices.patch), as a partial device does. The marked test then passes. But every device gets [bug 4201](bug-4201-a-full-member-stops-denials.md): one stolen tablet stops its team's denials, against promise 11. Not tried: to need those slots except where a subtree is full, which would leave only the flood's case.

The marked test is `nor_does_a_whole_gate`.

## The guard

**Decided:** the denial of a removed member must not wait for news of other members' subkeys, so the variant above was not built. Instead every way to enroll refuses the role subkey for a key that the device holds as a root's, an admin's or a device's, also with `even_if_known` (`CallerError::MemberAsSubkey`). `a_members_key_is_not_enrolled_as_a_subkey_too` tests it.

A second opinion asked whether a thief can block an honest subkey by enrolling it as a device. A consent names no role, so he can, but only as an admin to whom that key has consented, who can revoke it anyway.

The rest stays open, with its marked test: a subkey of two devices, a subkey that is promoted, and any such enrollment that is signed without the guard. No verdict has changed.
