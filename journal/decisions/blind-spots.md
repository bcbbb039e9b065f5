# Blind spots: why our checks passed a meeting that a thief could break

Commit `7e9863d` had passed the simulator, every scenario, the history checker and two rounds of attacks. Independent checks then broke its
meeting in ten ways, M1 to M10. We ran their reproductions again, and then read our own checks to see why none had failed.

## What we measured

These are single runs against a release build of `7e9863d`, on loopback. The machine was overloaded, so trust the counts more than the times.
"Radio" is 1,000 kbit/s with a round trip of 50 ms. M2 and M8 ran in virtual time. The stores held 500 to 24,000 honest facts. All ten reproduced.

| | the attack | what happened |
| --- | --- | --- |
| M1 | A stolen admin spreads 313,910 junk revocations over 600 keys, ground to begin like its guardians' | **0 of 8** radio meetings of 3 s between honest devices carried its revocation, and the peer went on answering `trusted`. A longer meeting took 3.9 s. With as much junk under one key, it took 0.21 to 0.25 s |
| M2 | A stolen coordinator floods, and an honest admin below it revokes a recently enrolled device | With 3,200 junk facts the revocation took 52 round trips (1.7 with none). With 12,200 it took 4 meetings, and with 48,200 it took 7 or 14, depending on who dialed. After the first, **the peer was fresh and answered `trusted`** |
| M3 | A stolen device spreads junk over many subkeys. Every device holds its revocation | Of 1,000,660 junk facts, 984,052 crossed one hop, 967,901 two and **951,750 three**. Beside 78,490 of them, 12 of 12 radio meetings were cut, and one honest roster never crossed |
| M4 | A revoked admin's spare key sends 480 of the largest rosters at a time | Each piece took 1.0 to 1.7 s of radio and **added 16 MB to each of four devices in a row**. 841 KB on the air became 190 MB on disk, and the first warning came with the eighth piece. A full device stayed stale after a restart. Wiped, it filled again, though it did answer after a second meeting |
| M5 | A device revokes a key, and then has one bit flipped, is wiped, or gets an old copy of its disk. The thief calls | **It answered `trusted` for the thief in all three cases**, after 68 bytes (830 when wiped). The wiped one counted as caught up with 4 facts of 547, and vouched for a newcomer. A device stayed fresh after its only witness was revoked |
| M6 | Two stolen tablets of one team flood, and are revoked | Their honest admin was named as the flooder, and its team's questions were refused until all 40,000 junk facts had crossed |
| M7 | A stolen device claims that the root floods | 285 bytes stopped the team questions, and `status` advised revoking the root |
| M8 | An honest admin enrolls 40 teams, in 681 facts | It was named as a flooder, also after 30 days, a restart and two complete meetings |
| M9 | 60 spare keys of a revoked admin send packed rosters with bad signatures | 3.5 MB took the daemon from 13 MiB to **1,058 MiB** |
| M10 | A stranger replays one recorded frame, or calls with a made-up key | The recorded device replied with 216 bytes and the others with 751, also after restarts. 100 replays pushed a real meeting off the list. A made-up key was told the team, and 1 MB of requests drew 358 MB of replies |

## Why nothing failed

### The judges allowed whatever the product did

We wrote down what the meeting could deliver, and then checked that it delivered that. The promise itself said that "a piece too small to look like a flood
travels like any other facts". So between trusted devices every judge asked only whether enough had crossed, and **none of them asked whether too much had**. Junk passed on by an
honest device (M3, M4) was not a failure anywhere. A few of the library's tests did check that a revoked flood stays behind, with shapes that the product recognised.

Two judges also copied the product's threshold. `LEAST_FLOOD` is 512 in `meeting/flood/judge.rs` and in `checker/judge/history.py`, and the checker and the lab both
have a `SURELY_NO_FLOOD` of half that. The checker was written from the documents alone, but the documents gave it the number. M4 sends 480 facts at a time.

### They excused a failure on the device's own word

