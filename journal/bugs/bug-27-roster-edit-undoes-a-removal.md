# Bug 27: a roster edit undid a confirmed removal

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed

Two `roster remove` commands at once both exited 0, and one of the keys stayed allowed (53 times in 80). The same happened if a removal came by a meeting while a rescue asked its question, or while the console sent its request. Two calls of the library could also take one version, and put a device's own rosters in conflict.

## Cause

The members were read early, and the version was chosen late. So an old list got a version above the change that it had never seen.

## Fix

`Device::roster_to_edit` gives a `Basis`: the hash of the version and members in force, and of the conflicts above them. `Device::edit_roster` takes it back, and compares it again inside the write transaction that stores the roster, where no meeting can come between. It checks there too that the signer is still live, and just before that the device is still fresh. The version alone would not do: a revocation can put other members under the same one.

The key signs outside the store's lock, since a key store may ask a person, and revocations must not wait for that. A second lock gives one device's rosters their turns.

`roster sign`, `add` and `remove`, `enroll`, a rescue, `enroll-all` and the console all name their basis, and the bindings have both calls. A command that has shown nobody anything makes its edit again. Otherwise it fails with `changed`.

## Test

`library/device/rosters.rs`, `library/answers/versions.rs`, `processes/right_roster/test_roster_edits.py` and the browser's `showing.test.js`. Eight edits at once run through the library (`rosters.rs`), the program (`cli/conflicts.rs`), the console's API (`cli/console.rs`) and Python (`test_bindings.py`).

## What it cost

A new field, `basis`, and a new error, `changed`. The team's roster is looked up once more while the store is locked. A thief who is an admin of the team can lengthen that, within its allowance, and can make edits fail by signing rosters, until it is revoked.

`sign_roster`, and `POST /v1/rosters` without a basis, still mean "exactly these members". An app that builds an edit on them can undo another's change, and their documents say so.

## The independent check

The reproductions fail with the program of `d65c0dc`, and pass now, as do the eight edits at once by all four ways. Every command and the console's page name a basis. Only an app that calls `sign_roster`, or posts none, can still replace a list that it has not read.

**One more way to undo a removal was found.** An admin whose device had been handed over signed a new roster under the leaver's chain only, and copied it later. If she was stale, or the device was switched off at once, the leaver's revocation came first, and the member was back, although `handover status` had said yes. Such a device now signs a roster under all its live chains in one commit, at one more signature for each. `a_removal_after_a_handover_outlasts…` in `library/device/handover.rs` failed before that. A second check gave her 100 further chains: she signs 16 copies, they make no conflict, and the removal outlasts the leaver (`a_roster_under_any_number_of_chains…`). An enrollment that is signed at such a time still falls with the leaver, and its key needs a rescue.
