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
