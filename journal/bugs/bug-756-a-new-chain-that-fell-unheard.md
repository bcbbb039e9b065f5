# Bug 756: a device whose new chain falls before it has heard goes on saying "not enrolled"

Status: open (cost). If a key above a new device is revoked before the device has received its own enrollment, the device reports that it is not enrolled, when in fact it is cut off. Rescue it under a trusted admin.

**Found by:** the check of the frozen promises, in one of 200 stories (`stories.py`, seed 5260084).

## How it showed

A device asked for a new key, and its sponsor enrolled that. A key above the sponsor was revoked before the device got the enrollment. In the story, a full subtree had kept it out.
The device was then refused everywhere, kept its old secret, and advised meeting the sponsor. No answer was wrong.

## Cause

The device has no chain to show, so a peer treats it as a stranger, and tells it nothing.

## Why it stays open

No fix was tried. A peer would have to send a cut-off chain to a key that it refuses, which is a change of the protocol. A second `rescue` under a trusted admin cures it, and erases the old secret.

## Test

`test_a_device_whose_new_chain_fell_before_it_heard`, which is expected to fail.

## How it ended

The old secret is erased at once, and `status` names a new rescue as the cure. The device still cannot learn that it is cut off: see [one secret](../decisions/one-secret.md).

## On the real program

Still open: after a refused meeting with the root, its standing is not `cut_off`. It is if the device had its welcome. The marked test is in `test_fallen_unheard.py`.
