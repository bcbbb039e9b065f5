# Bug 1490: an app's label could imitate its closing quote

Status: fixed

**Found by:** reading, while the program's code for labels was moved to where the bindings can call it.

## How it showed

`printable_label` passed `”` and invisible letters such as U+3164 as they were. A thief's label could seem to end early, and go on with a scope or a verdict of its own. The program escaped both.

## Cause

There were two ways to escape a label. The bindings used the library's, which has no Unicode tables.

## Fix

Both call `meetsync_admin::labels::escaped`. It costs a phone those tables, which search needs anyway.

## Test

`test_devices_and_teams_are_listed_and_found`, in `test_an_admins_day.py`.
