# Bug 1013: `rescue --yes` erased the key of an admin who had been handed over

Status: fixed

**Found by:** [an independent check](../checks/check-of-the-tools.md), on real processes. It was never released.

## How it showed

An admin consented to a successor, who accepted. The leaver's revocation reached her first, as it usually does, and `status` said to run `rescue`. With `--yes` that erased a key which every other device trusted, and with it the way to recover her team.

## Cause

The guard asked only whether the key was trusted on this device.

## Fix

It also holds if the key, or an unrevoked one above it, has consented to a successor who is trusted. To guard every cut-off admin would be simpler, but then each rescue would need `--give-up-key`, and people would learn to add it.

## Test

`test_yes_keeps_one_whose_handover_is_on_its_way` in `test_nothing_unseen.py`.
