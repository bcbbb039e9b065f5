# Allowances

## The problem

A stolen tablet could put 245 MB on a docked device, in pieces too small to be taken for a flood. Now each subtree has an allowance in bytes, and what is over is declined.

## Counting

The exact size of a subtree is a range sum over every run of the index, which costs several times a fact's signature. So the store keeps an upper bound for each key, in a count-min sketch of 2,048 counters.
The exact figure is worked out only when that bound is past three quarters of the allowance. A thief who grinds keys into an honest counter costs a device that sum, and never a fact.

## Revoking in a full subtree

The design kept the last eighth of each allowance for revocations. But a thief can fill that with revocations of its own keys. So **an enrollment pays in advance** for the first revocation of its key, which is then free.

## What the second design tried

That was not enough while a revocation named enrollments that the device might lack. The simulator and then an independent attack each got in there, and each time we changed who pays:

| the attack | the rule that we added |
| --- | --- |
| Fill the subtree in which the guardians lie | A key that falls with a group refuses none of it |
| Revoke a trusted key through an enrollment that does not fit | The last 64th is kept for that |
| A revoked admin's key enrolls puppets, and a live tablet revokes them as their guardian. The honest region filled up | A live revocation pays for the cut-off enrollments that it names |
| The same as evidence, at 11 KB for each subkey | A revoked key keeps its allowance |
| A full tablet enrolls a stolen admin's key and revokes it. Carriers send that revocation instead of the honest one, and it is declined for ever | The key's other sponsors lend the room  |
| Use up those loans on puppets first | Each level lends half as often as the one above |

Two stolen admins then kept a revocation out all the same. **The wrong guess** was that some rule for who pays would do. All six are gone, since [a revocation now proves itself](revocations.md).

## One rule

A fact is charged to every subtree on its chain, and must fit in each. Two things had bent that:

- **An estimate decided.** The count-min bound made empty subtrees full, and so one admin stopped every answer. It now only says when to measure.
- **The operator's excess was inferred.** An operator can hand a device more than an allowance, and that must not fill the region above. We took whatever lay over an allowance for the operator's, so a thief who got two places to read its allowance differently put 407 MB on a device.
  Excess is now flagged in the log when it is stored, and is charged to nobody.

## How long allowances last, and what a full one refuses

Nothing is deleted, so an allowance is used up over the years. A device in usual use signs a fact every second day, or has one signed about it, which in teams of 16 costs 88 KB a year. `enroll` says what that means for each new admin:

| allowance of | by default | lasts for one year | for five years | never fills, if there are at least |
| --- | --- | --- | --- | --- |
| a team's admin | 64 MB | 720 devices | 140 devices | 27 teams of its size |
| a coordinator | 256 MB | 2,900 devices | 580 devices | 8 regions of its size |

The last column holds because an allowance grows with the rest of the store. So **a network with few regions needs larger figures**, and should raise them when it enrolls its coordinators. Once a region is full, devices refuse every question that depends on it:

| equal regions | all are full, with teams of 6 | with teams of 16 | for 10 million facts, raise each to |
| --- | --- | --- | --- |
| 1 | at 0.7 million facts | 0.5 million | 6,500 MB |
| 2 | 1.3 million | 1.1 million | 3,300 MB |
| 3 | 2 million | 1.6 million | 2,200 MB |
| 5 | 3.3 million | 2.7 million | 1,300 MB |
| 7 | 4.7 million | 3.7 million | 950 MB |

Those figures leave a quarter free, so that no warning shows. A larger allowance is also what a thief of that key can put on every disk.

A warning only reports a size: a device cannot tell a busy team from a stolen key. It ends when the allowance is raised or the key is revoked. While a subtree is full, meetings are partial and name it,
and everything else still syncs. From 1/64 before an admin's allowance is used up, the device refuses about that admin's teams and about unknown keys (`no_room`). Set no admin's allowance below 150 KB, or a roster can be declined before that. Allowances never change an answer, and do not apply to what you hand in with `add` or `import`: what does not fit is kept, and charged to nobody.

| `reason` | also | meaning | what helps |
| --- | --- | --- | --- |
| `no_room` | `subtree?` | the subtree of that admin has no room for the largest fact, so it may lack a roster or an enrollment that would change this answer. `null` stands for the disk | [a larger allowance](../../docs/disk.md#allowances), or revoking the key that filled it (and `compact`, if over one allowance is cut off there); for the disk, free space, and if it showed room (a quota, a failure) a meeting after that is mended |
| `fact_awaited` | `signer` | it declined a roster or an enrollment by that key for want of room, and still lacks it. That could change the team's roster, or turn a no for the enrolled key into a yes. After many rosters, it refuses all of that signer's teams. If it had no room below that key for revocations that a peer held, it gives no yes for the keys that the peer named, nor an answer from their rosters, until those revocations come. If the peer could not name them all, that goes for every key that is enrolled there later, and only revoking the signer or a period with room ends that | a larger allowance if that key's is used up, and then a meeting with a device that has the fact; or revoking that key. Otherwise it is given up after one period with room |
