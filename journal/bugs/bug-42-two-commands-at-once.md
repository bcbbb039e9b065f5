# Bug 42: two commands at once lost a key, or nicknames

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed

Two `rescue`s printed two requests, and the secret of one was in no file. Eight `enroll`s kept only some of their nicknames, and one that was asking put back a nickname that had been changed meanwhile.

## Cause

With a daemon running, no command held a lock between reading a file and replacing it.

## Fix

`join`, `rescue` and `key --passphrase` hold `keys.lock`. Nicknames are read, changed and written under `names.lock`, which is never held during a question. `enroll` leaves alone a nickname that has changed since it read them, and warns.

## Test

`test_folders.TwoRescuesAtOnce`, and the two tests of nicknames in `test_enrolling.py`.

## What it cost

Two empty files. A second `join` waits ten seconds for the first, and then says that the folder is in use.

## The independent check

The reproductions pass. Three `join`s at once, to three sponsors, beside a running daemon, lost no key in six rounds.
