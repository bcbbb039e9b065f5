# Bug 514: revoking a tablet that had moved did not name its new key

Status: fixed

**Found by:** a tester of the operator's tools.

## How it showed

A tablet moved to another admin, and was stolen before its old key had revoked itself. `revoke tablet` reported success, and said nothing of the new key, which stayed trusted. The revoker held the new sponsor's fact of kind 8.

## Cause

Those facts were only searched from the new key to the old.

## Fix

`Device::later_keys` reads them for every admin, cut off or not, and follows the old key's signatures forward. Sibling subtrees take turns, so a flood gets only its share of the 65,536 reads, and the answer says if it was cut short. `revoke`, its paper, the console and the bindings name those keys. None is revoked unasked, since the old key's thief can sign for anyone's.

It cannot name a key of which this device has not heard. Bugs [566](bug-566-a-paper-from-before-a-move.md) and [567](bug-567-the-new-key-of-a-tablets-subkey.md) widened the search.

## Test

`device/later_keys.rs` in the library's tests, `test_revoking_the_old_key_names_the_new_one_…` in `processes/nothing_unasked/test_earlier_keys.py`, `revoking a tablet that has moved…` in `browser/showing.test.js`, and `test_the_later_keys_…` in the bindings. No test reaches the limit of reads.

## What it cost

One read for each admin and each notice, after the revocation is in force; not measured. One more route in the API.
