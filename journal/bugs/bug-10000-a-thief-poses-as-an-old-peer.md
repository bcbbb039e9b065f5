# Bug 10000: a stolen key that poses as release 0.2.0 stops a partial device's answers about other scopes

Status: open (stall). **A stolen key that poses as release 0.2.0.** A device with `keep` cannot tell such a thief from an honest peer of that release. After meeting one, it refuses about other scopes' teams, and is no witness for them, until it meets an upgraded device that keeps everything, or for 24 hours by default. It still answers about its own scopes and about keys. Revoke the stolen key.

**Bred by** [the fix of bug 9900](../decisions/uncompared-heads.md), knowingly. It breaks promise 11. Nothing tells a thief from an honest peer of release 0.2.0, which may hold a removal. A partial device of that release refused these questions always.

The thief must meet each device, and again after each whole witness. A device that has only such devices as witnesses refuses too, once its earlier agreements have expired. The part `phones_mixed` of `scripts/check-promises` reports such refusals under promise 11, also where the old peers are honest: 3 in each of two runs.

**Rejected.** Counting each key only once in a period would bring back the wrong yes, since an honest old depot is met several times a day. The bug ends when a release no longer gives full meetings to 0.2.0.

**Test.** `test_a_stolen_key_that_runs_release_0_2_0_stops_no_answer` is marked.
