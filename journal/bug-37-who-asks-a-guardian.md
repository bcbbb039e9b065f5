# Bug 37: a guardian was not told that the asker is revoked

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
