# A revocation proves itself

## The problem

Independent checks got six wrong answers from the second design (`eb24927`). Three had one cause: a revocation was a fact in its author's subtree, and named enrollments that the receiver might lack.
So it needed room, and so did all that it named. We had added [four rules for who pays](allowances.md#what-the-second-design-tried), one for each attack, and each had a gap.
With two stolen admins, a victim said `trusted` straight after meeting the carrier of the revocation, four days running.

## The options

Three variants were prototyped on `eb24927`, in the library and the simulator only. In each, a revocation carries the consents that give its author the right, and so names nothing.

| | `eb24927` | it is also a fact of its author's | a revoked key's enrollments leave the sums too | **it has no `via`, and is no item** |
| --- | --- | --- | --- | --- |
| lines of library | | −427 | −429 | **−531** |
| wrong yeses by the attack above, of 100 | 36 | 0 | 0 | **0** |
| a usual meeting; 200 subkeys revoked, KB | 49.4; 28 | 49.9; 28 | 54.9; 36 | **49.4; 21** |
| meetings for a wiped device with 1,000 revocations in its second copy | 1 | 4 | 4 to 5 | **1** |
| seeds that fail, with the checks adapted | | 10 of 15,000 | 1 of 3,000 | **0 of 23,000** |

The last is best in every row, and is what we built. Checking the consent again costs the usual mix of facts 6%.

Alone it has a wrong yes of its own. A tablet is revoked together with its admin, so its revocation travels no further, and another stolen admin enrolls it again.
A **notice** closes that: an ordinary fact of the revoker's, with the revocation inside.

Two more ideas failed in the prototypes. Letting a yes rest on one enrollment, without the marks, is unsound: an enrollment that comes later falls inside an agreed span. A cap on the operator's revocations lost some during provisioning.

## The size

| | bytes |
| --- | --- |
| the usual revocation, in the prototype | 239 |
| without its last sponsor, who is the author | **206** (226 as a bundle, so it fits a radio's packet of 233) |
| the same on the wire, rebuilt from the enrollment that the receiver holds | 70 to 72, as before |
| the largest | 1,271 |

A consent signs a hash of its guardians, so a sponsor's proof has one size however many guardians the key has.

## What is left to pay

An enrollment pays in advance for one usual revocation. A thief can pad its own to the largest size, and so put 3.4 times its allowance on a disk.
Charging the difference would mean declining a revocation again, so we state the factor instead.

## Where we were wrong

- **"The library ends shorter."** Deleting evidence, loans and conversion did that. Bounding the work, and [what the attack then found](caps.md#the-attack), added more than they saved.
- **"A revocation that proves itself is always taken."** It is, once it is sent. Most later bugs were ways in which both sides believed that it had been sent: see the first table of [the attack](caps.md#the-attack).
