# Bug 2024: an app's rescue took a revoked sponsor's invitation, or another network's

Status: fixed

**Found by** an independent check of the clients. **Fixed.**

## How it showed

`Signer.request` revoked the subkeys and returned a request that nobody could grant. The app then erased its key.

## Cause

Four guards were only in the program: a fallen sponsor, another network, the device's own invitation, and an unrevoked root.

## Fix

They are in `Device::plan_move` and `Invitation::sponsor_in`, and the copies in the program and the console are gone. The bindings also revoked the subkeys before the key stores had signed, so a cancelled signature ended them for nothing. They now sign, plan again, and then revoke.

A request carries only 1 KB of those revocations, and the guide could be read as telling a moved app to start a new folder, which would strand the rest. It now says to keep the folder, and a test shows that they then all cross.

## Test

`test_giving_up_a_key.py`.

## What it cost

`/v1/move-plan` and `plan_move` refuse those moves. An app that does not pass its `device` still gets no guard, since only the store knows any of this.

`test_nor_if_the_app_leaves_its_device_out` showed that.

## Since then

Without its `device`, an app must now give the old key's `last_request`. That shows that the key is no root, and which network it is in. Only the store knows of a fallen sponsor, so that guard still needs the device. An app that gave neither is refused until it gives one. The test has lost its mark, and two others now pass their device.
