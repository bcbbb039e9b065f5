# Bug 294: a revoked thief's orphans stop the import of an honest bundle

Status: open (stall). A file from a stranger can fill the room for facts that arrive ahead of their authors' enrollments, for good. Such facts are then refused as `too_many_pending`, unless they come together with those enrollments. An import also ignores allowances, so import only files that you trust.

**Found by:** an independent check of the fix of [bug 273](bug-273-bundles-leave-out-orphans.md).

That fix brought it.

## How it showed

A stolen admin revoked 1,001 puppets, and was revoked. With nobody at the terminal, `import` of the root's whole bundle then exits with 2, and a new device has not caught up. With `--yes` it has. Before that fix the import passed.
With 1,300 puppets an urgent bundle in a file fails in the same way, and so does an import by `d65c0dc`. Each keeps the honest revocation.

## Cause

The importer asks before it stores over 1,000 revocations of unknown keys, and the bundle now ends with the orphans that a meeting would offer.

## Fix

Revocations of unknown keys beyond the first 1,000 wait in memory for the end of the bundle, up to 4 MiB. If a trusted member has signed it, they are stored unasked, before the device counts as caught up. Otherwise the question comes then. An urgent bundle, which nobody signs, has 512 orphans at most, and counts the rest as left out.

## Test

`test_after_a_thief_has_revoked_1001_puppets` in `processes/revocations_cross/test_bundles.py` failed before, and has lost its mark. `test_only_a_good_signature_…` has the urgent bundle, and a missing and a spoilt signature.

## What it cost

A bundle that a thief has signed before its revocation is known can store 4 MiB more junk unasked, each time that a person imports one. An earlier release still asks.

## An independent check

With the real programs, a new device caught up unasked from a bundle with 1,500 revoked devices and 1,300 orphans. Two bundles in one command, and one that was cut short, showed [bug 363](bug-363-one-bundles-orphans-stop-the-next.md).
An urgent bundle still asks if over 1,000 of its keys are unknown to the importer, and up to 512 of those can be a thief's.
That is still open. `test_an_urgent_one_that_a_thiefs_orphans_take_past_the_limit` shows it with 600 honest revocations and 500 orphans, and is marked as expected to fail. Its control, with one orphan, passes.

## How it ended

The question guards against revocations that anyone can make. One that a trusted member has signed is not of that kind, and its notice never counted either. So those no longer count, and the orphans of an urgent bundle alone (512 at most) stay below the limit. A thief who is still trusted can so fill a disk by a bundle that a person imports, as it always could with notices. The marked test passes unchanged.

## On the real program

The question has ended, but the room for pending facts is still open to anyone. After 10,000 facts of a key that nobody has enrolled, an honest roster that comes ahead of its chain is refused as `too_many_pending`. The marked test is in `test_a_thiefs_share.py`. That an import ignores allowances is documented, and has no marked test.

**Why that stays.** A fact whose signer's enrollment is not held is the same bytes whether that enrollment will come or not. So a device that holds 10,000 of a stranger's cannot be told from one that holds 10,000 honest ones. It has acknowledged them, so it may drop none, and promise 7 bounds their room. What is left is to refuse, which loses nothing: the reason is true, and the fact is taken with its chain. Meetings are not affected. An independent check agrees, and saw such a fact taken beside a full room, also when its chain came behind it in one call. A share for each signer would not help, since keys cost nothing. But the refusal does not end by itself: `compact` frees no room.
