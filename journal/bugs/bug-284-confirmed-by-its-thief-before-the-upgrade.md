# Bug 284: a device that its thief confirmed under the earlier release stayed confirmed

Status: open (old data). A store of format 12 or 13 that took its stolen admin's snapshot, and that 0.1.0 or 0.2.0 has converted, trusts her until it meets a carrier.

**Found by:** an independent tester of the operator's tools. **Partly fixed:** see [the last part](#the-fix-of-the-rest).

## How it showed

Under `d65c0dc` a tablet heard that its admin is revoked, lost both folders, and was confirmed by that admin's thief ([bug 17](bug-17-coming-back.md)). After the upgrade it went on saying yes for that key.

## Cause

The earlier release kept no note of who had confirmed a store. This one takes a confirmed device's own chain on that chain's word.

## Fix

Such a store shows three signs together: it is of an earlier format, it is confirmed although it was not made with its key, and its log begins with its own chain, which a start puts into an empty store.
It is now treated like one that has caught up from a snapshot of its own admin. It refuses about the admins above it until another witness has spoken, and tells its peers whose word it has. An empty file, `confirmed-again`, is made before the conversion and removed once that is noted, so no kill comes between.

A first attempt took a missing seal for the sign of an earlier release. The history checker showed that it made stores of this release refuse too.

## Test

`processes/nothing_lost/test_upgrading.py`, on folders that `d65c0dc` wrote: `test_by_its_thief` failed before.
With a real `d65c0dc`, a device that was confirmed by the thief's meeting or bundle, also one that was then compacted, said yes before the fix, and refuses after it, also after a restart. A plain upgrade cost no answer.
An independent check, with a real `d65c0dc`, got no yes after a wipe of the store, a lost seal, a compaction, the thief's snapshot or bundle, or a first meeting with its puppet. Nor did the device confirm another, by a meeting or a snapshot.

**A judge that follows the rule.** The history checker's stores come from an empty snapshot, and so look wiped. With `--old-program`, it now allows an upgraded device the wait for a second word on its own chain, as it does a provisioned one. By reading, that is wider than the rule, since it also covers a store that was provisioned from a full snapshot. `test_control_a_first_store_and_a_provisioned_one_…` guards that case.

## What it cost

A device that was ever wiped or repaired under an earlier release needs one meeting outside its admin's branch after the upgrade, or `declare-current`, even if an honest witness had confirmed it. So does one whose snapshot was empty, or happened to begin with its own chain.

## A second wipe, and a new key

The third sign was missed in two cases, which a real `d65c0dc` showed. After a second wipe the log begins with the revocations of the second copy, so those are now passed over. After a change of key it begins with the earlier key's chain, so the program tells the library which keys it has put aside.
Both tests of `WipedAndChangedUnderAnEarlierRelease` failed before, on folders that `d65c0dc` wrote. They cost the same meeting. For an app, which keeps its earlier keys itself, see [bug 551](bug-551-a-wiped-store-whose-earlier-key-is-gone.md).

## What is still open

**A wiped device that took its thief's snapshot under the earlier release.** `test_by_its_thiefs_snapshot` is expected to fail.

**Its twin.** With a real `d65c0dc`, one new tablet's folder was copied. One copy took the root's snapshot. The other heard that its admin is revoked, lost both folders, and took a snapshot from that admin, whose own store was from the root's.
The two folders then had the same files. The key, the credentials, the request and the log were equal byte for byte. The head, the manifest and the second copy, which hold the store's random id, differed in at most 24 bytes. That release noted neither the signer nor that the key was fresh.
So the order of the log, which does differ in the test's folders, shows nothing: the thief chooses it. After the upgrade the thief sends what the honest admin would, and both tablets get the same answer.

**The attempt.** Every provisioned store of an earlier release was made to wait for a second word on its own chain. An honest fleet was then upgraded from `d65c0dc`: a root that is put away, one coordinator, two admins and two tablets, of which the last four were provisioned. All five met each other four times, and each was asked about each.
The four refused every question, and only the coordinator answered. No meeting among them can end that, since every witness lies below the coordinator. That breaks B12 and D23 of [the frozen promises](../../verification/checker/frozen-promises.md) on every provisioned device, so it was undone.
`declare-current` on each device would end it, but an operator who has to give that word to a whole fleet gives it to the thief's victim too. The yes that is left was given before the upgrade as well, and ends at the first meeting with a carrier.

Without the attempt one of the five refused, the first admin: the root's snapshot began with her chain. That is the cost named above, and in such a fleet she needs a root or `declare-current`.

## The fix of the rest

**Fixed,** by the attempt above, whose cost is now accepted: `d65c0dc` is older than any release, so no released program wrote such a folder.
Every confirmed store of format 12 or 13 waits for a second word on its own chain. The three signs, and the search for the log's first chain, are deleted. Formats 14 and 15 cost no answer, unless an earlier conversion left the file `first-chain`, which said that it could not decide.

**Cost.** Each such device refuses about the keys above it, and so about all below those, until it has met a witness outside that branch or is declared current. With one coordinator, only a root is such a witness.
A first store that 0.1.0 or 0.2.0 has converted already has no mark, and is like [an image](bug-17-coming-back.md).

`test_by_its_thiefs_snapshot` is no longer marked. The controls that pinned an upgrade with no wait now have that meeting.

**Still open, as an independent check found.** The folder of that very test still says yes for its thief if 0.1.0 or 0.2.0 has converted it first. They left `first-chain` only where the log began with a chain of three keys, and the thief chooses that order.
They left no other sign of a conversion, so a fix would have to doubt every released store that is not its key's first. That is the attempt above, on released fleets, and was not tried again. The marked test is `test_by_its_thiefs_snapshot_and_converted_by_a_release`.

**Two histories for that case,** by argument and not by a run. The [twin folders](#what-is-still-open) differ only in the store's random id, and a conversion reads nothing but the folder. So they are still twins after a release has converted both.
To refuse in the thief's, a device must refuse in the root's, and so in every provisioned store of a released fleet.

## Checked against a later review

That review of the known bugs listed this case, and proposed no fix of its own. The one fix that it leaves, to doubt every provisioned store of a released fleet, is the attempt above, which stopped four of five honest devices. So no further attempt was made. The twin folders were shown by a run, and their conversion only by argument.
