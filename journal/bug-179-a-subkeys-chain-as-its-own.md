# Bug 179: a device took a subkey's chain for its own

**Found by:** the simulator, in seed 175060159.

## How it showed

A provisioned device refused about its own admin as `unconfirmed`, and named its own root. In the library, such a device also said yes about a phone on that phone's word alone.

## Cause

A device [needs no second word](bug-17-coming-back.md) about its own chain, which was the first that it held. Its snapshot lacked its enrollment, and had one of the same key as a phone's subkey.

## Fix

If the first is a subkey's, the chain that it was opened with counts (`own_chain`).

## Test

`a_phone_that_once_had_the_key_as_its_subkey_…` in `thieves/comeback/other_root.rs` failed without the fix. The seed passes. It was not run on real daemons.

## What it cost

Nothing. An independent check only read the fix. The given chain is what a wiped device goes by too. A device that is opened with no chain still takes the subkey's.

## What is left

A snapshot that lacks a device's enrollment, and has a live one of its key as a device or an admin, still makes that chain its own. That needs the key's consent to that sponsor (`nor_does_an_admin_that_once_had_the_key_…` is expected to fail).
It is not forced. Always taking the given chain was not tried: a daemon saves its best chain, which a former sponsor can choose.
