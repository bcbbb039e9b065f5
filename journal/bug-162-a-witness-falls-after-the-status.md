# Bug 162: the judge held a status against a refusal that a revocation had caused since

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
| `enrolled_since` after such a status, if a recent witness has been revoked or cut off since the status, and a recent meeting with another may have begun before that enrollment came | The same with no revocation, with that of another key, with one from before the status, with no other witness, or for an enrollment that is older than the meetings. And any other reason |

The change has had no independent check.

## What it cost

Nothing in the library.
