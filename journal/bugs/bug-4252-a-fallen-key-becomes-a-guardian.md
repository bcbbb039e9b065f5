# Bug 4252: a revoked or cut-off key was taken as a guardian

Status: fixed

**Found by** an independent check of the operator's tools. **Fixed.**

After a theft and the team's rescue, the coordinator invited a new admin with the guide's line. Her nicknames still meant the erased keys, so the team could never revoke that admin. A revoked tablet got a vote in the same way.

Nothing looked at a guardian's standing. The library now refuses such a guardian in `invite`, and in every enrollment of a new key. A known key keeps the guardians that it has, and unknown guardians stay possible.

Test: `test_a_fallen_key_becomes_no_guardian`. Cost: an invitation is of no more use once one of its guardians has fallen. A sponsor that has compacted, or never held the cut-off enrollment, cannot tell that key from a newcomer's.

The history checker's clients draw guardians at random, and its judge took every such refusal for a fault. It now accepts one if a guardian may be revoked or cut off on that device, or anywhere if the device died before it could list its facts. `test_fallen_guardian.py` has that case and three just outside it.
