# Bug 1012: a removed device came back unflagged under its earlier key

Status: fixed

**Found by:** [an independent check](../checks/check-of-the-tools.md), on real processes.

## How it showed

A device moved, and its admin swapped its keys and then removed it. Another admin, out of range, signed higher versions that still had the old key. That key was allowed, and nothing was flagged.

## Cause

A new key answered for the old one's removal, but not the other way round. The undone swap was no longer flagged either, since the new key was last dropped.

## Fix

An edit that drops a key also drops its device's earlier keys, unless the roster lists them. As with a swap, the signer looks the link up, so no flag depends on the order of arrival.

## Test

`test_by_a_list_that_has_the_devices_earlier_key` in `test_nothing_unseen.py`.
