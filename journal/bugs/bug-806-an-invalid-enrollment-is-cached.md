# Bug 806: an invalid enrollment is cached, and what its key signs is stored as valid

Status: fixed

**Found by:** the simulator (seed 75017022 at the time).

## How it showed
A device stored a roster whose signer had no valid enrollment. In the test, a stolen tablet enrolls an admin of the whole network, and that admin's roster for another region is stored.
It needs a device whose spare has dropped a revocation or has a mark, and the invalid enrollment must be handed to it ahead of its chain, so that it is pending.

## Cause
For such a spare, each meeting goes through the new records of the log, to find the subtrees of the dropped keys (`ingest/declined.rs`). That includes a pending record whose `via` has come since, also if it then proved invalid. Reading its chain put it in the cache of enrollments, and whatever is there counts as held and valid.

## Fix
A pending record is never cached (`store/view.rs`). One that proves valid gets a second record, which is.

## Test
`an_invalid_enrollment_that_was_pending_gives_no_rights_after_a_meeting` in the simulator's `found/disks.rs`.

## What it cost
Nothing. A store that has already taken such a fact is not searched for it: wipe that store.

## What an independent check found

It showed the bug on real processes (`test_a_puppet_signs_no_roster`), and found no other way into the cache in twelve cases.
But `ingest/declined.rs` still reads the chains of pending records. If such an enrollment's `via` turns out to be a roster, a sound store is called damaged, and answers nothing until it is repaired and has met a peer. No fix was tried. `test_its_via_turns_out_to_be_a_roster` is expected to fail.

## With the home
The false report of damage needed the spare. Its test passes, also while keys are doubted: see [the restated tests](../checks/home-tests.md#the-tests-of-real-processes).

## Both remainders are fixed

`ingest/declined.rs` went with the spare, and the false report of damage with it. [The migration](../decisions/format-15.md#checking-the-facts-again) cleans a store that took such a fact.
