# Bug 29: a rescue put a dropped member back, and dropped others

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed

A member was dropped, his admin was revoked, and his rescue gave him his place again. A leaver's tablet brought its next owner into the leaver's team. And a rescue's roster left out members whom a handover was about to bring back.

## Cause

A key had a place if the last roster of any fallen key above it listed it, whatever came later. The team was the old key's scope, whatever the new one was given. Cut-off keys were taken off the roster.

## Fix

`successor_roster` reads all the team's rosters, live or fallen. A key counts as dropped if one lacks it, and another of that version or a lower one lists it. Then only `--team` gives it a place, and the question says so. The console asks for one more tick.
Comparing only the highest versions is not enough: a thief can sign a higher one, and the first rescue of a team would drop all the others. What the device itself has signed since the fall drops only those whom a live roster had listed.

A device that is given another scope keeps no place. Cut-off keys stay on the roster, where they grant nothing.

## Test

`test_hurried_use.RescueOfADroppedMember`, `Handovers.test_a_rescue_does_not_drop_members_whose_copies_are_on_their_way`, and `library/device/rescue.rs`.

### Tests that were replaced

`the_successor_roster_takes_nobody_from_a_roster_that_a_thief_may_have_signed` expected a cut-off member of the roster in force to be taken off it, which is this bug. It now expects him to stay. It still compares the whole list, and still keeps the thief's accomplice out.

## What it cost

A member who was dropped and added again may need `--team`, and so may one whose teammates another admin has rescued. Cut-off keys that are never rescued stay listed until someone removes them. The API's answer has the new field `was_dropped`.
Members whom only a fallen roster lists are still not carried over, since a thief may have signed it.

## The independent check

Two ways still put a dropped member back. A second check read their mends and the one below, and ran their tests. It broke none.

1. An admin dropped a member before he had heard of the fall, and was then wiped. The revocation came back before the rosters, so his removal passed for a roster signed since. The exemption now needs a roster that lists the key to have come before the revocation. Test: `a_wipe_does_not_make_…` in `library/device/rescue.rs`.
2. The console looked only once, and only at the old key's own scope. A removal after the question, or from another team, was undone unseen. It now looks again at the team that is to be signed, and asks for a tick. Test: "a rescue puts no member back unseen" in `showing.test.js`.

A story also showed that a move to another team's admin, with `--yes` and no `--scope`, signed the enrollment and then failed on the old team's roster, with no welcome. The earlier release did so too. That roster is no longer offered. Test: `test_moving.AnotherTeam`.

A store that was put back to between the two rosters got the facts in the very order of a teammate's rescue, so there the member was still offered his place. That is [fixed below](#a-restored-store).

The replaced test was wrong, since a handover may bring the cut-off member back, and the new one is as strict.

## A restored store

No fact tells the two apart: a roster that replaces a member before the fall has the same bytes as a teammate's rescue after it. So a store notes the rosters that it signs while the team's last one is cut off, in its file `signed-past-a-fall`.
The device's own rosters since the fall are passed over only if the first of them is in that note, or has too low a version to have been made from the listing. A backup from before lacks the note, so the member counts as dropped.

`nor_does_a_backup_from_between_…` failed before, and has lost its mark. `only_the_store_that_signed_…` gives two stores the same facts in the same order.
It costs `--team` for the remaining rescues of a team, if the store is restored or provisioned between them. The note keeps the latest 1,024 rosters.

An independent check read this rule and ran its tests. A lost or missing note only makes a member count as dropped, and it found no way to put one back. The test lost only its mark.
