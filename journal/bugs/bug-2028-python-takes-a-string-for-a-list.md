# Bug 2028: Python takes `keep="north"` as five scopes

Status: fixed

**Found by** an independent check of the clients, on release 0.2.0. **Fixed.**

UniFFI goes through whatever is given for a list. The store then kept `h`, `n`, `o`, `r` and `t` for good, and `sign_roster(team, "")` signed an empty roster.

`truth.py` now raises `TypeError` for a string or bytes in place of any list. `test_a_string_is_no_list`, in `test_truth.py`, shows it. The fix costs nothing.
