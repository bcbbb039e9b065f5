# Bug 40: a thief left a team with no version to sign

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed

A thief signed version 2^64 − 2. The team's admin edited the roster as usual, and so signed the last version. That outlived the thief's revocation, and no roster could follow it.

## Cause

The next version was one more than the highest live one, whoever had signed that.

## Fix

A device follows another key's version only up to a bound, and otherwise refuses with `NoNextVersion`. The cure is to revoke the signer, or to name a version. The bound is 2^63, and 2^30 more for each second of the date, which always leaves a quarter of all versions.

A fixed bound would only move the attack: the thief signs just below it, one admin follows, and no other admin can ever follow her. With the date, that ends in a second. No verdict reads the date.

## Test

`library/answers/versions.rs::once_a_thief_is_revoked…`, and `library/device/rosters.rs::no_version_of_a_thiefs…` for the versions around the bound.

## What it cost

While a thief's very high roster is live, edits are refused. After an attack at the bound, an admin whose clock is behind has to name the version until that has caught up.

## The independent check

The tests were run again, and clocks that differ were thought through, not run. A team cannot run out, whatever the clocks say. But after an attack at the bound, an admin whose date is years behind is refused after each edit of another admin's, and the error blamed only that admin. It now also says to correct the date. If it was the clock of the admin who followed the thief that was years ahead, the others must name a version each time.
