# An independent check of the gap, the two folders and the ballast

Someone who wrote none of that code tried to break it, mostly on real daemons with tmpfs, ext4 and Btrfs volumes of their own. The period was the default day unless a scene needed a shorter one.

Unless a test is named, the scenes ran before the gap kept its causes as empty files.

## What broke

| bug | what happened | bred by a fix | now |
| --- | --- | --- | --- |
| [6900](../bugs/bug-6900-a-failed-import-passes-over-removals.md) | After an import on a failing disk, 12 of 12 removed members were allowed | no | fixed |
| [6901](../bugs/bug-6901-an-old-copy-of-the-gap.md) | An old copy of the gap hid a carrier | yes | fixed |
| [6902](../bugs/bug-6902-one-word-ends-two-refusals.md) | The cure for a lasting wait closed the gap too | yes | fixed |
| [6903](../bugs/bug-6903-a-restored-store-forgets-removals.md) | A restored store allowed 12 of 12 removed members | no | open |
| [6904](../bugs/bug-6904-no-file-for-the-gap.md) | With no free block or inode, a kill made it forget the gap | no | open |
| [7102](../bugs/bug-7102-an-earlier-depot-resends-the-network.md) | The last release calls each meeting with some phones cut | yes | open |
| [6906](../bugs/bug-6906-a-gaps-files-keep-the-bar-out.md) | The gap's empty files kept a move from ending | yes | fixed |

## What held

- **Kills.** A daemon was killed on a full disk, killed again, given room and booted. That was tried down to the reserve, down to the last byte, with the second folder on another volume that had room or had none, with `never_restored`, with `keep`, as the called side, and with the store wiped. None allowed a removed member.
- **Peers.** Whole and partial phones of both releases refused on the word of a depot with a gap, also after a kill at rest, and still answered about keys. So did new devices that caught up from it, and a pair of those. All denied the removed members once the carrier was back. The carrier was whole or partial, and of either release.
- **Imports** on a disk that was down to its reserve, also with 200 new admins. Repeating the import ended the refusals.
- **Damage.** A log that was cut, zeroed, deleted or put back, with or without its index, and a kill at the next start.
- **A thief** sent 6,000 revoked subkeys, 6,000 strangers' revocations, 600 rosters and 300 admins to a disk with room, and opened no gap. Its meetings did not close a carrier's cause.
- **Random stories.** Five stories of 150 to 220 steps mixed three carriers, full disks, cut meetings, kills and boots, on tmpfs, ext4 and Btrfs. One had a ballast. None gave a wrong yes in about 9,000 answers, and each audit passed.
- **Honest work on the folders.** Five devices, three of them made by `077a285c`, went through an upgrade, a compaction, failed and killed runs of `provision`, a rename, a `provision` by the old program, moves of the second folder, the field guide's backup and restore, a wipe and a move to another volume. Each started every time. Only the last three counted as a loss, and one meeting ended that.
- **A read-only card and a missing volume** stopped the start with a cure that worked, and the revocation outlasted `abandon-folder`. Two stores that took turns on one second folder each showed a loss, and refused `declare-current`.

Bugs 3, 6, 85, 496, 1522 and 4350 were checked by reading the code and its tests, and not on real daemons. Nothing was run on a phone.

## The arguments for a limit

| bug | verdict |
| --- | --- |
| 85, limit C | It holds. The files are those of a power cut. |
| 4300, limit C | It holds. No write has reached the card, and the rest is put back. |
| 371, limit A | It holds for a period in which nobody brings the roster. |
| 496, limit A | It holds. A stolen tablet can send the same bytes. |
| 1522, limit A | It holds. The revocation was not acknowledged and found no room anywhere, so any witness that has not heard gives that yes. Giving it without a meeting is a trade, which earlier checks rightly said, and an app avoids it by not giving a `ProcessMemory`. |
| 771, limit A | It holds only beyond the carrier's share. One call stops at 256 keys with room to spare, so the bug is open again. |
| a wipe or a restore, limit C | It fails while the second folder shows the loss: bug 6903. |
| a disk that takes no name, limit A | It fails if the disk still takes other changes: bug 6904. |

Bug 3 is rightly open. Its status now also names the two other waits that end by time.

## The changed tests and judges

**One had lost strictness, which is restored.** The helper `version` in `lost_rosters.rs` took a gap for an awaited roster, so a gap would have hidden a failure of the list in all its tests. They pass with the strict helper.

The others assert what they did, or pin behaviour that was meant to change. Three of those changes are real losses, and are worth knowing:

- A thief's rosters on a **full** disk used to stop no other team. They now stop all, and revoking the thief does not end that.
- The history checker lets any witness that had a tight disk or damage within a period be no witness for teams. It cannot tell whether that witness really had a gap. Likewise, any damage explains `facts_missed` without a peer.
- The history checker, the strict check and the lab switch the ballast off, so that their disks get full. So only `test_full_phone.py` and the library's tests have faults beside a ballast, which is the default.

The three tests of `test_provision_after_damage.py` lose a sector that no index names, so they now meet the gap. They demand its refusal, apply its cure, and then demand the same denial as before. This check made that change itself, and [a second reader](second-reading-of-judges.md) found it right.

Seed 84 of `--resuming` ended in the lasting wait of bug 3. That sponsor had 15 revoked keys, and the device's cap was 3 names, which is the case in which promise 10 allows an operator. The simulated operator now applies the refusal's cure if the sponsor has more revoked keys than the cap, and the seed passes. It does not check that the subtree was full. [A second reader](second-reading-of-judges.md) found that rule, and the second visit below, looser than promise 10.

Seed 164 of `--at-home` ended in the same wait. A status names that wait last, and another reason hid it when the simulated operator looked. The operator now comes a second time, only to a device that shows that wait, and under the same condition.

## The issue's scripts

Six scripts and the review's five scenes ran unchanged, and each reported a right result. They leave the ballast on, which hides the full disk in the script of bug 6000 and in `mixed`. The scenes above had it off.
