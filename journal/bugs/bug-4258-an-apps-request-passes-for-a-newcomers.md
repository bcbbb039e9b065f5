# Bug 4258: an app's request for a second sponsor passed for a newcomer's

Status: fixed

**Found by** an independent check of the clients. **Fixed.**

An admin who lacked the cut-off enrollment enrolled a stolen key unasked. The bindings did not set `keeps_key`, as the program does. Now they do.

Test: `test_a_request_for_a_second_sponsor_is_no_newcomers`. Such a sponsor must now say `even_if_known`, like one who knows the key.
