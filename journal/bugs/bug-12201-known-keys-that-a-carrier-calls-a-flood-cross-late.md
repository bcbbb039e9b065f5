# Bug 12201: revocations inside what a carrier calls a flood cross late

Status: open (cost). For about a day after a device has joined, it takes the revocations that came with its first meeting for floods. Between two such devices, a revocation that lies behind 16 later ones takes about one round trip more than in release 0.3.0. The same holds in a region in which several teams have small floods.

[Solving the short sketch](../decisions/solving-the-short-sketch.md) bred this bug, and it was in no release. An independent check on real daemons found it. The table has flights, which are half a round trip each.

| case | release 0.3.0 | as found | now |
| --- | --- | --- | --- |
| The carrier got 25 keys together with their revocations, and the taker trusts them | 3 | 7 to 8 | 3 |
| the same with 200 | 7 | 11 to 12 | 7 |
| A real device in the flooded team, behind 15 later revocations | 3 | 7 to 10 | 3 |
| Three teams have five junk keys each, and the revocation is of a fourth | 3 | 8 to 9 | 4 to 5 |
| Two new devices | 3 | 9 to 13 | 5 to 6 |

The column of release 0.3.0 was partly measured on the code just before that change.

**Cause.** A side that had solved its peer's sketch around a differing flood neither pushed nor named the flood's keys. Keys that a carrier gets together with their revocations look like a flood, although a peer may trust them.

**Narrowed.** A solved sketch is the whole answer only if the two counts add up. Otherwise its revocations are pushed first, and the second sketch and the names follow as before. That deleted the reply for differing floods. It alone took the 200 keys to 14 flights, since a small flood was now set apart although the guess had found it. So a guess that the sketch confirms again goes ahead of that.

**Left.** The short sketch leaves out whole regions of a new device, so an old revocation there waits for the second sketch. Not counting a first meeting's revocations as a flood was not tried.

**Tests.** `so_does_one_behind_many_later_revocations` and `so_do_known_keys_that_the_carrier_got_together_with_their_revocations` are new. They were not run without the fix, but the check's scripts were. `the_questions_wait_for_only_so_many_bytes_of_revocations` had been altered in a way that hid the second row, and passes unchanged again. `so_do_older_revocations_between_two_new_devices` is marked.
