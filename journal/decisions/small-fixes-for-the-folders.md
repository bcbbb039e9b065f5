# Small fixes for the two folders, in place of a new format

## The problem

A device keeps its store in one folder and a second copy of its revocations in another. Ten bugs let a damaged, restored or moved folder cost a revocation or give a wrong yes. A design proposed to fix the second folder when the device is made, and to replace five small files by one record in a new format. Its review rejected both steps: they rewrite every commit and start, and leave no way back but an export.

## What was built

Each bug's file has its options, failures and own cost.

| bug | fix | what it costs in refusals |
| --- | --- | --- |
| [5504](../bugs/bug-5504-one-bit-in-the-only-working-folder.md) | the home corrects one flipped bit | none |
| [5502](../bugs/bug-5502-a-store-that-is-renamed-and-comes-back.md), [5503](../bugs/bug-5503-a-former-card-after-a-provisioning.md) | a store notes that the second folder has named it | none in plain use |
| [4350](../bugs/bug-4350-an-old-store-is-still-declared-current.md) | an old store's first commit leaves an acknowledgement of no store | none |
| [6101](../bugs/bug-6101-a-btrfs-rollback.md) | a Btrfs subvolume's id is part of its mount | one boot at the upgrade, on Btrfs |
| [1720](../bugs/bug-1720-a-second-copy-left-behind.md), [4300](../bugs/bug-4300-a-mistaken-config-moved-the-second-copy.md), [6](../bugs/bug-06-one-flipped-bit.md) | only a person gives up a folder or a sector | no start, or no `provision`, until that word |
| [85](../bugs/bug-85-an-old-head-hid-a-loss.md) | a third sync, after the commit is visible | none |
| [1522](../bugs/bug-1522-an-orderly-stop-left-an-outdated-note.md) | a note at rest needs memory that outlasts the process | a meeting after each kill, without such memory |
| [771](../bugs/bug-771-no-subkey-for-a-device-under-repair.md) | a device under repair fetches the names of older revocations | those keys are refused until their revocations come |
| [6100](../bugs/bug-6100-backups-on-ios.md) | iOS no longer assumes `never_restored` | a second meeting after each start |
| [4000](../bugs/bug-4000-a-lost-seal-and-a-kill.md) | a hollow seal vouches within its mount | fewer |

An independent check attacked the rules before they were built. It turned the marker of bug 5502 round, and gave each Android process a mark of its own. It also asked that an app whose container moves must start unasked, and a first version failed that.

## Refusals in the simulator

These are 600 seeds from 6100000, before and after all the fixes together. They include full and failing disks, and ask mostly in the midst of faults. The fixes add disk operations, so a seed does not tell quite the same story twice. They were not measured one by one.

| | answered | refused | of those as a full disk | seeds that fail |
| --- | --- | --- | --- | --- |
| `--at-home`, before | 946,298 | 73.3% | 25,293 | 1 |
| after | 951,931 | 73.2% | 25,452 | 0 |
| `--resuming`, before | 865,939 | 77.0% | 19,281 | 1 |
| after | 880,215 | 76.6% | 19,387 | 0 |

Both seeds that failed needed an operator without having lost every copy, as bug 4000 does. The simulator has no moves of the second folder, no Btrfs and no phone's system, so it does not show the costs of 1720, 4300, 6100 and 6101. Its clocks stand for a platform with memory, so it does not show that of 1522 either.

## Stores of the last release

Real programs were run by hand. A store of `077a285c` opened whole and confirmed: a plain one, one with `never_restored`, and one that was provisioned while its second folder still named the store before. Each then opened under the old program again. That program also took an acknowledgement of no store for a loss, and `declare-current --handed-in-again` of the new one ended it.
