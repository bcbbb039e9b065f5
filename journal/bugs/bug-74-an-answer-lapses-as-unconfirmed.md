# Bug 74: an answer lapses as unconfirmed

Status: fixed

**Found by:** the simulator, in a fresh seed.

## How it showed

Seed 112000602 failed `Lapse`, as one of 3,000 fresh seeds. After a power loss and one complete meeting, a device answered about a team's roster. Once an admin had dialled it, it refused the same question as `unconfirmed`.

## Cause

The device was wrong. The admin was new to it, and as a witness became [a suspect](bug-17-coming-back.md). A suspect whose enrollment no other witness has seen matters to a team only if a roster from its subtree does.
To find that out the device listed the team's admins, and took a list over its cap for a yes. The seed draws a small cap. With the usual 256, it takes a team that has had [many admins](bug-72-a-team-that-has-had-many-admins.md), or a thief.

## Fix

It now looks at the rosters on which the answer rests: the one in force, and the conflicting ones above it. That is the list that [bug 14](bug-14-late-enrollments.md) uses, and it needs no list of admins (`deciding_rosters`).

## Test

The two tests of that seed in the simulator's `seeds.rs`, which were expected failures. Its trace is the same up to the old failure. `seals/boots.rs::meeting_one_more_admin_than_are_listed_does_not_end_the_answers_about_a_team` stages it with no seed.

## What it cost

Nothing.
