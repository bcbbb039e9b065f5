# Bug 874: a device stays no witness for a team whose doubted keys are all revoked

Status: fixed

**Found by:** the simulator (seed 874001393 with `--at-home`, at the time), as `Progress`.

## How it shows
A device doubts more keys than it can name to a peer, so it names their admin. Then their revocations come. It still tells every peer that it is no witness for that team, until its next scrub or start. No answer is wrong.

## Cause
Where the doubted keys lie is looked up once, and kept as a bounded set of subtrees. An entry ended when its own key was revoked. A widened one has the admin's key.

## Fix
Once the set has been widened, it is made anew whenever half of what it stands for has been revoked. To do that at each revocation would let a thief have half a million names looked up again and again.
Keys that are cut off count too, by a tally for each sponsor above them. At first they did not, and the doubt then lasted until the scrub. **Fixed.**

## Test
`a_device_vouches_for_a_team_again_once_its_doubted_keys_are_revoked`, and `and_once_they_are_cut_off` after it.
