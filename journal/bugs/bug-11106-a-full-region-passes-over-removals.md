# Bug 11106: after a full region's raise, a device allowed removed members

Status: fixed.

**Found by** an independent check of the limits, on real daemons. [Bug 16](bug-16-no-room.md) had admitted it in one line.

A coordinator brought 100 removals to a depot on which her region was full. After the allowance was raised, the depot allowed about 90 of those members.

**Cause.** A peer sends only eight rosters into a full subtree, and only their signers' teams were awaited. A roster that was pushed out of the list's 64 places left no trace either.

**Fix.** Once one peer has had a whole sample declined, the subtree's teams wait until a finished meeting with that peer has searched it. The wait covers only the narrowest subtree that holds that peer and the sample's signers, so a thief's own sample stops only her own teams. A roster that is pushed out leaves such a wait for its signer. Peers are told. See [the decision](../decisions/errors-open-the-gap.md).

**Test.** `meetings/same_facts/no_room/unsampled.rs`.

**Cost.** After a raise, those teams stay refused until each such peer has been met again, and for one period at most. They were refused while the subtree was full. A thief's flood that an honest peer has carried into a full region counts as that peer's sample.

**What is left.** A peer may hold back a roster without a whole sample being declined, if the device already holds some of its eight latest. And a peer whose sample is all her own may have held back other teams' rosters. Neither was staged. That was [bug 11912](bug-11912-a-sample-hides-a-held-back-removal.md).
