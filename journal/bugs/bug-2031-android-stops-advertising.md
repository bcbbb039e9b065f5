# Bug 2031: an Android phone stops advertising after its first caller

Status: fixed

**Found by** an independent check of the clients, by reading Android's sources. **Fixed.**

A call ends an advertising set, and Android starts it again only if it has no duration. Ours has one, so nobody would find the phone for up to 300 s.

The transport now keeps the set, and enables it for the time that it has left whenever a peer connects. If none is left it asks the schedule for a new beacon.

**Neither the bug nor the fix was run on Android.** `anAdvertisementGoesOnAfterEachCallerUntilItsLifeIsOver` tests only the timing, on a desktop JVM, in `scripts/test-bindings`.
