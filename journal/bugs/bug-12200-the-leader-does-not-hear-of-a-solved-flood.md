# Bug 12200: the leader does not hear of a flood that the follower has solved around

Status: fixed.

[Solving the short sketch](../decisions/solving-the-short-sketch.md) bred this bug, and it was in no release. The simulator's test `a_meeting_that_is_cut_inside_a_flood_ends_partial` found it: a meeting that was cut inside a flood had not carried all honest facts. No answer was wrong.

A side that had solved its peer's sketch sent no second sketch. But that message also names the crowds, which the leader then asks about last. A leader that had not seen the flood searched it together with everything else.

A follower whose floods differ now sends its second sketch behind the revocations that it pushes. That costs what it did in release 0.3.0, about 550 bytes each way, and adds no refusal.
