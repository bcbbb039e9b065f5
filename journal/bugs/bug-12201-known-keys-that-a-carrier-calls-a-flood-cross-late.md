# Bug 12201: revocations inside what a carrier calls a flood cross late

Status: open (stall). If a carrier got many keys of one team together with their revocations, or a real device's revocation lies in a flooded team behind 15 later ones, those revocations take 7 to 10 flights in place of 3. A meeting that is cut sooner does not carry them, so let it run longer.

[Solving the short sketch](../decisions/solving-the-short-sketch.md) bred this bug, and it was in no release. An independent check on real daemons found it. A carrier had got 25 keys with their revocations in one catch-up. After a cut at 3 round trips, a taker that had known those keys still trusted 23 of them, where the earlier code left none.

A side that has solved its peer's sketch around a differing flood neither pushes nor names the flood's keys (`reply_outside` in `meeting/opening/reply.rs`). Before, it pushed a small flood by its guess, and named the latest keys of a large one after the second sketch, so that the peer could ask for those that it trusts.

The likely fix is to name those keys in that reply too, or to take the earlier path whenever the floods differ. Neither was tried, and the suite has no test of it yet.
