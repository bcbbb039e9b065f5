# Bug 250: without a manifest, a flipped bit cost a record of an earlier format

Status: fixed

**Found by:** an independent check of the fix of bug 55, in one of 39 stories with real daemons.

## How it showed

A store of the earlier release had two bits flipped and lost its manifest during its conversion. The repair gave up a fact, and said so. One bit and the manifest are enough, with no interruption.

## Cause

The search for a flipped bit in a record of format 12 or 13 is slower, so a repair makes it only if the manifest says that the log has such records. The empty manifest that stands in for a lost one said that it had none.

## Fix

That stand-in says that it may have some (`Manifest::in_place_of_lost`). The repair then notes what it really finds, as before.

## Test

`nor_if_the_manifest_is_lost_too` in `library/frozen/conversion.rs` flips a bit in each 199th byte of both earlier formats. It was seen to fail without the fix. The story with real daemons was not kept, and was not run again.

## What it cost

A repair without a manifest makes the slower search, at up to eight places of wider damage in a file.

## The independent check

A store of 20,000 facts that the earlier release had written, in format 13, was converted twelve times by a real daemon, with 10 to 18 kills in each. Four of those began with a flipped bit and no manifest. Each ended with the earlier release's own audit, digests and all.
Format 12 was run only by the library's tests.
