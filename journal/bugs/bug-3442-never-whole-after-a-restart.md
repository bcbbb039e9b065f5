# Bug 3442: after a restart, all but the latest revocations never go whole

Status: fixed

**Found by** [an independent check of the radio's news](../checks/check-of-the-radios-news.md), on real daemons. It is what is left of [bug 2352](bug-2352-the-sender-knows-only-one-enrollment.md).

A station knew a tablet only by its second sponsor, and a depot only by its first. Ten more revocations came, and the station restarted before its modem was on. All 77 frames arrived, and the depot trusted the tablet.

**Cause.** The fifth and ninth sendings go whole, and a start begins the tenth and later timers beyond both.

**Fix.** Such a timer's first sending goes whole, if that fits one datagram, as the usual revocation does with the default of 256 bytes. It takes no further turn, and 129 bytes more.

**Test.** `after_a_restart_an_earlier_revocation_reaches_a_hearer_that_knows_another_sponsor`.

**Left at first.** In pieces it would take four turns for each in place of one, which `after_a_restart_the_latest_goes_first_…` forbids: 24 revocations need 72 pieces, and it allows 47. `and_so_it_does_in_pieces` is marked.

**Tried, and not kept at first.** With that first sending always whole, the marked test passes. But a restart with 24 revocations then sends 87 pieces, and the test of its airtime fails.
Sharing the 47 out otherwise would cover 15 revocations in place of 9, and only move the bound. A fix is possible, for more airtime after each restart or a file that records what has gone whole.

## The rest

A wrong answer comes before airtime, so that attempt was made again. It failed two more tests: in an old network, a team's news waited for the pieces of hundreds of old revocations, and was not out after 1,000 turns.

So the first sending stays short. A timer that has not gone whole gets one more sending, in pieces, 1,024 to 2,048 turns later. `and_so_it_does_in_pieces` has lost its mark.

**Cost.** On a radio of 124 bytes, a restart with 24 revocations sends 87 pieces, where it sent under 48. With the default size nothing changes. The test of that airtime pinned the bug, and now demands exactly 87.
