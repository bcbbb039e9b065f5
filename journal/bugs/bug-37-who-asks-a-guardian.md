# Bug 37: a guardian was not told that the asker is revoked

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed
The thief of a revoked guardian showed a petition to another guardian. Neither the console nor `meetsync cosign` said a word, she agreed, and an honest admin fell for good.

## Cause
`Device::cosign` signed for any author, and a revocation is valid whoever of its signers is revoked.

## Fix
The library refuses, with `UntrustedAsker`, if the author is revoked or cut off. So it does if the author is unknown and no guardian of a key that is known, or the thief would ask with a fresh key and add its own cosignature.

It cannot refuse for good: a stolen admin can revoke the guardians below it first, and the facts then look the same. So a person may agree all the same, by naming the standing that she was shown: `cosign_even_if`, `even_if`, `--even-if`, or one more tick in the console. If the standing has become another by then, nothing is signed.

## Test
`showing.test.js`: "a guardian is told that the one who asks is revoked"; the library's `a_guardian_cosigns_for_an_untrusted_key_only_once_told_of_its_standing`; the program's `a_guardian_agrees_with_a_revoked_key_only_by_saying_so`.

## Tests that were replaced
`check_petition`, in the simulator's `fuzzing/ticket.rs`, expected every petition to be signed. It now expects a refusal exactly when `untrusted_asker` names a standing, and a signature always once that is named.

## What it cost
Cosigning reads the store, so it waits for a repair. A guardian who has not heard of the asker's revocation is not warned.

## The independent check
**A guardian whose disk had declined the asker's revocation still signed without a word.** So did one that had declined the revocation of a key above the asker. Both are now refused as `revoked` or `cut_off`, and as `unknown` where so many were declined that the device no longer knows which. The test is `declined::a_guardian_is_told_of_an_askers_revocation_that_its_disk_has_declined`, which failed first. A second check read the mend and ran that test, and found no fault.

The old `check_petition` did pin the bug. But the new one took its expectation from `untrusted_asker`, the function under test, and would have passed one that refused everybody or nobody. It now works that out from the standings.

A guardian who knows neither the asker nor the key to be revoked still signs, as [api.md](../../docs/api.md) says.
