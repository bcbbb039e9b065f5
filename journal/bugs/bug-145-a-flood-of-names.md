# Bug 145: a revoked thief's orphans kept devices from catching up

Status: open (stall). A thief who revokes thousands of made-up keys can keep short meetings on a poor link from finishing, even after the stolen key is revoked. Honest facts still cross, but a new device does not catch up. A longer meeting, or several meetings with the same peer, end that.

**Found by:** an independent check of the fixes of bugs 13 and 100, which caused it.

## How it showed

A stolen tablet had 1,024 made-up keys revoke themselves, passed those on, and was revoked. A new device then met its root 15 times for 3 s on the poor link, as real daemons, and still refused everything. Without the flood it answered after one meeting.
Two devices that held such floods never completed a meeting there, and an honest orphan never crossed between them.

## Cause

All names went in one message, from the start in every meeting. With a signer for each they are 18 KB, which is all that such a meeting carries. Devices keep different parts of a flood for good, so their digests always differ.

## Fix

An offer of more than 64 names 32 at once, in the fair order. All go in **pages** of up to 64, of which it gives only tags (`ingest/orphans/pages.rs`, `meeting/orphan_pages.rs`).
A device asks for no page that it has itself or has heard before. It keeps the heard names, not what it made of them, and judges them anew in each meeting. So a remembered page changes only what is sent.
The oldest half of each group has pages of its own, which come first, since the order decides who gets a room.

## Test

`meetings/converging/stalls/orphan_names.rs`: four tests failed without the fix. `carried/bounds.rs` has a peer that lies about pages. The daemons now answer after four meetings.

The history checker found no violation in a minute with the earlier release, nor in one with disks that fill. Of 1,000 fresh seeds of the simulator one fails, 82000050, and does so without this fix too. It is [a mistake of the simulator](bug-104-four-fresh-seeds.md#a-fifth-seed).
With pages of one name, 1,500 more seeds failed only where that made more pages than an offer may have.

## Tests that were replaced

The independent check of these is [below](#the-independent-check).

| test | why | now |
| --- | --- | --- |
| the simulator's `CutOffTaken`, and the flood search's `cut-off-facts` | They allowed only an orphan that was named on that link | Also one in a page that this device was sent before. The simulator demands that it asked for it on this link. The bounds are as they were |
| `frozen/wire/orphans.rs` | `Names` has two more fields, and there are two more messages. None has been released | The new bytes |

## What it cost

A long offer takes one more round trip for each 32 pages that are lacking, and 8 bytes for each page. A device keeps up to 0.5 MB of heard pages in memory. Beyond the first 32, names no longer cross in the fair order.

## Pages of strangers

A device that met ever new peers, each with another part of a flood, still completed no short meeting on the poor link. It heard a thousand names for a room that was full.

The orphans of which the giver knows neither key nor signer now have pages of their own, and once all is agreed it says which those are. A hearer whose room for strangers is full could want such an orphan only if it knows the key or the signer. The two hold the same live enrollments, so that is one of its dead keys.
If those are at most 1,024, and cost fewer bytes than the pages, it skips the pages and makes [an inquiry](bug-146-a-large-dead-subtree.md#the-inquiry) about all of them, revoked or not. The giver names the keys that match, and the pages in which a signer does, which are then heard. So the same orphans cross as before.

`a_device_completes_a_short_meeting_with_ever_new_peers` was expected to fail, and is unchanged. `no_page_is_skipped_with_a_key_or_a_signer_that_only_the_hearer_knows` guards the rule. It costs 8 bytes for each such page, and two lookups for each name in them. An independent check read the rule and found no fault in it, but see [bug 390](bug-390-dead-keys-are-listed-in-every-meeting.md) for what the list of dead keys costs.

## What is left

Ever new peers still complete no short meeting on the poor link where the pages cannot be skipped: the device holds over 1,024 dead keys, it has room left for strangers, or the flood is by signers that the giver knows. `also_if_each_holds_as_many_dead_keys` is expected to fail. One longer meeting, or a few with the same peer, end the refusal. A restart forgets the pages.
This is a refusal, and no wrong answer: a meeting that leaves names unheard is not complete. Since the fix of [bug 210](bug-210-a-cut-meeting-denies-an-unknown-key.md) it also holds up the denial of an unknown key.

**That some link is too poor is forced, but not that this one is.** A complete meeting must find out whether any of the giver's n orphans is of a key that the hearer holds a dead enrollment of. A thief can choose both sets, anew for each device, and neither travels.
That is the question whether two sets are disjoint, which takes a number of bits in proportion to n, also with chance. The link of the test carries about 10 bytes for each of the 2,048 names, the opening included, and a name takes 18.
Names of 4 bytes with no signer might fit, and were not built. A thief could match such a name with a key that the hearer knows to be revoked, and so hide a revocation. Salting them would end the remembered pages, and without the signer a hearer cannot tell what it has room for.
Skipping pages for the full rooms of known signers too was not tried. A thief that leaves enough dead keys defeats any such skipping, by the count above.

## The independent check

The case was run again on real daemons, which answered after four meetings. The rest was read, besides the random meetings in [bug 53](bug-53-an-honest-backlog.md#the-independent-check).
A heard page is kept under a digest of its own names, so a liar cannot put one in the place of another. It is used only if this meeting's peer offers its tag. Names count for the timeouts, but a meeting has two rounds of a bounded number of pages.

- **`CutOffTaken`** and **`cut-off-facts`** were a little looser than before: they did not check that the page's tag was offered on this link, and the first did not forget pages at a restart.
  A later check has tightened both (`world/pages.rs`). An orphan must have been named on this link, or be in a page whose tag was, and the device must have asked for it there.
- **`frozen/wire/orphans.rs`** is as strict, and the earlier release has none of these messages.
- **`a_meeting_that_is_cut_inside_a_flood_ends_partial`** has only become stricter by this change.

## Measured again, and left

Two devices as in the marked test, each with 1,024 orphans and 1,100 dead keys of its own, need 41 KB for their first complete meeting:

| link | that meeting takes |
| --- | --- |
| standard | 0.5 s |
| weak, 250 kbit/s | 1.7 s |
| poor, 60 kbit/s | 6.4 s, or the fourth meeting of 3 s with the same peer |

Four meetings of 3 s with new peers on the poor link were all cut. Each still brought a new enrollment and an honest orphan, and gave a yes for that enrollment. What waits is catching up, and the denial of an unknown key once a period has passed with no complete meeting.

Promise 10 holds for devices that meet again. Promise 11 is broken for one that has only such meetings, and revoking the thief does not end it. Limit D does not cover it, since these floods are within its bounds.
Nothing more was built. The meeting would have to shrink to under half. Shorter names change the wire, and leaving names unheard lowers a bound of limit D, or calls a meeting complete that may have left a revocation behind.
