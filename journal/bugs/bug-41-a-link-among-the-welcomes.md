# Bug 41: a link among the welcomes destroyed the admin's key

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed

A stick held `t1.welcome`, a link to the admin's `secret.key`. `enroll-all --welcomes` wrote the welcome over that key.

## Cause

The file was opened by its name, which follows a link.

## Fix

The name is removed, and a new file is made. That fails if anything has taken the name meanwhile.

## Test

`test_a_link_among_the_welcomes_does_not_destroy_the_secret_key`, in `test_enrolling.py`.

## What it cost

Nothing that was noticed.

## The independent check

The reproduction passes. `export`, `export --urgent`, `snapshot` and `--qr-file` were each given a link to the secret key, to nothing and to the device's folder. All refused, and wrote nothing.
