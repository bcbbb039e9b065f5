# Bug 12200: the leader does not hear of a flood that the follower has solved around

Status: fixed.

[Solving the short sketch](../decisions/solving-the-short-sketch.md) bred this bug, and it was in no release. The simulator's test `a_meeting_that_is_cut_inside_a_flood_ends_partial` found it: a meeting that was cut inside a flood had not carried all honest facts. No answer was wrong.

A side that had solved its peer's sketch sent no second sketch. But that message also names the crowds, which the leader then asks about last. A leader that had not seen the flood searched it together with everything else.

A follower whose floods differed was first made to send its second sketch behind the revocations that it pushes. Since [bug 12201](bug-12201-known-keys-that-a-carrier-calls-a-flood-cross-late.md), each such side goes on as release 0.3.0 does after that push, which includes the second sketch.
