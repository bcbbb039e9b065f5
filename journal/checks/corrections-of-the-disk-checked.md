# An independent check of the corrections for the disk

It tried to break 0efa3c26, bf3bc607 and 1179d5df on real processes, and found bugs [2260](../bugs/bug-2260-a-restore-undoes-the-pointer.md), [2261](../bugs/bug-2261-a-failed-move-lifts-the-bar.md) and [2262](../bugs/bug-2262-an-export-eats-the-reserve.md). Only the first came with a correction, and release 0.2.0 has it too.

These showed nothing:

- The scripts that had found bugs 2250 to 2255, 2150 and 2151, each run once. The fix of 2151 was otherwise only read.
- 57 rounds of random moves, 34 of them in runs mixed with 0.2.0, and moves on a full disk.
- 111 cut, zeroed or flipped pointers, with the setting unchanged.
- The guide's restore of an outdated pointer, with its folder there or gone.
- A refused snapshot, taken again into the same folder.

One cost of the bar was not yet written down. It also stops 0.2.0, if `never_restored` is removed under that release, whose error then advises deleting `store`. Delete the empty `store.revocations` instead, and the copy follows.

## Changed tests and judges

The Rust ones were read, not run.

| change | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| Two setups in `seals/moving.rs` | They built their states from a layout that is gone | Yes. They reach the same files, and assert the same |
| `NoFalseDamage` in 1179d5df | Yes. A bad sector under `acknowledged` excused any damage | Stricter. It still excuses more than at 0.2.0: that one message, and any damage after a bad sector under the manifest |
| `may_be_handed_over` in 5b2561db | Yes. A wiped device cannot know that it was not handed over | **No**, see below |
| The contract's judge in 4e3ad1ab | Yes, too lax | Stricter. The bound of a tenth now counts explained partial meetings too. `test_real_run` excuses bug 2604 by name, and only where the judge used to pass it in silence |

The excuse of 5b2561db is wider than "has lost its store". Any earlier flip, truncation or deletion counts, whether or not it cost a fact. It also holds in every later run, though the device has caught up or been refused in between. It should need a real loss, and end once the device has caught up. It excuses only the reason of a refusal, never an answer.
