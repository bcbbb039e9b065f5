# Bug 5520: a roster below two declined admins is not awaited

Status: fixed

**Found by** an independent check of the fix of [bug 4051](bug-4051-a-declined-import-is-not-awaited.md), on real daemons. **Open.** That fix did not breed it.

A full disk declines an import with a coordinator, her admin, and that admin's removal of a member. The device refuses about the team. Then the coordinator's enrollment comes alone, and the device allows the removed member. So does a gate on its word. Repeating the import ends that.

**Cause.** `Awaited::chain_of` follows an awaited admin to her rosters, but not to the admins that she enrolls.

**Test.** `also_if_the_enrollment_of_its_signers_sponsor_is_declined_too`, marked.

**Tried.** The patch beside this file follows enrollments too, where a disk has declined them. With it the test passes, and so does the case on real daemons. It is not applied: it came too late for an independent check, and for most of the simulator's seeds.

## Fix

That patch is now applied, and its file is gone. The marked test has lost its mark. A chain that finds no place in the list opens [the gap](../decisions/the-gap.md), and so does any decline in a meeting.
