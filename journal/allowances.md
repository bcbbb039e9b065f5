# Allowances

## The problem

A stolen tablet could put 245 MB on a docked device, in pieces too small to be taken for a flood. Now each subtree has an allowance in bytes, and what is over is declined.

## Counting

The exact size of a subtree is a range sum over every run of the index, which costs several times a fact's signature. So the store keeps an upper bound for each key, in a count-min sketch of 2,048 counters.
The exact figure is worked out only when that bound is past three quarters of the allowance. A thief who grinds keys into an honest counter costs a device that sum, and never a fact.

## Revoking in a full subtree

The design kept the last eighth of each allowance for revocations. But a thief can fill that with revocations of its own keys. So **an enrollment pays in advance** for the first revocation of its key, which is then free.

That is not enough, since a revocation names enrollments that the device may lack. The simulator and then an independent attack each got in there, and each time we changed who pays:

| the attack | the rule now |
| --- | --- |
| Fill the subtree in which the guardians lie | A key that falls with a group refuses none of it |
| Revoke a trusted key through an enrollment that does not fit | The last 64th is kept for that |
| A revoked admin's key enrolls puppets, and a live tablet revokes them as their guardian. The honest region filled up | A live revocation pays for the cut-off enrollments that it names |
| The same as evidence, at 11 KB for each subkey | A revoked key keeps its allowance |
| A full tablet enrolls a stolen admin's key and revokes it. Carriers send that revocation instead of the honest one, and it is declined for ever | The key's other sponsors lend the room (`ingest/loans.rs`) |
| Use up those loans on puppets first | Each level lends half as often as the one above |

**The wrong guess** behind the last four: that a revoked key needs no limit, since nothing below it travels. Revocations do, with all that they name.

An operator can hand a device more than an allowance. That once filled the whole region above the flooder, and one honest fact in 25 was declined. Such excess now counts only against the subtree itself.

## What does not meet the contract

The bound holds for one stolen key. With two, there are gaps:

- Loans are counted in memory. Each restart lets a tablet lend 64 more times and a team's admin 128, at up to 11 KB each. We put delivering a revocation before this bound.
- A revoked root has no allowance, so evidence below it is limited only by the live enrollments that make it evidence. A tablet got 23 times its allowance onto a device that way.
- Compaction keeps revocations and what they name. Up to a revoked key's allowance can so count against its sponsor for good, until that one's is raised.

The rule that would close the first two is to charge evidence to its mark, on disk. We did not build it: a key's later slots are marked outside the commit that checks allowances, so a thief could run up an honest sponsor's count unchecked.
