# Bug 39: a consent was signed on checks that had gone out of date

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed

While the owner was asked, a meeting brought the sponsor's revocation, or the device went stale. It consented all the same, and so gave a thief the right to revoke it.

## Cause

The checks came only before the question.

## Fix

They are made again after the answer, and again after the key has signed. A consent to a successor is stored only if, under the store's lock, the successor is still fit and the leaver's chain is live.

## Test

`library/answers/consenting.rs`, and `no_consent_is_published_once_the_leaver…` in `library/device/handover.rs`.

## What it cost

A few more look-ups.

## The independent check

The tests were run again, and the order of the checks was read. Nothing was found.
