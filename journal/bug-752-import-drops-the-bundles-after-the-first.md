# Bug 752: `import` drops every bundle after the first in a file or pipe

**Found by:** a tester of the clients and connectors.

## How it showed

`cat packet* | meetsync import -` took the first revocation, dropped the others and exited with 0.

## Cause

Whatever followed the end of a bundle was read as its attestation, and a bad attestation is only advice.

## Fix

`import` goes on with a bundle that begins within a kilobyte of the end of the last. A valid attestation is passed over first, since it can name a key that a thief chose to look like a bundle's start. A ticket is still one bundle. A read that fails just after a bundle's end is now an error.

## Test

`JoinedBundles` in `test_relaying.py`.

## What it cost

Nothing measurable.