| the check | its excuse | what that hid |
| --- | --- | --- |
| the checker's `history.flooders` | A key is a flooder if any device's `status` names it, and facts below it need not cross | M6, M7, M8: a false accusation excused itself |
| the checker's `freshness.py` | A refusal is fine if its reason is `unfinished_flood` | M6, M7 |
| the simulator's `check_outcome` | It runs only if a device reports `complete` or `honest`. After `honest`, nothing below a flooder or its sponsors (roots aside) has to cross, not even a revocation | M1 reports `cut`, and M2 reports `honest` |
| the simulator's `grant_freshness` | A device may answer if it reported one of those outcomes, even to a liar | M2, M5 |
| the lab's `may_refresh` | A device may answer while it lacks a flood, or any 1,000 facts | M2 |

### An answer was judged against the device that gave it

`Verdicts` and `RevocationFinal` compare an answer with the facts that this device holds at that moment. A device that lacks the revocation is then right to say
`trusted`, although it has just met a carrier (M2), or signed that revocation itself and lost it (M5). The simulator had every step of M5 among its faults,
and listed the result under "What is excused". Nothing compared an answer with what the peer held.

### Shapes were replayed, not searched

The simulator draws its faults at random, but not its floods. It has four fixed pools of 1,800 facts, in one seed of a hundred. The lab and the library's tests have four shapes too.
All were written alongside the flood detector, and are what it detects: one key, or one even level of keys below it. Little but the counts varied.

The breaks lie just past constants that no test crossed. A meeting leaves out at most 32 subtrees, each of at least 512 facts, so M3 needs 33 × 512 = 16,896 facts,
and the simulator's stores end at 4,000. The search for floods stops after 48 steps (M1). The README's "hardest flood that we could think of" was exactly that.

### The simulator had no airtime

Its clock moves by a random step, whatever was sent. It could not see that a revocation was late, and "the order in which facts cross" was listed as not covered.
Once the faults end it lets every meeting run to its end, and given that, M1 and M2 do converge. In the field the link goes after 3 s, and in M1 the next meeting starts again from nothing.

### One hop, one meeting, one unit

The flood tests hand junk to one device and look at its peers. The fleet's report counted the junk that had spread, but no check failed on it, or on the size of a disk (M3, M4).
The threshold counts facts, and so did the judges, although a roster of 33 KB packs into 85 bytes. The bound on memory was tested on one session, with messages of zeros
and none that unpacks into something larger (M9). The test of replays asked whether the device was fooled, and not what its reply gave away (M10).

### The attacks were answered case by case

The [two rounds](../checks/attacks.md) found relatives of M4, M7 and M9: large rosters, false claims, and memory held by many calls. Each got a cap or a special case, and a test of that one attack.
Nobody then varied the attack to get round the new cap. What could not be capped went into the promises as a limit, where every later check took it as allowed, and some of
those limits were only reasoned about: we wrote that the caps bound what honest peers pass on, and never measured it. Neither round played an honest admin with much to do (M8).

The bugs that we planted to prove the checks had the same bias. Each broke something that the product already did, so catching them said nothing of what it had never done.

## Rules for the next tests

1. **Take limits from the promise, never from the product.** A judge imports and copies none of its constants. Write the promise first, and let the product miss it.
2. **Take no device's word.** Outcomes, warnings and reasons for refusing are things to check, and never excuses. Judge by what devices hold and answer.
3. **Judge an answer against what the device met**, as well as against what it holds. A yes is wrong if the only peer that it could rest on held the revocation.
4. **Check both bounds:** what must cross, and what must not. Count bytes on disk as well as facts.
5. **Count airtime, and cut the link.** A cut meeting is a miss. Repeat it, to see whether it makes progress.
6. **Search for the attack.** Draw the whole shape at random and climb towards the worst, with sizes well beyond every cap in the product. Show first that the search finds the known breaks.
7. **Follow junk over several hops and meetings**, with each side dialing, before and after the thief's revocation.
8. **Run honest extremes through the same checks**, so that a defence cannot pass by refusing work.
9. **Measure what an outsider sees, and what all peers cost together.**
10. **When an attack gets in, mend the rule and then vary the attack.** A new excuse in a judge, or a new limit in the promises, is a finding and needs an independent check.

## What broke the first design

