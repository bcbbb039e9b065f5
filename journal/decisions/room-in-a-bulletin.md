# How a bulletin shares its room

## The problem

A bulletin had 4,096 names. Five revocations in each of 1,000 teams overflowed that ([bug 11909](../bugs/bug-11909-turnover-overflows-a-bulletin.md)). And it listed only 256 of the keys that a fallen admin had revoked, so it cleared the others wherever a handover had enrolled them again ([bug 4260](../bugs/bug-4260-a-bulletin-clears-an-orphan.md)).

## The options

| option | what became of it |
| --- | --- |
| **Let a coordinator's bulletin fill a fact, and one subtree take half** | Chosen. A real depot allows all 1,000 members with eight revocations in each team, and 798 with nine. Release 0.3.0 reads the same form |
| Several parts | [Built, and rejected](../bugs/bug-12801-turnover-beyond-one-fact.md). It allowed 999 with sixteen in each team |
| List all of a fallen admin's keys | Rejected earlier: a revoked thief keeps every bulletin at its full size |
| An equal share for each fallen admin | Not built. After years there are a thousand of them, and the one who has just left would get one name |
| **Up to 512 for each, the latest fall first, and ahead of the marks** | Chosen. An overflow of the marks only refuses, while a key that is left out here gets a yes |

## Wrong guesses

- **That the room which the marks leave would do for these keys.** A region with much turnover leaves none, and it also has the most handovers.
- **That the marked test of the turnover would pass as it was.** It went on as soon as the root's own bulletin had cleared one member, before the coordinator's had come.
