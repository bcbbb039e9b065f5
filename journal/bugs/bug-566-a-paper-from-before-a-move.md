# Bug 566: `import` of a paper does not name the device's new key

Status: fixed

**Found by:** an independent check of the fix of [bug 514](bug-514-a-tablet-that-has-moved.md).

## How it showed

A paper was printed for a tablet, which later moved and was stolen. The root imported the paper. It held the new sponsor's fact of kind 8, and said nothing of the new key, which stayed trusted.

## Cause

`import` looks only for earlier keys.

## Fix

`import` and `datagram` name the later keys wherever they name the earlier ones.

## Test

`test_a_paper_from_before_the_move…` in `test_handover_limits.py`.

## What it cost

One search for each revoked key that `import` shows; not measured.
