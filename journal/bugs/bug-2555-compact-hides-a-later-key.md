# Bug 2555: after `compact`, an empty list of later keys is called complete

Status: fixed

**Found by** an independent check of the tools' fixes. **Fixed.**

## How it showed

A tablet moved, and its new sponsor was revoked. The root compacted, and then said that the tablet had no later key. A handover's copy came, and that key was trusted.

## Cause

A compaction drops a fallen sponsor's word. The search for later keys does not count that as a gap.

## Why it is open

No fix was built. To doubt whenever any admin has fallen would make every `revoke` in an old network warn, with no device to turn to.

## Test

`test_a_list_is_not_complete_if_a_compaction_dropped_the_new_key` in `test_lacking_facts.py` is expected to fail.

## How it ended

A store that has been rebuilt, and holds the revocation of an admin, no longer calls that list complete. The cost is the warning that was feared: each `revoke` on such a device says that there may be a new key. It stops nothing, and a device that has not compacted can look. The test has lost its mark.
