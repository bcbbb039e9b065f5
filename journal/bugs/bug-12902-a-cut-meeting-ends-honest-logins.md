# Bug 12902: after a provision, a cut meeting ended honest logins

Status: fixed.

**Found by** an independent check of the connectors. An earlier fix bred it: release 0.3.0 never ended an unknown key's connection on such a store.

**How it showed.** A server was provisioned from a snapshot that was older than a logged-in member's enrollment. Its first meeting was cut, or was with a phone of another region. `must_disconnect` then said true, although nobody was revoked.

**Cause.** The rule was meant to wait for a complete meeting, but asked whether anything had been agreed.

**Fix.** It needs a meeting with a whole witness that left nothing but full subtrees. The event `fresh` comes again at that moment, by the same function.

**Test.** `test_open_logins_after_a_provision.py`, with a phone as the first witness.

**Cost.** On such a server, a cut-off key that it no longer knows keeps its connection until that meeting.
