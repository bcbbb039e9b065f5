# Bug 99: a device stopped doubting a root once it was left with a chain under that root

Status: fixed

**Found by:** the simulator, in a fresh seed.

## How it showed

At `689c486`, seed 140004116 failed `CatchingUp`: "it trusts … on the word of that branch alone". An admin that had lost facts had met only one other root's branch. It got a second enrollment there, its own root was revoked, and it said yes for the other root.
That yes was true, but would be wrong if that root were stolen and the device had forgotten it. The library was wrong, and needed less than the seed had: any revocation on the device's first chain did it, and one meeting.

## Cause

A device does not doubt its own root. It took that from its best live chain once the first was cut off, and the thief of a former sponsor can make such a chain from an old consent.

## Fix

Its own root is that of the chain with which it was opened, live or not (`Device::own_root`).
The daemon keeps those credentials up to date, so a restart would have undone that. `Device::credentials` therefore gives a device that has lost its past no chain under another root until it is confirmed.

## Test

`thieves/never_stale/comeback/other_root.rs`. Its first three tests failed without the fix, and the other two show the cures. The seed's story has changed with the meetings' salts, so it shows nothing any more.

## Tests that were replaced

| test | why | now |
| --- | --- | --- |
| the simulator's `must_be_confirmed_by` and `may_be_cleared` | They took the root of the live chains for the device's own | The root of the chain that it is opened with. A new root need no longer confirm, and the first must although the device has other chains |

## What it cost

A device that is wiped while it is handed over to another root, and has no whole second copy, refuses about that root's branch until it meets a witness outside it, or takes a snapshot and is declared current. So does one whose app never saves its new credentials.

## What is left

A device that is opened with no chain of its own key takes the first that it holds, which a thief may have brought. After a boot, the best live chain is still exempt from the wait for a second word: those are [limits of bug 17](bug-17-coming-back.md#what-is-left).

## The independent check

With real processes the fix held against a meeting, a bundle and a restart. It [broke through a snapshot](bug-171-a-snapshot-makes-a-root-its-own.md). In the library, a device with no chain and one from an image do say yes, and `other_root.rs` now has both as expected failures.
The simulator's two rules were read. With no chain, or one root, they are the old ones. Otherwise they demand of the given root just what they demanded of the live one, and excuse no other root. So they are as strict.
