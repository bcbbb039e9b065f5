# Bug 11902: a partial device does not dial its peers for another scope's removal

Status: open (stall). A device with `keep` that receives a removal from another scope's team does not call its peers for it. They go on allowing the member until the next routine call, which took a minute in the test. Run `meet` on that device, or let carriers keep everything.

**Found by** an independent check of the clients, on real daemons of release 0.3.0.

A driver that kept the north was handed a southern removal. Its depot allowed the member for 61 s more. With a driver that kept everything it was 2 s, and the manual promises 12 s.

**Cause.** `LatestDecisions::note` takes the `RosterEdit` for the news. Of other scopes, a partial device gets only the roster.

**Not fixed.** No fix has been attempted yet. A new head whose members differ from the one before could count as a decision.
