# Bug 1502: what a partial device keeps does not fit in an agreement, or in the note at rest

Status: fixed

**Found by:** [an independent check](../checks/partial-check.md), on real daemons.

A whole device's usual agreement is one span. A partial device's has two for each kept subtree, and a team has one of those for each device that was enrolled from above it.

- With five teams of 16 such devices, the agreement was cut to 128 spans. The phone refused every denial with `not_agreed`, whatever it met.
- With one team of seven, it did not fit in the note at rest, so a killed app never resumed.

A partial device now gives each agreement room for twice the spans that it keeps, and holds as many fewer, in the same memory. One that left nothing open is the last to be evicted, and its best is noted whatever its size.
A smaller budget in `trust/kept.rs` was weighed, but its overflow ends in keeping the whole network. A fixed 512 spans was tried first, and the history checker outgrew it: about 60 admins above 8 kept scopes.
Beyond the 2,048 spans of a meeting the refusals would come back (reasoned), and the cure is to keep the scope above.

The test is `test_it_answers_for_several_teams_whose_devices_were_enrolled_from_above`, which also kills the phone.
