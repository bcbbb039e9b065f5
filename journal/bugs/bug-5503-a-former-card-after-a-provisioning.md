# Bug 5503: a former second folder makes a moved store pass for an old one

Status: fixed

**Found by** an independent check of the store's fixes, on real programs. The fix of [bug 4350](bug-4350-an-old-store-is-still-declared-current.md) bred it.

`never_restored` goes from one card to another, and the device is provisioned. Later its folder is copied, and at the same start the setting returns to the first card. That card speaks of the former store, so `declare-current` says that facts were lost, though none were.

The acknowledgement does not show which of two stores is the later. No fix was tried. The fix of bug 4350 stays, since it ends a wrong answer, and this is a refusal.

The marked test is `test_a_moved_store_returns_to_a_card_from_before_a_provisioning`.

## Fix

The fix of [bug 5502](bug-5502-a-store-that-is-renamed-and-comes-back.md) would have widened this to stores that are no copies. A folder's seal does show which acknowledgement is the later: a move carries that along, and then blanks the seal. So a move from a folder in use to a retired one drops the retired one's (`revocations/moving.rs`). If both are retired, or neither, the worse still counts. The marked test is unmarked.
