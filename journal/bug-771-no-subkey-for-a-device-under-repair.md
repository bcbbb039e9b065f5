# Bug 771: a device under repair was handed no revocation of a subkey, and no orphan

**Found by:** a tester of the core.

## How it showed
A carrier held one revocation: of a subkey that it had not enrolled, or of a device of which it had no live enrollment. It met a tablet under repair six times. Afterwards the tablet said yes for that key.

## Cause
The final revocations are those of enrolled admins and devices. A refuser asks for the others by name, but a device that cannot read its store can ask for nothing.

## Fix
The handover ends with those of the latest 224 stored revocations, of whatever key, that it does not have yet (`meeting/unreadable.rs`). They come last, so they push nothing out.

## Test
`test_under_repair.py`.

## What it cost
Up to 224 more revocations in such a call, within the limits that it had. They take places and bare keys in the hearer's spare, as part of the carrier's share.

## What is left
One with 224 later revocations behind it stays for a meeting after the repair, and a thief can make those. So may one that finds the places taken by the carrier's spare. A fair draw from all was not tried: it reads every mark for a caller that has shown no chain.
