# Bug 32: a leaver's thief had the successor sign what it never saw

## How it showed

With the leaver's key, a thief gave a consenting key a wider scope, a promotion or 4 TB of allowance, or signed any roster. The successor copied it, and it outlasted the leaver's revocation. That worked even after the plan had been shown.

## Cause

The plan named only keys and teams, and `take_over` worked out anew what to sign.

## Fix

The plan lists every enrollment with its terms, every roster with its members and every notice, and has a `basis`, their hash. `take_over` needs that basis. It compares the plan before and after the key signs, and checks under the store's lock that the leaver and the keys are still trusted. Otherwise it fails with `changed`.

`handover accept` prints the whole plan, and points out a key that has several terms. With `--yes` it refuses such a key, since only a person can tell a raise from a thief's work. A roster whose version would [run the team out](bug-40-a-team-runs-out-of-versions.md) is not copied.

## Test

`thieves/wrong_yes/handover.rs`; `the_plan_lists_every_fact…` and `nothing_is_taken_over_if…` in `library/device/handover.rs`; `accepting_shows_every_term…` in `cli/handover.rs`.

## Tests that were replaced

No assertion changed. These callers of `take_over` now pass the plan's basis: `thieves/wrong_yes/handover.rs`, `library/answers/handover.rs`, `library/device/handover.rs`, `test_bindings.py`, the fuzz target `signed`, and `checker/strict_check.py`.

## What it cost

`take_over` and `POST /v1/handover/takeover` need a further argument. The plan is worked out three times, not twice. A consent that arrives while a person reads makes her read again. An honest raise of an allowance needs a terminal, or the API. `--yes` still accepts whichever rosters the leaver's key has signed, and prints them.
