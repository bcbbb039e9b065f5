# Bug 101: an orphan that a full disk declined was forgotten

Status: fixed

**Found by:** reading the fix of bug 13 beside the spare.

## How it showed

A device with a full disk asked for an [orphan](bug-13-revocations-left-behind.md), and could not store it. The meeting was cut, and said why. Once there was room, a witness that had not heard brought a live enrollment of that key, and the device said yes.

## Cause

Orphans are stored by a way of their own, which did not use the spare.

## Fix

They wait there like a revocation that was passed over with its enrollment (`note_declined_unattached`), on the account of the key's subtree, or else the signer's. No yes rests on the key meanwhile.

## Test

`thieves/revocations_cross/carried/declined.rs`. The first test failed without the fix. The second floods the spare with orphans.

## Tests that were replaced

`checker/judge/travel.py` allowed an orphan to be stored only beside a meeting. It now allows it at any time after a disk was tight or damaged, as for the other revocations that wait in the spare.

## What it cost

Each time that a disk fills, up to 256 orphans can be stored afterwards beyond their signer's room.

## What is left

A device stops asking after the first 128 of which it could store none, and the meeting is cut. An orphan of which it knows neither the key nor the signer is not kept, since any thief could fill the spare with those, and so make it catch up again. Both come with the next meeting with a holder.

## Independent check

On real daemons, a tight disk declined 100 orphans, signed by an admin or by the root. Then came a restart, alone or with a provision, a compaction or the loss of the store, and a peer that had only the enrollments. Every key that was asked about got a no.

The change to `travel.py` was wider than its reason: it excused an orphan on a device that had never met a peer that swaps them. It now asks for such a meeting, at any earlier time.
