# Bug 382: enrollments that were held took room to be barred again

Status: fixed

**Found by:** an existing test, in an independent check of [the barred keys](bug-02-declined-revocations-wait-in-the-spare.md#barred-keys), which had caused it.

## How it showed

Handing a device enrollments that it held made the spare's files grow. No answer changed.

## Cause

A commit took room for every admin and device in its batch, on top of those in the store.

## Fix

It counts only those that the store lacks (`CommitBuilder::begin`).

## Test

`a_fact_that_is_held_is_not_written_again` in `library/store/keeping.rs`, which failed without the fix and is unchanged.

## What it cost

One more lookup in the index for each such enrollment in a batch. That was not timed.

## The independent check

The change was read, and its test was run. Nothing was found. No real daemon was run for this.
