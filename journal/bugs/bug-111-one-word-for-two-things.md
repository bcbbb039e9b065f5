# Bug 111: declaring a moved folder current brought revoked keys back

Status: fixed

**Found by:** an independent check of the fix of bug 2.

## How it showed

A daemon was handed 4,400 revocations during a repair, kept only a mark for the last, and refused as it should. After `declare-current` it said yes for those keys.
That command is advised after a move or a boot. Its help and its question spoke only of wipes and restores.

## Cause

One word of the operator's stood for two things: that the folder is no old copy, and that the dropped revocations have been handed in again.

## Fix

`declare_current` leaves the mark. `declare_handed_in_again` ends it, and does nothing else (`declare-current --handed-in-again`, `POST /v1/declare-handed-in-again`).
The refusal names that, and also the cure for a bare key whose revocation nobody has any more: to revoke it anew.

## Test

`processes/test_spare.py::MoreThanItCanName`, and `thieves/spare_overflow.rs::declaring_it_current_does_not_end_the_mark`. Both were seen to fail without the fix.

### Tests that were replaced

`beyond_its_share_of_keys_…` and the simulator's cure of a crowd make the new call, and assert the same. The simulator no longer takes that cure for a second word. An independent check found the test as strict as before, and the simulator stricter. It read the fix and reran its tests, and found no fault.

## What it cost

One more call in the library, the bindings and the API. The word itself still cannot be checked: the device does not know what it has dropped.

## On the real program

**Fixed.** `declare-current --yes` confirmed a store that was put back beside its newer second copy. A store that lacks a revocation of that copy has now [noticed a loss](bug-2504-a-damaged-store-is-declared-current.md). The test in `test_taken_on_trust.py` is unmarked. One that lacks none looks like a store that was moved.
