# A peer from before release 0.1.0 only swaps revocations

## The problem

Every fix to the meeting had been optional, so that `d65c0dc` still got full meetings. Each thus had a second form: a search of marks in the reconciler's words, a wait for a whole subtree where no account came, a fingerprint with and without the revoked keys, a paced and an unpaced burst, and two signatures for a snapshot.
The second forms were also weaker. Bugs [442](../bugs/bug-442-a-full-carrier-of-an-earlier-release.md), [774](../bugs/bug-774-a-refused-chains-revocation-is-forgotten.md) and [330](../bugs/bug-330-a-carrier-strips-a-snapshots-orphans.md) were wrong answers that only they allowed.

## The options

| | |
| --- | --- |
| a new version of the wire | It would part this release from 0.1.0 too |
| treat such a peer as one with no version in common | By reading, it has admitted this device and takes a `Revocation` for a breach of the protocol. Only the five announced revocations would cross each way |
| **words that it knows in an exchange** | Chosen. `Latest` brings it 224 revocations, and a `Refuse` that is listening makes it hand over its own |

Feature bit 0, which 0.1.0 offers and `d65c0dc` does not, tells the two apart. Admission comes first as always, so a revoked old peer is still shown its revocation.
One thing stays for 0.1.0: it reads a peer's accounts only after an empty `RevokedIn`. So that is still sent, and ignored when it comes.

## What it costs

- An old peer that refuses this device gets only its announcement. So does one that must first ask for its chain, in that one meeting.
- `d65c0dc` hands over only its latest 32, and what it has just been given counts among those. With its real program and 60 new revocations on each side, it took all 60 and gave 13, in either role. The rest wait for its upgrade.
- Builds between the two releases offer bit 0, and some give no accounts. They are taken for 0.1.0. None was released.
- An old snapshot gives its facts, but the device must then catch up by a meeting. A fleet that has nothing else left needs `declare-current`.

## How it was checked

`frozen/wire/recorded.rs` met the real program of `867e3b94` over TCP in eight meetings: each role, with equal stores, with facts, revocations and orphans on each side, and with a subtree full on either side. The recorder checks both stores afterwards, and the test replays that program's bytes.
The Python client was an older peer. It now swaps orphans and gives accounts, and its README says what it leaves out.

## Tests that were restated

| was | is | what differs |
| --- | --- | --- |
| `a_peer_that_gives_none_may_have_held_back_any_in_that_subtree` | `a_peer_that_gives_none_leaves_no_wait_and_an_outdated_one_fills_nothing` | The old peer's facts are not taken and it is refused, so nothing is awaited |
| `a_full_carrier_of_an_earlier_release_that_dials_is_asked_for_its_revoked_keys`, and `nothing_stays_with_a_full_carrier_of_an_earlier_release` (expected to fail) | `a_full_carrier_from_before_the_release_is_no_witness_and_hands_over_revocations` | In both roles: no exchange, no agreement and no answer. What it hands over is taken |
| `test_a_snapshot_that_it_signed_still_counts` | `test_a_snapshot_that_it_signed_gives_its_facts_and_catches_nobody_up` | The opposite outcome |
| `frozen/wire/old_peer` | the same names | It offers bit 0, its fingerprint covers the revoked keys, and it answers an empty round of orphans. No assertion has changed |
| every peer that is played by hand | the same names | It offered no features, and so was an old peer. It now offers bit 0. `Call::new` as the leader first says `Same`, and `leading::follow` answers an empty round. No assertion has changed. A stranger may queue 21 messages of any kind, where it was 20 and two of given kinds, and in `waiting_messages` that `Same` is the one more |
| the Python client's `test_a_notice_carries_the_revocation_of_an_unenrolled_key` | the same | The revocation without a notice stayed behind, and its key was trusted. It now crosses as an orphan |
| the unit test `a_meeting_is_not_complete_if_the_store_fails_just_after_the_last_agreement` | the same | Its peer first says `Same` |
