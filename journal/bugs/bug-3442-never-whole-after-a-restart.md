# Bug 3442: after a restart, all but the latest revocations never go whole

**Found by** [an independent check of the radio's news](../check-of-the-radios-news.md), on real daemons. **Open.** It is what is left of [bug 2352](bug-2352-the-sender-knows-only-one-enrollment.md).

A station knew a tablet only by its second sponsor, and a depot only by its first. Ten more revocations came, and the station restarted before its modem was on. All 77 frames arrived, and the depot trusted the tablet.

**Cause.** The fifth and ninth sendings go whole, and a start begins the tenth and later timers beyond both.

**No fix was tried.** Sending each whole once after a start would do. With packets of 124 bytes that takes four turns for each in place of one, which `after_a_restart_the_latest_goes_first_…` forbids.

**Test.** `after_a_restart_an_earlier_revocation_reaches_a_hearer_that_knows_another_sponsor`, marked.
