# Bug 497: a cut-off device without the secret is not told by a carrier that it does not know

Status: ended: a device without the secret answers nothing

**Found by:** reading the code, during the fix of bug 495.

**Fixed if the carrier knows the device, or lacks the secret too and is known to it. Otherwise open.**

## How it showed
As [bug 495](bug-495-cut-off-without-the-secret.md), if either side holds no enrollment of the other: the carrier joined after the tablet's snapshot, or has never had the tablet's, or has compacted it away.

## Cause
Whoever has an invitation can answer a knock with a secret of its own making. A meeting begins with an announcement, and shows a chain to whoever asks. So the tablet took such a secret only from a key that it knew.

## Fix
It takes a parting secret from any key, and is then **wary** (`Meeting::be_wary`): it announces nothing, and sends no chain and no revocation until the peer has shown a member's chain. An outsider gets a handshake, which names the key that it has read in the knock already, a request for its chain, and a refusal.

A stand-in, from a carrier that lacks the secret too, is taken in the same way. And a listener without the secret that does not know the knocker knocks back, so it does not matter which of the two dials. Any dialer could have had that knock by waiting for it.
Only a device that holds its own enrollment does either. A first try left that out, and so let a new device meet a sponsor that had no secret to give it, against the program's advice.

## What it cost
No new message. Such a meeting takes a round trip more, or up to two if the listener knocks back, and the tablet's latest revocations do not cross in its first flight. An outsider with an invitation can read the tablet's offer of versions, and have a chain checked, within the limits for any stranger.

## What stays open
Both devices need this release. With real daemons of `d65c0dc` or `5d26e6ab` on one side, two without the secret were refused if the earlier one did not know its peer, or dialed one that did not know it.

A carrier that holds no enrollment of the knocker sees the same as in a knock by an outsider with an invitation: a key, signed by itself. The knocker has seen nothing of the carrier. They share no secret that the outsider lacks, so one must go first.
- If the carrier does, it gives any such outsider a revocation, or a signature by which to follow it about.
- If the knocker does, it gives any such outsider its chain, and so its team. It cannot seal that to a peer that it does not know.

A proof of membership that names nobody would do, but the signatures of today's enrollments would have to be proved in zero knowledge, which was not tried. Any simpler credential must be handed out beforehand, and the welcome is that.

## Test
`thieves/witnesses/without_secret.rs`: `also_by_a_carrier_that_joined_later`, which was an expected failure and now demands more, and `one_with_a_second_sponsor_…`. `a_stranger_that_answers_so_…` fails if the tablet is not wary.
`and_by_one_that_lacks_the_secret_too`, which was an expected failure too and now tries both orders, `two_trusted_ones_…` and `two_that_do_not_know_each_other_…` are for the stand-in.
The last step of `two_devices_without_the_secret_meet_only_if_…` demanded that neither side proves a key. It now demands that both refuse and no fact crosses.
`also_by_a_carrier_that_has_never_heard_of_it` is expected to fail.
An independent check found that a trusted device is affected too, if the carrier holds no enrollment of it: `a_trusted_one_gets_…`, expected to fail.

## Ended: no answers without the secret

A device that lacks the secret now refuses everything, as `no_members_secret`. It still meets, stores, revokes and passes revocations on. The first device that has the secret and knows its key ends that, and so does its welcome.

| option | |
| --- | --- |
| make the welcome a required step | It breaks every flow in which a device only meets its sponsor, and gains nothing there: that meeting brings the secret |
| refuse only after a peer has turned the device away | Any outsider could set that off, and a restart would forget it |
| **refuse until the secret has come** | Chosen. It is one line, and changes only a team in which nobody has a welcome or has met a device with the secret |

| test | what differs |
| --- | --- |
| `also_by_a_carrier_that_has_never_heard_of_it` (expected to fail) is now `one_that_a_carrier_has_never_heard_of_is_not_told_and_gives_no_yes` | It cannot be told. It is first made fresh, and must refuse |
| `a_trusted_one_gets_the_revocations_…` (expected to fail) is now `a_trusted_one_gives_no_yes_until_it_can_get_…` | The same, and it is told once it has met its sponsor |
| `a_team_that_was_provisioned_from_a_snapshot_and_got_no_welcome` | All 60 questions were answered, and are now refused for this reason. After one tablet's welcome, none is refused |
