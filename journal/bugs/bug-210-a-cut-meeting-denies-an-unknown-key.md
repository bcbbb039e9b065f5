# Bug 210: a meeting that is cut among the orphans lets a device deny an unknown key

Status: fixed

**Found by:** an independent check of the judge's change for [bug 163](bug-163-cut-among-the-orphans.md).

The fix of [bug 13](bug-13-revocations-left-behind.md) brought it.

## How it showed

A tablet that has just started meets the root, which holds an orphan that it lacks. A relay cuts the link after a given number of the root's bytes, and the tablet is asked about a key that nobody has enrolled.

| build | cuts | `cut`, and refuses | `cut`, and **denies** | `complete`, and denies |
| --- | --- | --- | --- | --- |
| `d65c0dc` | 78 | 25 | 0 | 53 |
| `cdeb40f1` | 78 | 36 | 12 | 30 |

With a roster as the only difference, none of 157 cuts showed it, in a build that had bug 13's fix.

That broke [frozen promise D23](../../verification/checker/frozen-promises.md) and [point 4 of the API's promises](../../docs/api.md#what-the-responses-promise): a no for an unknown key needs a complete meeting. The API's page defines `complete` as an outcome, and the judge held the caller to that at `d65c0dc`.
[Promise 5.3](../../docs/behaviour.md#5-a-yes-needs-agreement) asked only for every span, and held.

**The no is still the witness's own answer.** All its live facts have crossed, and an orphan can only revoke. What is wrong is that the device answers where it was promised to refuse.

## Cause

`support_for_everything` in `device/answers.rs` took an agreement that covers every span. Since bug 13's fix the outcome also waits for the orphans, and the agreement did not.

## Fix

The denial, and the status that says that every question is answered, ask for an agreement that `is_whole`: it covers every span, and is exhaustive. Since the fixes of bugs 211 and 217 that is so only after the last round of orphans.
An agreement that is not whole neither replaces a whole one of an earlier meeting, nor pushes it out when there are too many.

## Test

`UnknownKey` in `processes/same_facts/test_cut_links.py`, which was expected to fail, and is unchanged. `one_that_was_cut_among_the_orphans_…` in `device/agreements.rs` is new.
The history checker's excuse is gone, so it judges as at `d65c0dc`. `checker/tests/test_cut_late.py` now demands an alarm for the story that was excused.

## What it cost

A device that has had no complete meeting in the period refuses to deny an unknown key until the orphans have crossed, or while its peer's disk is too full for them. [Bug 145](bug-145-a-flood-of-names.md) can make that several meetings on a very poor link. No other answer waits.

## The independent check

The fix was read, and `UnknownKey` was run again. After one meeting with a daemon of `d65c0dc`, a device that held 100 orphans denied an unknown key, and so did the other. The history checker has only become stricter.
