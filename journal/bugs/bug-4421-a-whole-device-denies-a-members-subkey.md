# Bug 4421: a whole device denies a listed member's subkey

Status: open (wrong answer). **A key that is both a member's subkey and enrolled in another way.** A device that holds only the other enrollment can answer no for that key in the member's team, where it should say that it is stale. It takes a cut meeting, a flood in that team, or a key that is also an admin or a device. That lasts until the subkey's enrollment arrives. Give each subkey a fresh key, and revoke the key that signs the flood.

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

## A witness that keeps the member's scope

**Narrowed.** The marked case needed no cut and no flood: the gate's only recent witness did not keep the member's scope. A whole device now denies a key that it trusts only as a subkey only if, for each listed member, a recent witness keeps one of that member's scopes (`with_keepers_of_members`). `nor_does_a_whole_gate` passes with only its mark removed.

It asks for no agreement in those subtrees. Another design did, for all members but one. A review rejected it, since a stolen admin who fills her subtree then stops the denials of every team that lists two of her members. `the_floods_of_listed_members_stop_no_denial` guards against that.

A second opinion pointed out that a thief can enroll a member again in a scope that no witness keeps. So any one of the member's scopes is enough, and a test shows that.

**Cost.** A whole gate that has met only partial devices for a period refuses as `not_agreed` about an outsider's subkey, if they do not keep the scope of every member of the team. It refused unknown keys already. No judge needed an excuse in 100 seeds of the simulator with `--partial`.

**What is left.** `nor_is_it_denied_while_its_enrollment_lies_in_a_backlog` is marked. A backlog below a member looks like that member's flood.
