# Bug 32: a leaver's thief had the successor sign what it never saw

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed

With the leaver's key, a thief gave a consenting key a wider scope, a promotion or 4 TB of allowance, or signed any roster. The successor copied it, and it outlasted the leaver's revocation. That worked even after the plan had been shown.

## Cause

The plan named only keys and teams, and `take_over` worked out anew what to sign.

## Fix

The plan lists every enrollment with its terms, every roster with its members and every notice, and has a `basis`, their hash. `take_over` needs that basis. It compares the plan before and after the key signs, and checks under the store's lock that the leaver and the keys are still trusted. Otherwise it fails with `changed`.

`handover accept` prints the whole plan, and points out a key that has several terms. With `--yes` it refuses such a key, since only a person can tell a raise from a thief's work. A roster whose version would [run the team out](bug-40-a-team-runs-out-of-versions.md) is not copied.

## Test

`thieves/nothing_unasked/handover.rs`; `the_plan_lists_every_fact…` and `nothing_is_taken_over_if…` in `library/device/handover.rs`; `accepting_shows_every_term…` in `cli/handover.rs`.

## Tests that were replaced

No assertion changed. These callers of `take_over` now pass the plan's basis: `thieves/nothing_unasked/handover.rs`, `library/answers/handover.rs`, `library/device/handover.rs`, `test_bindings.py`, the fuzz target `signed`, and `checker/strict_check.py`.

## What it cost

`take_over` and `POST /v1/handover/takeover` need a further argument. The plan is worked out three times, not twice. A consent that arrives while a person reads makes her read again. An honest raise of an allowance needs a terminal, or the API. `--yes` still accepts whichever rosters the leaver's key has signed, and prints them.

## The independent check

`handover accept --yes` still took two things from a thief. Each has a test that failed first, in `cli/handover.rs`, and a test in `library/device/handover.rs`.

- **A raise after the first takeover.** Consents come one by one, so a successor accepts several times. The terms that were signed already were left out of the next plan, so a thief's wider ones were the only ones, and passed. A key that has new terms is now listed with all of them.
- **A dropped member put back.** The plan now names as `widened` each team in which the leaver's roster lists a key that another admin's last one lacks. The question points those out, and `--yes` refuses them. So an honest addition of that kind needs a terminal, or the API. `accepting_puts_no_dropped_member_back_unasked` was seen to fail with that refusal taken out.

A second check read these mends and ran their tests, and found no fault. The replaced tests only pass the basis.

What is left: `--yes` cannot tell a thief's own new keys from honest ones, or its additions to a roster that only the leaver has signed. It signs the plan as it is then, which need not be that of an earlier `--dry-run`. A thief who keeps changing the plan stops the handover, and the cure is to revoke the leaver and rescue its keys.

## On the real program

It stayed open for keys. A key that consented after the `--dry-run` was taken over by `--yes`, and outlasted the leaver. With `--seen` it did not.

## How it ended

**Fixed.** A puppet that the leaver's thief has enrolled leaves just the facts of an honest tablet, so `--yes` must sign both or neither. We first took that for a proof, but it only shows the price. `--yes` now refuses any plan with a key, as it did one with a roster, and names `--dry-run` and `--seen`. That replaces the rule for keys with several terms. The library and the API always needed the plan's basis.

Test: `test_a_handover_with_yes`. Tests that used `--yes` to set a handover up now give the plan's code.

Cost: a script of 0.2.0 that runs `handover accept --yes` or `deputy accept --yes` exits 2 until it does the same.
