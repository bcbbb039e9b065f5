# Bug 105: one thief used up what a meeting sends into all full subtrees

Status: fixed

**Found by:** an independent check of the fixes of bugs 3 and 16.

## How it showed

On real daemons, two teams were full on a phone. Its peer held the next roster of one, and twenty new admins of the thief of the other. After a raise the phone answered from the old roster, and without those admins it refused.
In the library, a thief's revoked keys kept another team's revocation back in the same way, and its key was later trusted. That depends on whose turn comes first, and did not show on real daemons.

## Cause

The eight rosters and admins, and the eight revoked keys, that [go into full subtrees all the same](bug-16-no-room.md) were counted for the whole meeting.

## Fix

Each full subtree has its own share (`meeting/transfer/samples.rs`). Two more kinds now have one, which mends what was left of bug 16 and was not forced:

- **Eight enrollments of devices and subkeys.** Once a device had told its peers that a tablet was full, they held back each new subkey, and it denied them all.
- **The latest rosters of a subtree that is left out**, unasked. The meeting does not look for them there.

## Test

`cli/no_room.rs`, on real daemons: `a_thiefs_admins_…` and `a_full_tablets_next_subkey_…` fail with the program of `bf46362`. In `no_room/held_back.rs`, `a_thiefs_revoked_keys_…` fails if all subtrees have one share, and another test bounds what a flood costs.
`a_roster_that_was_never_found_among_much_junk_…` has lost its mark.

## What it cost

Each subtree that is left out can cost a meeting 32 facts, of which 16 can be rosters of 128 KiB in all. They cross at that subtree's share of the link. The peer may hold the unasked ones already. A declined enrollment ends the older agreements in its subtree, as a declined roster does.

**Left:** the ninth fact of a kind, since a peer sends the same eight each time. A ninth subkey is denied. The [ninth roster](bug-16-no-room.md#the-ninth-roster) and the [ninth revoked key](bug-03-tight-disks-and-crowds.md#beyond-a-full-subtrees-list) were mended later.
A stolen deputy can use up the share of the full subtree that it is in. An admin's enrollment is still not looked for where both sides are full and very much differs.

## Tests that were replaced

| test | why | now |
| --- | --- | --- |
| `thieves/same_facts/known_full.rs`: `facts_are_held_back_…`, `a_fact_that_failed_…` | They demanded that a few subkeys be held back, which caused the wrong no | The same assertions, about facts of an unknown kind |
| `thieves/same_facts/sending.rs`: `it_sends_no_more_of_what_the_peer_has_no_room_for` | The same | Nothing more of such facts, nothing more to a full disk, and exactly eight more subkeys |

## Independent check

On real daemons it found [bug 176](bug-176-one-team-for-each-admin.md) and [bug 177](bug-177-unasked-rosters-hold-up-orphans.md), both in the unasked rosters. Both are fixed.

The three replaced tests are as strict as before for all but the eight enrollments, and count those exactly. All three fail if a peer holds back no fact of an unknown kind, and the last fails if it sends nine subkeys.
