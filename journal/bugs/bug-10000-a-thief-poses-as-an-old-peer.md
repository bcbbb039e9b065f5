# Bug 10000: a stolen key that poses as release 0.2.0 stops a partial device's answers about other scopes

Status: open (stall). A stolen admin or device key meets a device with `keep`, and compares no heads. That device then refuses about other scopes' teams, and is no witness for them, until it meets a whole device of this release, or for one period. Its own scopes and all answers about keys go on. Revoke the key.

**Bred by** [the fix of bug 9900](../decisions/uncompared-heads.md), knowingly. It breaks promise 11. Nothing tells a thief from an honest peer of release 0.2.0, which may hold a removal. A partial device of that release refused these questions always.

The thief must meet each device, and again after each whole witness. A device that has only such devices as witnesses refuses too, once its earlier agreements have expired.

**Rejected.** Counting each key only once in a period would bring back the wrong yes, since an honest old depot is met several times a day. The bug ends when a release no longer gives full meetings to 0.2.0.

**Test.** `test_a_stolen_key_that_runs_the_previous_release_stops_no_answer` is marked.
