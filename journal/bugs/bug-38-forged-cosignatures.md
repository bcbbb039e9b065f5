# Bug 38: a forged cosignature was shown as a guardian's

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed
Anyone who saw a petition could write an answer in a guardian's name. The console said that enough had agreed, kept the answer, and then failed to revoke even with a real one.

## Cause
An answer was checked only inside the finished revocation. The plan that comes with it was not checked at all.

## Fix
`Device::is_genuine` checks the signature, that the signer is a guardian, and that the plan is that of an enrollment which is held. The console asks it before it shows or keeps an answer, and keeps the answers to different enrollments apart. The bindings have it too. `revoke --cosignature` names an answer whose signature is false, and does not count it.

## Test
`showing.test.js`: "a forged answer is not shown as a guardian's, and does not block the real one"; the library's `only_a_guardians_answer_to_a_true_plan_is_genuine`.

## What it cost
One signature check for each answer.

## The independent check
The change was read, and all 40 tests of `scripts/test-console` passed. No new attack was run.
