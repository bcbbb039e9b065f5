# Bug 6400: an honest follower lists more ids than its leader takes

Status: fixed

**Found by** a catch-up of 150,000 facts among 6,250 teams, in which two honest devices cut their meeting as "malformed".

**Cause.** A follower lists a span if that is shorter than its sketch, and did so whatever its size. It sent 4,160 ids, and a list holds 4,096.

**Fix.** Such a span is sketched. Reading the other senders showed one more case: cutting around more than 32 full subtrees takes more than the 256 cuts that a leader takes. Those are now thinned out.

`meeting/bounds.rs` now has the limits of a single message, which four receivers used to check for themselves. Every message that leaves passes the same check and the peer's own decoder. A list that only adds to earlier ones is split there. Anything else that is too long fails a debug assertion, so the tests and the simulator find its sender. A released program would end that meeting with a fault of its own, and not send it.

**Weighed.** A `List` that cannot be built beyond its bound would make each of some 45 senders say at compile time what happens to the rest. Most are bounded by a constant already, so they would truncate silently or fail, as now. It would not cover a message's size or the limits on subtrees.

**Tests.** `thieves/bounded_floods/long_answers.rs`, and those beside `bounds.rs` and `follower.rs`.

**Not covered.** Limits that depend on what was said before, such as the groups in flight. By reading, revocations that are sent out of turn do not count against those 4,096, so a peer that has committed none of a full window could see more. That was not shown.
