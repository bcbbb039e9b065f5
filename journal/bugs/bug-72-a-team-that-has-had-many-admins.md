# Bug 72: a team that has had many admins was silenced from outside

Status: open (stall). If a team has had over 256 admins, and also has over 256 roster versions in conflict above the one in force, a change elsewhere in the network can make a device refuse questions about that team. A complete meeting ends that, and so does one higher roster.

**Found by:** the history checker, in an independent check.

## How it showed

The history checker's `only stale devices refuse` failed in each of its four runs at `cca8ac9`. After a complete meeting, a device refused to name a team's roster as soon as a subtree elsewhere was full, or any key at all was enrolled.
It needed a conflict at the team's highest version, and over 256 admins whose scopes hold the team. Revoked ones count, so ordinary turnover is enough.

## Cause

The fix of [bug 14](bug-14-late-enrollments.md) asks whether a witness has spoken for those who signed the conflicting rosters, and looked for those admin by admin. Past the cap it asked the same of every enrollment in the network, on the belief that only a thief makes so many admins.

## Fix

Past the cap it reads the team's conflicts instead, and asks about one roster for each list of members (`device/late_enrollments.rs`). Two such rosters show that a conflict is real.

## Test

`a_late_enrollment_elsewhere_does_not_silence_…` in `thieves/witnesses/late_enrollment.rs` failed before. `but_a_late_admin_…` guards the refusal that bug 14 needs. [The history checker was run again](../checks/earlier-promise-checks.md).

## What it cost

Nothing that was measured. With over 256 versions in conflict above the one in force as well, the wide refusal remains.
By its code, a team past that cap is also refused while the disk has declined any revocation at all (`declined_admin`). That was so before, and was not tried.

## The independent check

Nothing broke. A late admin of a team with 300 former ones was still refused when its conflict lay below up to 297 honest ones, on both sides of the cap, and when its roster was the one in force below a conflict. Those tests were not kept. No test was replaced.

## What is left

`nor_one_that_also_has_many_versions_in_conflict` shows the wide refusal, and is marked. It takes over 256 admins and over 256 unsettled versions at once. One higher roster ends it, and so does a complete meeting. Without the cap, a thief's conflicts would make each question about that team read without bound.
