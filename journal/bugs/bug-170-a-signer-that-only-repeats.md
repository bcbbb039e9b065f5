# Bug 170: a snapshot does not say whose word its signer repeats

Status: fixed

**Found by:** the fix of [bug 103](bug-103-one-word-counts-twice.md), by reading, and then shown.

## How it showed

A fresh key met only a thief, and wrote a snapshot. A wiped device and a second fresh key started from it, and met. The wiped one said yes for the thief. In a meeting, the first key would have said that it only repeats the thief.

## Cause

An attestation has the signer's key and signature, and no `Hearsay`.

## Fix

**Whatever carries a device's word carries whose word that is.** An attestation now ends in the keys that its signer would name in a `Hearsay`, and the signature covers them, so a carrier cannot cut them off. The reader counts them as part of the signer's chain (`Attestation::sources`).
A new key that starts from its sponsor's file notes no signer, but it repeats those keys too. The keys are read before the facts are, so a second word that comes meanwhile clears none.

## Test

`comeback/hearsay.rs`: `a_snapshot_by_a_fresh_key_that_only_repeats_the_thief`, which showed it, and `a_carrier_cannot_take_those_keys_out_…`. With real processes, `GoBetween` in `test_one_word.py`: all four failed without the fix.

## Tests that were changed

| test | why | now |
| --- | --- | --- |
| the simulator's `provided_by` | Only the signer's chain could wait for a second word | Also the keys that the snapshot names as repeated |
| `checker/judge/readiness.py`: `provided_by` | The same | Also the chains of those who had provisioned the signer |

Both have had [an independent check](#the-independent-check).

## What it cost

- 32 bytes for each key, and none if the signer repeats nobody. `vouch_for_bundle` gives a `Vec<u8>`.
- An earlier release takes the facts of a bundle that names keys, but does not catch up from it. A second signature for it would have let a carrier cut the keys off.
- A device with no past also waits for a second word about those keys.

## The independent check

With real processes, a go-between's bundle that passed through two daemons gave no yes. `d65c0dc` took the facts of a bundle that names keys and did not catch up, and its own snapshots and bundles still confirm a device. The signature had another gap: [bug 330](bug-330-a-carrier-strips-a-snapshots-orphans.md).

**Both judges excuse more than the rule**, by reading. The simulator takes the keys from the snapshot itself. `readiness.py` counts a signer's own signers even after a second word or `declare-current`. Neither would notice a signer that names too many keys, which could only cause refusals.
They are as they were. `a_snapshot_names_only_the_keys_that_its_signer_still_repeats` now pins the keys before and after each.
