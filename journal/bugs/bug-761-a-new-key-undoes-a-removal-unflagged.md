# Bug 761: a rescue or a move undid another admin's removal, and nothing was flagged

Status: fixed

**Found by:** an independent check of the operator's tools.

## How it showed

One admin removed a tablet from a roster. Another, out of range, rescued two tablets, that one last. It was allowed under its new key, and the conflict counted as settled. A move also cleared a flag that was up already.

## Cause

The search for undone removals compared keys, and the new key had never been dropped.

## Fix

A member whose device had earlier keys is searched for a second time, and a live roster that lists one of those is then read as listing the member (`trust/moves.rs`). The words on earlier keys are those of the team's live signers. The first search is as it was, so no word can hide a flag. An admin who knowingly puts such a device back records that, as for any dropped key.

## Test

`processes/right_roster/test_removed_and_moved.py`. Three failed before. Another shows that a plain move, and a knowing comeback, raise no flag.

## What it cost

`status` reads the words of up to 32 signers of a team that has several, and reads the history twice if a member has moved.
A new key is not linked to the old one if its sponsor signs no roster of the team, or ran a release that signs no such word. Whoever lists it has then added a new key by hand.

An independent check found a false flag when an earlier key's sponsor signed her first roster. The words of earlier keys' sponsors are now read too (`test_an_earlier_sponsor_signs_her_first_roster`).
Two cases are expected to fail, and no fix of them was tried: `test_another_admin_lists_the_new_key`, and `test_it_is_rescued`, in which a rescue gives the device its place again after its new sponsor was revoked.
That second fix reads only one sponsor of each earlier key. If such a key has two, a false flag can depend on which enrollment came first, so devices can differ in it. It was kept, since the false flag that it mends is easier to hit. `test_its_enrollments_come_in_two_orders` is expected to fail.

## Since then

[Edits are now recorded](../decisions/roster-edits.md), with the swap of a device's keys.