[The first design](../README.md#the-three-designs) asked devices to recognise floods, and to be either wholly up to date or not at all. An independent check broke it in thirteen ways, and [the table above](blind-spots.md#what-we-measured) has our measurements of the first ten. Each now has a test.

| | what went wrong | what prevents it | the test |
| --- | --- | --- | --- |
| M1 | A stolen admin kept its own revocation from crossing, by spreading junk over hundreds of keys | A revocation is filed beside its key's enrollment, above all that the key signed | `meetings/bounded_floods/floods.rs::a_thief_cannot_bury_its_own_revocation_or_another_teams` |
| M2 | A flood hid another key's revocation, and the peer answered `trusted` | Fair shares, and no yes without agreement on that key | `meetings/witnesses/answers.rs::no_yes_is_given_while_a_revocation_or_a_roster_may_lie_in_what_is_left` |
| M3 | Honest devices passed on the junk of a key that they all knew to be revoked | Only accepted facts travel | `meetings/bounded_floods/dead_subtrees.rs::no_piece_of_a_revoked_keys_flood_travels_whoever_has_the_revocation` |
| M4 | Junk in small pieces, or in rosters that pack well, filled every disk unnoticed | Allowances count the facts' own bytes, for good | `meetings/bounded_floods/allowances.rs::a_thief_stays_within_its_allowance_over_any_meetings_restarts_and_keys`, `thieves/bounded_floods/large_rosters.rs` |
| M5 | A device that had lost a revocation took the thief's word that nothing was missing | The second copy; a first witness must be confirmed; agreements fall with their witness. **An old copy of the whole disk remains open** | `library/store/second_copy.rs::a_thief_cannot_undo_its_revocation_after_damage_a_wipe_or_an_old_copy_of_the_store`, `meetings/witnesses/answers.rs::an_agreement_lapses_with_its_witness_and_an_older_one_stands` |
| M6 | Two stolen devices got their honest admin blamed for their flood | Nobody is blamed, and each device has its own allowance | `meetings/bounded_floods/allowances.rs::full_devices_are_named_themselves_and_their_team_goes_on` |
| M7 | One false report of a flood stopped all questions about teams | No word of a peer's ends an agreement or raises a warning | `thieves/theft_stays_local/claims.rs::no_accusation_makes_a_device_refuse_or_warn` |
| M8 | Honest bulk work was reported as theft, and the report never ended | A warning is a size against an allowance, and ends when that is raised | `cli/allowances.rs::forty_new_teams_and_five_hundred_tablets_raise_no_alarm` |
| M9 | A thief's spare keys took a gigabyte of memory with a few megabytes of packed facts | Facts are counted while they are rebuilt, and all meetings share one budget | `thieves/bounded_floods/memory.rs::a_group_is_counted_while_it_is_rebuilt_and_before_it_is_verified`, `thieves/bounded_floods/crowds.rs::many_keys_share_one_budget_and_push_out_only_each_other` |
| M10 | A stranger could track a device by replaying a frame, and an invitation was enough to learn its team | The members' secret, and a first reply of fixed size | `thieves/theft_stays_local/outsiders.rs::a_replayed_meeting_gets_the_same_answer_from_any_device_and_is_no_meeting`, `thieves/theft_stays_local/outsiders.rs::a_handshake_made_from_an_invitation_gets_no_more_than_silence_does` |
| M11 | A device that had been away for a week refused every question for dozens of meetings | Agreement subtree by subtree, the own teams first | `meetings/witnesses/answers.rs::a_returning_device_answers_for_both_teams_and_all_members_after_one_meeting` |
| M12 | A fleet whose roots stayed offline could never catch up | A signed snapshot or whole bundle catches a device up | `cli/stores.rs::a_fleet_whose_root_stays_offline_starts_from_its_bundle` |
| M13 | Other versions of the protocol, of facts and of the store were all refused | [Releases can be mixed](../../docs/behaviour.md#10-releases-can-be-mixed) | `thieves/same_facts/versions.rs::with_no_version_in_common_revocations_are_swapped_and_both_say_why`, `library/frozen/stores.rs::the_store_of_every_format_opens` |
