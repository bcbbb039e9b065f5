# Bug 74: an answer lapses as unconfirmed

## How it showed

Seed 112000602 with `--wide-damage` fails `Lapse`, as one of 3,000 fresh seeds. After a power loss and one complete meeting, a device answers about a team's roster. Once an admin has dialled it, it refuses the same question as `unconfirmed`.

## Cause

Not traced, so it is not known whether the device or the check is wrong. The refusal is that of [bug 17](bug-17-coming-back.md). Seed 91001451 there looks alike, but its mend does not help this one.

## Fix

None.

## Test

`seeds::an_answer_about_a_roster_does_not_lapse_as_unconfirmed` in the simulator's tests is expected to fail.

## What it cost

Nothing, as nothing was changed.
