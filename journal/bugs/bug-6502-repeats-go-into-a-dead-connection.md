# Bug 6502: a revocation's early repeats went into a dead connection

Status: fixed

**Found by** an independent check on real daemons. A modem on TCP lost its power for 70 turns, and a key was revoked meanwhile. The daemon gave no warning. When the modem was back, the revocation waited minutes for its next repeat.

**Cause.** TCP sends no keepalive while data is unacknowledged, and retransmits for about 15 minutes. Each write succeeded, so the timer backed off as if it had been heard.

**Fix.** On Linux the connection fails after 30 s without an acknowledgement (`TCP_USER_TIMEOUT`), which logs the usual warning. Whenever a link fails, all that was sent over it in the last 15 minutes begins its repeats anew (`Broadcast::resend_last`). The bindings have that call too.

A revocation begins anew at most four times. Without that bound, a modem that closes idle connections would keep the radio busy for ever.

**Rejected, unbuilt.** Restarting every running timer would repeat eight hours of revocations after each hiccup. Restarting only after a timeout would miss a modem that reboots within the 30 s.

A radio that dies behind a serial line or a TCP port that still works cannot be noticed, since KISS acknowledges nothing. The later repeats are for that.

**Tests.** `the_repeats_begin_anew_when_the_link_to_the_modem_has_failed`, `after_an_outage_the_repeats_begin_anew_but_not_for_ever`, and `a_connection_fails_when_its_frames_stay_unacknowledged`.
