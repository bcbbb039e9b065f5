# Bug 179: a device took a subkey's chain for its own

Status: fixed

**Found by:** the simulator, in seed 175060159.

## How it showed

A provisioned device refused about its own admin as `unconfirmed`, and named its own root. In the library, such a device also said yes about a phone on that phone's word alone.

## Cause

A device [needs no second word](bug-17-coming-back.md) about its own chain, which was the first that it held. Its snapshot lacked its enrollment, and had one of the same key as a phone's subkey.

## Fix

If the first is a subkey's, the chain that it was opened with counts (`own_chain`).

## Test

`a_phone_that_once_had_the_key_as_its_subkey_…` in `thieves/never_stale/comeback/other_root.rs` failed without the fix. The seed passes. It was not run on real daemons.

## What it cost

Nothing. An independent check only read the fix. The given chain is what a wiped device goes by too. A device that is opened with no chain still takes the subkey's.

## A former sponsor

A snapshot that lacked a device's enrollment, and had a live one of its key as a device or an admin, still made that chain its own. The device then said yes for that sponsor's thief.

Now a device that has only a snapshot or a bundle in place of its past goes by the given chain, until its wait for a second word ends. `Device::credentials` keeps that chain meanwhile, while it is live, or a daemon would save the former sponsor's and start with it.
Always to take the given chain would be worse: a daemon saves its best chain, which a former sponsor can choose.

`nor_does_an_admin_that_once_had_the_key_…` showed it, and now also tries a higher role, the device's own root, and a restart with the saved credentials. It was not run on real daemons. An independent check only read it, but for a real device that joined as an admin during the wait, and was trusted.
The cost: a device that is promoted during that wait saves its new chain only afterwards.

Once the wait has ended, the first chain counts again. That sponsor has a live enrollment of the key, by its consent, and is then believed after a boot like [any admin of its own](bug-17-coming-back.md#what-is-left).
