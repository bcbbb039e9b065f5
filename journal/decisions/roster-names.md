# The second folder names the rosters that the device has held

## The problem

A real daemon held a removal in each of 12 teams. Its store was put back from a backup. It noticed the loss, caught up from two witnesses that had not heard, and allowed all 12 ([bug 6903](../bugs/bug-6903-a-restored-store-forgets-removals.md)). A carrier that was restored in that way also closed [the gap](the-gap.md) of a neighbour whose disk had been full ([bug 6907](../bugs/bug-6907-two-cases-that-the-gap-misses.md)).
After damage, the old index names the lost rosters. After a wipe or a restore, nothing did.

## The rule

A commit appends the chain, the team, the version and three bytes of the members' hash of its rosters to the second folder's `acknowledged`, which it syncs anyway. **Before a store counts as caught up, it awaits each named roster that it lacks.** The awaited list then does the rest, as after damage: the team is refused, peers are told, and the device closes nobody's gap.

- Every noticed loss already stops all answers until the store has caught up. So one check, in `Ledger::mark_caught_up`, covers a wipe, a restore and damage, and catching up by a meeting, a bundle, a snapshot or a declaration.
- A store may be provisioned elsewhere and moved in. The file says which store was last checked, and a start checks any other.
- Maintenance **folds** the file when it has doubled: it keeps each live signer's eight highest rosters for each team. It never asks whether the store holds them, so a second wipe loses no name.
- A start names the rosters that lie beyond the file's head, from the index. That covers a kill within a commit, a new or moved folder, and stores of formats 12 to 15.
- A name that cannot be written, a spoilt frame, [a lost file](../bugs/bug-8701-a-lost-file-of-names-and-a-wipe.md), or a file of release 077a285c is a **hole**. That flag is written in place with the head, so it needs no room. Maintenance fills a hole from the index. If the store loses facts first, the gap opens.

## Options

| option | verdict |
| --- | --- |
| Open the gap at each loss | Not built. A wipe is a usual cure, and each would cost a day without answers about teams. |
| A file of its own | Not built. It costs a sync in each commit with a roster. |
| A table of fixed size, written in place | Not built. A chain has up to 8 keys and a team 128 bytes, so slots for 32,768 names would take 13 MB. |
| Await all that is lacked at the start | Not built. After a wipe that is every team, which overflows the awaited list and opens the gap. |
| One name for each signer and team, and a guess at the versions below it if it is in conflict | Built first. It awaited versions that this signer had never signed, so a team stayed refused after all had come back. An existing test showed that. |
| **Eight names for each signer and team, checked when the store catches up** | Chosen. |

## Attacks

An independent check read the rule before it was built.

| attack | outcome |
| --- | --- |
| A thief invents 400,000 teams | A fold keeps 32,768 highest names and as many lower ones, shared down the tree, so only the thief's own go. Its chain is noted, which opens the gap only if the store loses facts while the thief is live. |
| That gap should cost only the thief's teams | Not done. A peer hears of a missing roster by its name, or of a gap. It ignores a missing admin whose enrollment it holds. So only the gap keeps the device from being a witness there. |
| A second wipe, or a kill just after catching up | The awaited list must be on a disk before the store is marked, and no fold drops a name for being lacked. |
| A store is provisioned from a snapshot that is a week old | It may lack a roster of each of 6,250 teams. The awaited list now has 8,192 places, not 4,096. That is under 2 MB, in a reserve of 16. |
| The store is provisioned with fewer scopes, or compacted | Names outside the kept scopes and of cut-off signers are not awaited. |
| The fold holds up revocations | It takes no commit lock. A commit's head waits for it, and revocations alone are in force before that. |

## What it costs

No sync. A commit with rosters makes one more write, of about 130 bytes for each. A start reads the file, which has about 60 bytes for each team and 6 for each lower version.
The only new refusals are for a team whose roster was lost and whose first witness lacks it too. They end when it comes, or after one period.

## What is left

- If both folders are lost or put back together, the device cannot know. That is limit C.
- A removal is not named once its signer has signed eight higher rosters for that team. It would decide again only if all of those were in conflict, and came back without it.
- The wait ends after one period, which is limit A.

## The judges

The contract's judge in the simulator demands the refusal for one period, unless the second folder was harmed or a disk has failed. `planted.toml` has a bug for it. The other judges allow `fact_awaited` after a wipe or a restore on the terms that they had for damage.
