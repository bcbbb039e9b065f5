# Bug 641: the judge said that cut-off facts came from a peer, when they had been pending

Status: fixed, in the judge

**Found by:** the independent check of the frozen promises, at `2eec464e`.

## How it showed

The plain run had 25 alarms, all of one process. It had lost a file of its log, and thousands of its facts waited. A meeting brought an enrollment, and most took effect. The 25, which a revoked admin had signed, followed 0.3 s later.

## Cause

The judge was wrong, as in [bug 640](bug-640-the-judge-and-a-large-release.md). It took a pending fact for a peer's unless what it names came between the same two listings.

## Fix

It also allows for a name that came earlier in the same run, together with 512 KB or more. So a peer could bring such a fact unnoticed, but only one that may have been pending there. An independent check found that acceptable, though the excuse lasts for the whole run, and could end at the next question.

## Test

`test_what_follows_so_was_not_taken_from_a_peer` in `checker/tests/test_overdue.py` fails without the fix. It also shows that the judge still objects after a smaller commit, and to a fact that was not pending.
