# Bug 15: in a full subtree a revocation never crossed

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed

A subtree was full on two devices, with other facts on each. One held the revocation of a key there, and the other went on saying yes for it after any number of meetings that ran to their end. Honest growth in a region was enough.

## Cause

A subtree that is left out is only probed. The probes stopped at 256 keys of a sponsor and 2,048 of a subtree, and asked about the same ones each time.

## Fix

Where the probes have passed over a key, a **survey** asks about every other trusted key whose slot is not agreed (`meeting/survey.rs`). It needs no new message, so an earlier release answers it.

- It waits until the leader has asked about all else, so it takes no airtime from honest facts. One that fits into a single probe goes with the last of the first probes instead.
- It goes on where the last survey with that peer stopped, or at a salted place, so short meetings cover every key between them. A meeting whose survey has not ended is cut.
- Its keys count as progress on both sides. A peer's count up to twice the size of the store, so talk cannot hold a meeting open for ever.
- An acknowledgement can overtake the answers to its probe, and the leader used to hang up on it. Now it says `Finished` only after its first probes, and a survey ends with two empty probes that bring nothing.

## Test

`thieves/witnesses/full_subtree.rs` and `meetings/converging/stalls/full_region.rs`, which showed it, and `meetings/revocations_cross/surveys.rs`. The simulator's `RevocationKeptOut` has lost its excuse for keys beyond the probes, and with small caps the first probes stop at one key for each sponsor. The planted bug is `full-subtree-not-surveyed`.

## What it cost

Each meeting that leaves a subtree out sends 8 bytes each way for every trusted key there, and reads each enrollment: about 250 KB for a stolen tablet with 16,000 subkeys. So beside such a subtree a short meeting is now reported as cut. What it agreed on counts as before.

A meeting that is cut can still leave the revocation behind, and an older agreement then gives a yes. A device that restarts forgets where its surveys stopped.

## Tests that were replaced

| test | why | now |
| --- | --- | --- |
| `thieves/bounded_floods/shared_keys.rs`, `keys_shared_between_two_live_floods_are_not_gone_through_in_every_meeting` | It pinned that the keys of a left-out flood are not all asked about | The same three bounds up to the moment when the honest facts have crossed, and four reads for each enrollment in the whole meeting |
| the simulator's small caps | No simulated sponsor had 256 keys in a full subtree | `probes_per_sponsor` is 1 there. It is not drawn, so every seed is dealt what it was |
| `thieves/same_facts/known_full.rs`, two tests (by the independent check, and checked by nobody else) | Their peer answered no probe, and they expected partial although keys were still to be asked about | Cut at that moment, and partial once the probes are acknowledged |

## The independent check

Three of the claims above did not hold. Each test failed first, and the mends have had no check of their own.

- **Short meetings did not cover every key.** The survey began after the first probes, which are the same each time, and take over a second in a region of 4,650 keys. Twenty meetings of one second left the same 88 of 150 revocations behind. While no facts cross, 128 keys of the survey now go with each first probe, at up to 1 KB each. All 150 then cross in seven such meetings, or in twelve of 0.6 s: `meetings_that_end_before_the_first_probes_do…`.
- **A meeting that was cut before or during its first probes was partial**, on which `meet` exits 0, with 40 of 40 revocations left behind. It is now cut: `a_meeting_that_is_cut_before_it_has_asked…`.
- **A peer could hold a meeting open for ever.** It agreed on a subtree, took that back and named it again, and each new survey counted as progress. A device's own keys now count only up to a bound too: `a_peer_cannot_hold_a_meeting_open…` in `thieves/revocations_cross/probing.rs`.

The simulator catches `full-subtree-not-surveyed` and `full-subtree-not-probed`, in 2 and 1 of 500 seeds. Daemons of this release and of `d65c0dc` met beside a full subtree of 1,500 subkeys, in either role: each meeting ended as partial, and the revocation crossed. The two replacements by the fix's author are as strict as the new rule allows.

By reading, two things are left. A peer drops the answer to a first probe if 8,192 facts are in its queue, and the survey does not ask again in that meeting; 30,000 honest facts over links of four speeds did not bring that about. And a link that is cut between the last acknowledgement and its answers still gives partial.

The first is mended since: 4,096 answers have room however full the queue is (`a_full_queue_still_has_room…` in `transfer/outbox.rs`). The second is left. That meeting was cut, its report names the subtree, and the yes is that of [bug 78](bug-78-a-cut-meeting.md). Calling it cut would take two more round trips in every partial meeting, which was not tried.

A second check agrees with the two replacements in `known_full.rs`: partial was false while a probe was unanswered. One now also asserts that no held-back fact is sent while the probes are answered. In 1,500 fresh seeds, the new rule changed one of 688 undisturbed meetings that were not complete, from partial to cut.

## The last case

**Fixed.** A meeting that leaves a subtree out is now partial only once it has run to its end, when the leader hangs up. That takes no further message or round trip.
The test is `nor_is_one_that_is_cut_between_the_acknowledgement_of_a_probe_and_its_answers`, which looks at the report after every 16 bytes. The two tests in `known_full.rs` pinned the old moment, and now expect partial after `Bye`.

A link that goes in the last round trip of such a meeting is now cut, so the daemon may dial again. What was agreed counts as before. The yes after a cut meeting is [bug 78](bug-78-a-cut-meeting.md).
