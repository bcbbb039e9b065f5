# Bug 2554: `--json revoke --preview` named none of a device's other keys

Status: fixed

**Found by** an independent check of the tools' fixes. **Fixed.**

## How it showed

The cure of [bug 2041](bug-2041-a-partial-admin-misses-a-new-key.md) told a script nothing of a stolen tablet's new key.

## Cause

`--json` prints no advice.

## Fix

They are logged as warnings, as after an import. The JSON is unchanged: `/v1/later-keys` and `/v1/earlier-keys` have the lists.

## Test

`test_a_preview_for_a_script_names_the_new_key_too` in `test_lacking_facts.py`.

## What it cost

Such a preview makes those two searches.
