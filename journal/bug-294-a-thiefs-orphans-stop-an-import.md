# Bug 294: a revoked thief's orphans stop the import of an honest bundle

**Found by:** an independent check of the fix of [bug 273](bug-273-bundles-leave-out-orphans.md).

**Open.** That fix brought it, and names it as a cost. The old bug was worse: a wrong yes, where this is a refusal with a cure.

## How it showed

A stolen admin revoked 1,001 puppets, and was revoked. With nobody at the terminal, `import` of the root's whole bundle then exits with 2, and a new device has not caught up. With `--yes` it has. Before that fix the import passed.
With 1,300 puppets an urgent bundle in a file fails in the same way, and so does an import by `d65c0dc`. Each keeps the honest revocation.

## Cause

The importer asks before it stores over 1,000 revocations of unknown keys, and the bundle now ends with the orphans that a meeting would offer.

## Fix

None was built. To carry fewer orphans would let a bundle vouch for a store that lacks some, which is bug 273 again. To ask less would let any bundle fill a disk for good.
The way is probably to take a bundle's orphans as a meeting does, within their room and with no question, once its signature has counted. That signature comes last, so it changes the order of an import.

## Test

`test_after_a_thief_has_revoked_1001_puppets` in `processes/test_bundles.py` is expected to fail. Its control has 999.
