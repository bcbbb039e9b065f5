# Bug 757: an output file that exists is noticed only after the act

Status: fixed

**Found by:** a tester of the clients and connectors.

## How it showed

`verify --out FILE` spent the request's challenge, and then failed because the file was there. `--json enroll --qr-file FILE` enrolled the key and printed only an error.

## Cause

The file was first opened when there was something to write.

## Fix

Both make the file and remove it again before they do anything. An independent check got past the first fix, which only looked at the name. `revoke` still goes ahead and warns, since nothing may hold up a revocation.

## Test

`test_taken_names.py` and `FileThatCannotBeMade`.

## What it cost

Nothing.

## What is left

On a disk that takes an empty file but not the image, `--json enroll --qr-file` still enrolls and prints only an error. Running it again finishes. No fix was tried, and `test_a_disk_that_takes_only_an_empty_file` is expected to fail.

## How it ended

`enroll` now prints its result, and only warns that there is no image.
