# Rejected: an anchor in place of the rules for witnesses

It was never built. The results are **modelled**, unless marked otherwise.

## The problem

A disk cannot show that it is current. So 0.1.0 took every start for a possible restore, and each way of coming back had its own record of whom not to believe. That had [bred 31 bugs](../decisions/not-converging.md), and an app that was killed refused to answer until its next meeting.

## The design

- **The anchor** is 16 bytes outside every backup. Each start, and each commit of a revocation, syncs the old and a new random stamp in both folders, then writes the anchor, and then acknowledges. A folder is current if the anchor is one of its two stamps.
- A **strong** anchor is in a TPM, a phone's no-backup folder, or a path that the operator names. Plain Linux gets a **weak** one in tmpfs, which cannot tell a boot from a disk image.
- **One record replaces the others:** whether the device may lack facts, whether it may have forgotten a revocation, and which keys may not vouch for themselves. If neither folder is current, that is every key but its own and its root. Each witness narrows the set to the keys that its own word rests on. With a weak anchor, a boot starts a second such set.
- **A note** keeps the agreements across a kill. It is removed before each commit or narrowing of an agreement, and written again afterwards.

## The models

**Histories.** Two to seven devices below one root each have a store, a second copy and an anchor. Meetings are complete. There are no late enrollments, full subtrees, mixed releases or failing anchors, and "0.1.0" is a simplified copy.
A history has 120 steps, and an agreement lasts for 40. A step is a meeting (50%), a kill (20), a kill while agreements end (2), a boot (6; three in ten after three periods off), a theft (3; two at most), a backup (7), or making (3) or loading (2) a snapshot.
A second set of histories adds wipes (2), and restores (5) of the store, both folders or a disk image. Each set has 5,000, and every design plays the same ones.

A thief claims to be a witness, and withholds all revocations. After each step every honest device is asked about every other key. The judge counts yeses for a key whose revocation that device once held, and refusals about a good key although it met an honest peer within the period.

**Orders.** A breadth-first search tried every sequence of up to 26 commit steps, kills, starts, backups and restores of one disk. A second search interleaved two threads that remove and write the note, with a kill at any point.

| | refused, with kills and boots | with lost disks: yeses for a forgotten revocation | of those, on the thief's word alone |
| --- | --- | --- | --- |
| 0.1.0 | 28.7% | 13,151 | 1,293 |
| a weak anchor | 11.9% | 17,735 | 1,935 |
| the same, with the best mend that we found | 28.5% | 13,993 | 1,501 |
| a strong anchor | 8.8% | 15,322 | 0 |
| the same, restored with the folders | 8.8% | 26,375 | 8,758 |
| **the old rules, a second copy that is never restored, and a note at rest** | 9.1% | 7,585 | 45 |

## What held

The order of stamp, anchor and acknowledgement was safe, and three other orders were not. Nor was a counter: after a kill and a restore, two disks can have one number. A software TPM kept the stamp through 20 kills of 20 (**ran**).

## What broke

- **The default on Linux is less safe than 0.1.0.** Its best mend is still less safe, and gives up the gain in answers.
- **Android's anchor is not strong.** Apps already keep both folders in the no-backup folder, so one restore can bring back all three (*reasoned*). That is the worst row.
- Even a strong anchor gives more yeses in all. It shows that something was forgotten, but not what, and a kill no longer interrupts them.
- It needs two rounds of syncs. In one, a crash looks like a restore.
- **The note gives a wrong yes after a kill,** in three ways. One thread rewrites what another has removed. A fact is declined before the agreements are narrowed. And the note outlasts a revocation that no disk took.
- A note of 16 KiB every 3 s writes 470 MB a day (*reasoned*).

## What was built instead

The last row: the old rules, and [one setting, with a note that exists only at rest](../decisions/resuming.md). It keeps the revocations themselves out of the backup, where the anchor kept only a sign of their loss.
It is no default on Linux, since 1,491 of its 7,585 yeses are ones that 0.1.0 did not give.
