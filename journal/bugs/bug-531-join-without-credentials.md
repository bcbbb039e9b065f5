# Bug 531: with `credentials` lost, `join` replaced an enrolled key unasked

Status: fixed

**Found by:** a tester of the operator's tools.

## How it showed

With `credentials` lost, `join` replaced the key without asking, even a root's. The request named no earlier key, so after the theft and revocation of the new one, the old one was still trusted, and the thief had it.

## Cause

A folder without credentials was taken for one that had never joined. [Bug 188](bug-188-lost-credentials.md) had changed only the other commands.

## Fix

`join` refuses if there is a store, or the second copy that a wipe leaves. It gives the other commands' cure: put a copy back, or `accept` a welcome. After that it asks, and names the earlier key.

## Test

`processes/nothing_unasked/test_lost_credentials.py`, which also follows the cure.

## What it cost

A key that has a store, but was never enrolled, needs a new folder once its credentials are lost. So does one that is to join after its `found` was killed.

## A folder with only its key

One that has lost the store and the second copy too cannot be told from that of a newcomer whose first command was killed, so `join` goes on. But it now refuses a root's key, and each request names the old key. That may have been an admin's, so whoever revokes the new key is only told of it.
The two tests `…_that_has_only_its_key` failed before.
