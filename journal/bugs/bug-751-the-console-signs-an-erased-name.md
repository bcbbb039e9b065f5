# Bug 751: the console signs a name that the admin has erased

Status: fixed

**Found by:** a tester of the clients and connectors.

## How it showed

A request asked for a label with a person's name. The admin emptied the field and added the device. The enrollment had the erased name, for good.

## Cause

An empty field left out `--label`, and `enroll` falls back on the request's label or the old key's.

## Fix

The page refuses an empty field if there is a label to fall back on.

## Test

`a name that the admin has erased is not signed` in `keys-left.test.js`.

## What it cost

Such a device needs some label, such as an asset tag.
