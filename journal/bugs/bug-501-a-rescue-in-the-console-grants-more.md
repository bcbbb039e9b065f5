# Bug 501: a rescue in the console granted more than the old key had

Status: fixed

**Found by:** a tester of the clients.

## How it showed

With every field left as it was, a device that was never on the roster was put on it, and a subkey became a device on the roster.

## Cause

The page always passed `--team` and `--role`, which are the command's overrides. By reading, an app's `enroll_request` gave a rescued admin the sponsor's scope if it named none.

## Fix

Unless the old key's place is known and passes to the new one, the page asks, and by default passes no `--team`. If the old key was a subkey, or its role is not known, no role is chosen beforehand. The console makes no subkeys: see [bug 500](bug-500-a-rescued-subkey-acts-as-its-rescuer.md).
`enroll_request` of the bindings refuses a rescued admin without a scope. Apps always name the role, and sign rosters apart.

## Test

"a rescue gives a place that the old key lacked…" and "a rescue makes a subkey a device only if…" in `showing.test.js`, and `test_an_app_gives_a_rescued_admin_no_scope_unasked`.

## What it cost

One or two more choices in those cases, also when a device moves to another team.
