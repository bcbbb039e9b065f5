# Bug 390: a revoked thief's dead keys cost every meeting seconds

Status: fixed

**Found by:** an independent check of [the inquiry](bug-146-a-large-dead-subtree.md#the-inquiry), which caused it.

## How it showed

A stolen admin enrolled 90,000 keys, revoked 6,000 of them, and was revoked. It left two real daemons 256 different orphans each. After one new honest enrollment, each of five meetings over loopback took 2.4 to 2.8 s in a debug build. A meeting with 100,000 dead keys and no such orphans took 0.02 s.

## Cause

The list of dead keys was kept only until the store changed. So nearly every meeting with an inquiry went through all dead enrollments, at six reads each.

## Fix

The list is kept until a fact comes that can change it: one that names a dead key, enrolls a known key again, or revokes a key that has enrolled others. It is also made anew if more facts have come than it has keys, plus 1,024.

## Test

`everyday_facts_do_not_have_a_thiefs_dead_keys_listed_again` in `thieves/revocations_cross/carried/inquiries.rs` counts reads, and fails without the fix. `each_fact_that_changes_the_dead_keys_…` guards the rule, and passes with and without it.
On the daemons the first meeting still takes 2.7 s, and the others 0.03 s.

## What it cost

A meeting with an inquiry reads the facts that have come since the last. The list is still made whole after a start and after each such fact, and that meeting may be cut for it. If pages of strangers may be skipped, that comes before any orphan is asked for.
A thief that is not yet revoked can send such facts at will. `compact` drops the dead enrollments.

## The independent check

The rule was only read, against notices, released facts, second enrollments and a revoked root. No fact was found that changes the dead keys and passes it. The times were not measured again.
Real daemons with a bad sector among the facts that it reads showed [bug 430](bug-430-a-bad-sector-among-the-news.md), which this fix caused.
