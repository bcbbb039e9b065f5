# Bug 592: a field that was given twice passed beside `labels`

Status: fixed

**Found by:** an independent check of the fix of bug [532](bug-532-unknown-nested-arguments.md), which caused it.

## How it showed

An enrollment with `"role": "device", "role": "admin"` was signed if its consent had `labels`. Without those it was refused.

## Cause

To drop the labels the body is read into a `Value`, which keeps the last of two fields with one name.

## Fix

Such a body is first searched for duplicates, at any depth (`routes/duplicates.rs`).

## Test

`test_a_field_that_is_given_twice_beside_labels` in `processes/honest_refusals/test_json_in_and_out.py`.

## What it cost

A body with `labels` is parsed once more.
