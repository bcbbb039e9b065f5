# Bug 271: `import` refused an honest bundle, with a false reason

Status: fixed

**Found by:** an independent tester of the clients and connectors.

## How it showed

A network had revoked 1,001 of its own devices. A new tablet was told that its whole bundle has over 1,000 revocations of keys that nobody has enrolled, though the bundle enrolls them all.

## Cause

The urgent revocations come first, before any enrollment. The importer counted each part alone, and counted a key again in each part that revoked it.

## Fix

The first part has about 500 revocations at most. The importer keeps the set of unknown keys, and strikes out those that a later part enrolls. Its question says when an honest bundle can raise it.

## Test

`WholeBundle` in `processes/revocations_cross/test_bundles.py`. It failed before, and its control passed.

## What it cost

A bundle that is cut short after its first part brings about 500 of the latest revocations, where it brought 5,000. The bundle of an earlier release, or of a store that was wiped, can still raise the question, since its revocations come first.

## The independent check

A whole bundle with 4,000 revoked devices was taken unasked, by this release and by `d65c0dc`. A thief's orphans still raise the question: bug [294](bug-294-a-thiefs-orphans-stop-an-import.md).
