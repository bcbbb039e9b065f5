# Bug 2022: one dropped call on a metered link holds revocations back

Status: fixed

**Found by** an independent check of the clients. **Fixed.**

With the cap used up, a call for five revocations dropped just after the opening, and the next came 34 minutes later. A try stayed urgent only if it broke before a key was proved. The same test kept a peer that connects and never proves a key urgent for ever, outside the cap.

A debt replaces that test: see [the rule for dialing](../decisions/news-within-a-bound.md). A dropped call is repeated after 2 s, and the wait doubles. A round can now cost 192 KiB beyond the cap, where it cost 64.

Test: `transport/schedule/tests/histories`. It also showed that, while the cap had room, such a keyless peer was called every 30 s. Those calls are now routine tries.

Beyond the cap, a keyless peer still gets the doubling retries: six calls of 1 KB in the first two minutes, and about 17 in the first day, where it had 3,300. Another check's script allows four in two minutes, and still fails. Fewer would make a revocation wait minutes after four drops.
Those 17 KB lie within the 64 KiB that one revocation may cost beyond the cap, so they stay. `a_days_calls_to_a_metered_peer_that_proves_no_key_…` holds that bound.
