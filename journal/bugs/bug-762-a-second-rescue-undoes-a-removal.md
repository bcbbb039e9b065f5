# Bug 762: a second rescue puts a removed device back in its team

Status: fixed

**Found by:** a tester of the operator's tools.

## How it showed

A cut-off device was rescued, and its new key was then removed from the roster. It had heard of neither, and asked for another rescue. `enroll --yes` put the third key in the team, with no warning.

## Cause

The second request names the first key as the old one, and `was_dropped` looked only at that.

## Fix

A key that the roster in force does not list also counts as dropped if one of its later keys does. That includes revoked ones, which the first fix missed, as an independent check found. The search for those is bounded. One that is not complete does not count as a removal, or any thief's flood would stop all rescues from giving a place.

## Test

`test_a_second_rescue_before_it_has_heard_of_the_first`, and `test_an_admin_whose_new_key_was_also_revoked`.

## What it cost

One search for later keys in each proposal of a roster, which reads about one fact for each device; not measured.

If a first rescue's key was revoked and a later roster left it out, the second rescue needs `--team`, although nobody removed the device.
