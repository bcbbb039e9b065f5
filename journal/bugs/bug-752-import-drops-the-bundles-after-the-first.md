# Bug 752: `import` drops every bundle after the first in a file or pipe

Status: fixed

**Found by:** a tester of the clients and connectors.

## How it showed

`cat packet* | meetsync import -` took the first revocation, dropped the others and exited with 0.

## Cause

Whatever followed the end of a bundle was read as its attestation, and a bad attestation is only advice.

## Fix

`import` goes on with the next bundle, past zeros and white space. Anything else after a bundle's end is an error, unless it has the length of an attestation. The first fix looked only a kilobyte ahead and ignored what it did not know, and an independent check lost a revocation behind padding, in a text, and by one flipped bit. A valid attestation is passed over first, since it can name a key that a thief chose to look like a bundle's start. A ticket is still one bundle. A read that fails just after a bundle's end is now an error.

## Test

`JoinedBundles` and `Leftovers` in `test_relaying.py`.

## What it cost

A bundle that is cut inside its attestation, or followed by junk, now exits with 2 after its facts are stored.

## What is left

The second fix let junk behind one file keep the later files out. `import` now takes those, and then fails. The same goes for half a bundle behind a whole one, and the error names every such file and what else was refused (`test_broken_tail.py`). If a later file then fails too, the first is not named, as an independent check found: `test_the_next_file_is_cut_short_too` is expected to fail.
Leftovers that have exactly the length of an attestation pass for a bad one, which is only advice. To fail on every bad attestation would also fail a whole bundle with one flipped bit in its signature. `test_a_text_that_is_as_long_as_an_attestation` is expected to fail.

## How it ended

The special case is deleted: an ending is an attestation only if its signature holds, and anything else is an error. So a bundle with one flipped bit in its signature exits with 2 after its facts are stored, which is true and costs one more copy. Framing the attestation was the other option, but would have changed a frozen format and still left old bundles. An import that stops also names the earlier files with a broken end. Both marked tests pass unchanged.
