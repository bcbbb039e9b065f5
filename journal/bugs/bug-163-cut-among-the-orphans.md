# Bug 163: the judge took a meeting that was cut among the orphans for one that had left a span open

Status: fixed

**Found by:** running `checker/tests/test_real_run.py` again and again. It failed once in about 200 runs.

## How it showed

"No for an unknown key needs a complete meeting" was reported twice for one device. Its only recent meeting was reported as cut, since the witness was killed. The device lacked none of that witness's live facts, and its status said that it answers every question.

## Cause

[Promise 5](../../docs/behaviour.md#5-a-yes-needs-agreement) asks for "a meeting in the period that agreed on every span", and says that a cut meeting counts for what it agreed on. It said both at `d65c0dc`.
The judge took that to mean the outcome `complete`. But since [bug 13](bug-13-revocations-left-behind.md) the orphans are compared after the last span, and the outcome is `cut` until then. An orphan can only revoke, so it cannot turn that no into a yes.
The record does not show the messages. That the cut fell just there is inferred from the above.

The API's page and row D23 of the frozen promises shorten the rule to "a complete meeting". Neither was changed. If that is read as the outcome, the library must wait for the orphans here too.

## Fix

`may_be_cut_among_unattached_revocations` in `checker/judge/visits.py`.

## Test

`checker/tests/test_cut_late.py`. Its honest story failed with the old judge. The record now passes.

## Tests that were replaced

| it now allows | it still refuses |
| --- | --- |
| The denial of an unknown key after a cut meeting that counted, once the caller has every live fact and mark that the witness held. The called side was always judged so | The same while it lacks one, after a partial meeting or one that did not count, with the old release, or if the two were equal throughout. And catching up by any cut meeting |

**An independent check found that it is not as strict: the alarm was true.** With a relay that cuts the link at a chosen byte, `cdeb40f1` denies an unknown key after a meeting that it reports as `cut`, and `d65c0dc` never did.
So the inference above is right, and so is the reading of promise 5.3. But D23 is frozen as it is worded, and the old judge held the caller to the outcome. That is [bug 210](bug-210-a-cut-meeting-denies-an-unknown-key.md), which has been fixed.
**The change was taken out again with that fix**, and the test now demands the alarm. It covered one in ten to one in five of the cut meetings in three real records, and only if the caller then lacks nothing. It serves no other rule.

## What it cost

Nothing in the library. The judge no longer notices a device that denies after an earlier cut, if it happens to lack nothing. That answer is the witness's own, and the simulator's `Agreement` asks no more either.
