# Bug 151: the console revoked an admin's old key with no word of her new one

Status: fixed

**Found by:** an independent tester of the clients and connectors.

## How it showed

An admin moved, and her tablet was stolen. Her former coordinator's console revoked the old key, and said that it no longer trusted the device. The key on the tablet stayed trusted.

## Cause

The page warned only of a key that is cut off. An admin's old key [stays trusted](bug-28-a-revoked-tablet-holds-a-trusted-key.md), and only the command said so.

## Fix

The page gives that warning for a trusted admin who is no root, and offers the other trusted keys with her label.

## Test

`an admin's old key does not pass for her stolen tablet` in `browser/showing.test.js`. It failed before, and the tester's own case passes now.

## What it cost

The warning is shown for every such admin, since no fact links her keys. It leaves the choice to a person, and finds no new key that has another label.

## The independent check

By reading only, and it found nothing.
