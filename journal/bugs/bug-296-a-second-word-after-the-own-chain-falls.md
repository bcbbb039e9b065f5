# Bug 296: the simulator faulted a due refusal, after a device's own chain had fallen

Status: fixed

**Found by:** an independent check, in seed 7202153 with wide damage.

## How it showed

`Lapse`: a device that had booted answered about a roster, and then refused as `unconfirmed` about its root.

## Cause

The judge was wrong. After a boot only the keys of the device's own chain need no second word. In between, its admin was revoked, and it lived on under a second sponsor in another root's tree. Its one witness lay below the first root, so the refusal was due, and its reason true.

## Fix

`has_left_branch` in the simulator's `checks/lapses.rs`.

## Test

That seed, in `seeds.rs`. It fails without the change.

## Tests that were replaced

| it now allows | it still refuses |
| --- | --- |
| `unconfirmed` about a key on a chain of the device's own that has fallen since the answer, if the device has a live chain without that key | Any other reason or key, and the same with no such fall or no such chain |

## What it cost

Nothing in the library.

## The independent check

It was read against `above_suspicion` and `own_chain`, and 400 fresh seeds with wide damage passed. The excuse is a little wider than the rule: it takes any of the device's chains that has fallen, where the library exempts only one. That was left.
