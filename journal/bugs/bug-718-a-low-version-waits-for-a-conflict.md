# Bug 718: `handover accept --yes` copies a thief's low version, which a later conflict puts in force

Status: fixed

**Found by:** reading the fix of [bug 632](bug-632-a-thiefs-conflict-is-copied-unseen.md).

## How it showed

Another admin had signed version 2. The leaver's thief signed a version 1 with a key of its choice, and `handover accept --yes` copied it. After the leaver's revocation an honest conflict came in version 2, and that key was allowed.

## Cause

`Trust::adds_to_anothers_roster` passed over an admin who had a higher version that was not in conflict ([bug 564](bug-564-a-thiefs-low-version-passes-unseen.md)). Any version can come into conflict later.

## Fix

An admin is passed over only if she has signed that very roster herself. Otherwise the team is among the `widened`, whatever the versions, so `--yes` refuses and the question points it out.

## Test

`test_a_low_version_and_an_honest_conflict…` in `test_handover_gaps.py`. It failed before.

## What it cost

If another admin has removed someone whom the leaver once listed, a person must read the plan and accept, or a program must use the API. The leaver's honest roster looks just like the thief's.

## What is left

An independent check found that `--yes` still copies a thief's replay of another admin's old roster, which comes into force if that admin is revoked. No fix was tried. That case and the refusal of an honest history are expected to fail in `test_accepting_unseen.py`. The refusal's first text said falsely that the leaver had added members.

## Since then

[A handover now copies everything or refuses](../decisions/whole-handovers.md), and `--yes` signs no roster.
