# Bug 162: the judge held a status against a refusal that a revocation had caused since

Status: fixed

**Found by:** running `checker/tests/test_real_run.py` again and again. It failed in 2 of the first 33 runs.

## How it showed

"The status agrees with the questions" was reported: a status said that every question is answered, and a third of a second later one was refused as `enrolled_since`, for an enrollment that the device had held at the status.

## Cause

The judge was wrong, both times. The enrollment had come after the meeting with one witness, and only a second witness had spoken for it. Between the status and the question, the device learned that the second was revoked.
What was left was the older meeting, so the refusal was due and its reason true. The judge knew that a revocation can overtake a status, but only with the reason `witness_untrusted`.

## Fix

`may_have_lost_its_witness` in `checker/judge/reasons.py`.

## Test

`checker/tests/test_all_clear.py`. Its honest story failed with the old judge. Both records now pass.

## Tests that were replaced

| it now allows | it still refuses |
| --- | --- |
| `enrolled_since` after such a status, if a recent witness that can have spoken for the enrollment has been revoked or cut off since the status, and a recent meeting with another may have begun before that enrollment came | The same with no revocation, with that of another key, with one from before the status, with no other witness, or for an enrollment that is older than the meetings. And any other reason |

**An independent check found it too wide, and narrowed it.** It also excused the fall of a witness whose meeting had ended before the enrollment came. That one cannot have spoken for it, so the status was false, and the old judge said so.
Now the device must have been able to hold an enrollment of the key by the end of that meeting. The doctored story `d brought it` fails without that, and both real records still pass.

**A second independent check accepts the narrowing.** It only takes excuses away, and its test fails without it. Three honest stories pass, and two in which the enrollment came after the meeting are refused, whichever side called.
**It found the excuse as a whole still wider than its cause**, by these two doctored stories. Both are now reported (`has_counted`, `is_void`), and are in the test, which fails without that:

- The other witness calls again after the enrollment came, so its word is no longer the older one. If the device itself makes that call, another rule still reports the refusal.
- The meeting with the fallen witness was cut and did not count, so the status was false.

## What it cost

Nothing in the library.

## The soak

On a machine with two to four times as much work as cores. Each mend was put in while the runs went on.

| what ran | runs | failed |
| --- | --- | --- |
| `test_real_run.py`, release build of `95311961` | 185 | 2: this bug, both among the first 33 |
| The same, with a debug build of a few commits later | 57 | 1: [bug 163](bug-163-cut-among-the-orphans.md) |
| The same release build, with six times the cut links, four times the time limits and three times the wipes, and all the mends | 70 | none |
| All of `checker/tests`, before bug 163's mend | 12 | 2, since the copy that they ran from lacked the model's cases. Their other tests passed |
| 60 s with disks that fill, and 60 s mixed with `d65c0dc` | 3 each | none |
| Later, `test_real_run.py` with a release build of `cdeb40f1` | 200 | 2: [bug 211](bug-211-caught-up-during-the-second-round.md), which is the library's, and [bug 212](bug-212-a-new-devices-witness-falls.md), the judge's |
| `test_endings.py`, with that build | 10 | none |
| `test_real_run.py` with a debug build of `54f717a4`, which has bug 211's fix | 120 | none |

The changes to the judges, each with its independent check in its file: `is_roster_of` ([bug 160](bug-160-a-reply-of-two-moments.md)), `notices_whose_via_came_back` ([bug 161](bug-161-a-via-that-came-back-unseen.md)), `may_have_lost_its_witness` (here) and `may_be_cut_among_unattached_revocations` (bug 163).

**One more false alarm may be left, by reading only.** Beside a full subtree, a device catches up after the first round of orphans. If the link goes in the second round or in the survey, the report says `cut`, and the judge lets no cut meeting catch its caller up.
No run showed that, and the same check found [bug 100](bug-100-caught-up-before-the-orphans.md), so it was not loosened.

## A third independent check

It accepts `has_counted` and `is_void`, which only take excuses away. Three new runs of real daemons, of 70 s each with the test suite's faults, had no violation.
This bug's case is too rare for that to say much, so it held both premises against the whole of those records. Of 875 refusals as `enrolled_since`, 385 followed a meeting that `has_counted`, and the key was never certainly enrolled before that meeting.
84 statuses followed only void meetings, and all were stale.
