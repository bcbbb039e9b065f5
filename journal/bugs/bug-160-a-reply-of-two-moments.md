# Bug 160: the strict check asked for one moment for a roster and its conflicts

Status: fixed

**Found by:** [the check at `bf463621`](../checks/earlier-promise-checks.md#bf463621), once in 24,047 answers.

## How it showed

B8 was reported broken. A meeting brought 12 facts while a device answered. The reply had version 35, which the third of them replaced, and a conflict at version 7, which the eighth made.

## Cause

The judge was wrong. [The API](../../docs/api.md#the-privileged-questions) says that the conflicts are read just after the roster, and said so at `d65c0dc`. `judge/verdicts.py` knew that, and `strict_check.py` did not.

## Fix

`is_roster_of`, for B8 and B11: the conflicts may be those of a later state than the roster's.

## Test

`checker/tests/test_two_moments.py`. Its honest story failed with the old judge. The record of that check now has no alarm of B8, and every other count is as it was.

## Tests that were replaced

| it now allows | it still refuses |
| --- | --- |
| A roster of one state and the conflicts of a later one, both between the listings around the question | Conflicts of an earlier state, or of one after the next listing. A roster that was outdated before the question, a wrong member, and a conflict that is hidden or made up |

With every reply of the real record doctored, the old and the new judge raise as many alarms: 13,748 for hidden conflicts, and 14,943 for a lower version.

**An independent check found it as strict.** The daemon's route does read the two in that order, and the API's page at `d65c0dc` says so. In all 37,440 cases of up to four small states, `is_roster_of` accepts just a roster of one state with the conflicts of that or a later one.

## What it cost

Nothing in the library.
