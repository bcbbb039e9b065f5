# Bug 3201: `handover accept --except` passed over a key further down

Status: fixed

**Found by** an independent check of the operator's tools. **Fixed.**

A successor left out a tablet that a team's admin had enrolled. The command said nothing, the admin's daemon signed the tablet again, and it outlasted the leaver.

`--except` only took keys out of the plan, which has just those directly below the leaver. Now `accept` and `recover` sign nothing unless each such key is revoked, or really stays behind: it has not been handed over, and it is directly below the plan's author, or below another key that is left out. The library and the API take the keys to sign, so they had no such fault.

Test: `test_except_is_refused_for_a_key_that_its_sponsor_would_bring_along`.

Cost: an `--except` for an unknown key, or one that has nothing to do with the leaver, is refused too.
