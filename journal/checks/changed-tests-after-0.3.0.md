# The tests and judges that changed after release 0.3.0

An independent check read every change from `bb997f42` until `c1065cb1` to an existing test, judge, recorder or fixture, and to [the promises](../../docs/promises.md). It wrote none of them. It ran the checker's unit tests, and judged 39 kept records of real daemons before and after its own changes, with the same findings. It built and ran no Rust, and no browser or process test.

## The history checker

| change | verdict |
| --- | --- |
| A second revocation of a key may come from a peer, if the first came at the same moment ([11500](../bugs/bug-11500-two-revocations-at-one-moment.md)) | **Narrowed.** The old rule was wrong, since the log's order is not the order of taking. But two overlapping meetings excused any number of revocations, as in a flood. Each meeting or datagram now explains one. A needless second one within that window still passes |
| A revocation that is dated ahead counts from its lost request on ([11501](../bugs/bug-11501-the-judge-believed-a-revocations-date.md)) | Accepted. It is the condition that the check of origins already had, and nothing counts before its request |
| A cut meeting may catch a whole device up ([11502](../bugs/bug-11502-the-judge-and-a-cut-survey.md)) | Accepted. It asks more than after a partial meeting. It goes by what was signed in the whole run, so it also excuses a subtree that fills only later, as the rule for partial meetings does. It asks for no orphans if the peer was damaged or compacting |
| The recorder goes on if a witness attests no snapshot ([11503](../bugs/bug-11503-the-recorder-and-an-unattested-snapshot.md)) | **Narrowed.** Any loss in a device's past excused it for good, which held for 65 of 80 devices at the end of eight runs. A witness that never attested again after a wipe would have passed. The excuse now ends once its meetings span a period, and holds for 34 of them, among them both witnesses that really refused |
| A carrier that died unlisted may have had any revocation that had been asked for ([11504](../bugs/bug-11504-the-judge-and-a-carrier-that-died.md)) | Accepted. It explains only a refusal about a key below that carrier. It does not ask how the revocation can have reached the carrier |
| A full disk explains `fact_awaited` beyond a period, for a roster above the version in force | **Narrowed.** [The quiet wait](../decisions/the-quiet-wait.md) orders it. But a roster that was signed after the disk had room again also counted, and kept any older wait alive. It must now be signed by then. The change had no test, and has two |
| The recorder and the strict check give `even_if_not_in_force` with each named version | Accepted. The workload is as before. These runs do not try the new refusal |
| The regions' judge names bug 11600 in place of 10001 | Accepted. Only the words changed, and the run still fails |
| The phones of the drill of requests, and the lab's hollow stores, are marked as linked | Accepted. Their room was holes before too. So neither shows that the room for revocations is real |

## The simulator

| change | verdict |
| --- | --- |
| `FactAwaited` is allowed in a subtree where a whole sample was declined, or the list overflowed | Accepted. It allows a refusal that replaces a wrong yes, and the fleet must still answer after a period. Only `unsampled.rs` shows that the carrier ends it earlier |
| After a period, the operator gives up lost rosters | **Doubted.** The quiet wait orders it, and it needs a roster that is really missing. But one such team is enough, and the declaration also ends that device's gap and its waits in full subtrees. So a timer that never ends those goes unseen there. It should first demand that each of the device's refusals is for such a roster |
| A partial device may hold a lower roster of another scope, after a conflict at the top | **Doubted.** The old rule pinned bug 10001. But the new one has no floor, so a phone could take a team's whole history. It should allow nothing below the version that was in force. Nothing here demands that the rosters come |
| A partial device may refuse as `FactsMissed` after a failed import | Accepted, since the wait must still end after a period. Any error of `add_facts` counts, and not only a repair's |
| The partial fleet checks each finished meeting for heads, and has a mode with short lists | Accepted. The old seeds keep their caps and gain a check. The new mode demands a refusal where a head is not covered, but holds no answer against a whole device |
| Five more caps are drawn small | Accepted. Each has a stream of its own, so a seed's other draws stay |
| Eight planted bugs name other lines | Accepted. Each text is in its file once, and plants the same mistake. They were not planted again |
| The contract's judge reads `Obstacle` in place of a sentence, and others read through `Device::read` | Accepted. The conditions are the same |
| The fuzzer has seeds of the new messages | Accepted. Only additions |

## Tests

| change | verdict |
| --- | --- |
| `lost_rosters.rs`: a lost roster is given up by a declaration, and not by time. Bug 371's test lost its mark | Accepted. Stricter, with the same timing |
| `lean_devices.rs`: two tests of bug 10001 lost their marks, and one demands version 2 and a denial in place of a refusal | Accepted. That is the whole device's answer |
| `stories.py` declares if `fact_awaited` outlasts a period | **Doubted.** It does so for any awaited fact, so it would hide a wait for an enrollment or a revocation that never ends. It should declare only if the refusal names a `version` |
| The handover tests' phones have a whole past | Accepted. Any other store now disputes every member, which a new test shows. No assertion changed |
| `test_every_reading.py` demands `must_disconnect` for an unknown key, once a device has caught up | Accepted. The old `false` was the bug, and one value is now demanded. For a live subkey of another scope that is not the whole device's answer, but the call is only for keys that were let in |
| `test_lacking_facts.py`, `earlier_keys.rs`, `lacking-facts.test.js` and `console.test.js` meet a peer before they ask | Accepted. A stale device now calls no list complete, and the assertions are the same |
| `tasks.test.js` expects "The last roster known here" on a stale device | Accepted. The old words were the bug |
| `fleet.rs` counts a narrower scope as a team of its own | Accepted. The old test pinned that it hid a silent team |
| Five files of tests consent to rosters that will not be in force | Accepted. They stage those on purpose, and no assertion changed |
| `ssh_sessions.rs` takes its PAM lines from the manual, and `scripts/test-sshd` runs the whole module | Accepted. Stricter |
| Three tests expect `team` and `version` in `FactAwaited`, and others compare `Obstacle` or read through `Device::read` | Accepted. As strict |
| The radios' mock node and shared instance, and the set-ups of `test_console_time.py` and `many_heads.rs` | Accepted. They do what they did, and more |

## Later changes

The first five had one reader besides their author, who read the code and ran nothing. The others had none.

| change | verdict |
| --- | --- |
| The judge knows that an awaited revocation holds under a key's other live sponsors | Accepted. It is the rule of bug 11800, and the same evidence is demanded |
| The judge allows a wait for the signer of any awaited fact, once the list may be full and a subtree has declined something | **Doubted.** It does not model which entry is pushed out, so it could excuse a needless refusal in such a run. It excuses no yes |
| The judge allows a wait for an acknowledged roster that was damaged before it had read it | Accepted. The roster must be owed, damaged and not held |
| The operator gives up lost rosters unless the device refuses for another reason | Accepted. She now declares only if every waiting team waits for a lost roster |
| `test_the_key_gets_its_place_and_its_nickname` is marked, with the same body | Accepted. Bug 11419 is open again, since its fix bred a worse one |
| `nor_in_a_provisioning` passes over four runs that open the gap | **Weaker.** It is open as bug 11024 |
| Three process tests expect the new words of the refusal, with the version. `test_earlier_keys.py` meets a peer before it asks. `own-answer.test.js` waits for the exact heading, since "If it is revoked" matched too | Not read |

## Two judges of the real run

Someone who wrote neither change judged both kept records with the judges before and after `4ec2a8ce`, and read the calls and the library's code. Each record fails before, and has no violation after.

| change | verdict |
| --- | --- |
| A revocation that was not yet listed when the call began does not extend what a stream owes ([12558](../bugs/bug-12558-an-event-is-skipped-in-the-real-run.md)) | **Accepted.** The old judge was wrong. The stream told of place 77 and left its cursor at 74, so a reader that goes on still gets the revocation at 75. The library tells such a revocation in a batch of its own, which moves no cursor. The manual's promise is about going on from the cursor, and all up to the cursor is still owed. The excuse also covers a revocation that was committed during the call, or that no peer brought. The record has no time for each event and does not say who brought a fact, so it cannot tell those apart. Either hides a skipped event only until the cursor passes it |
| A status that names the fallen witness under `partly_stale` is no answer on its word ([12559](../bugs/bug-12559-a-new-device-is-only-partly-stale-after-its-witness-is-cut-off.md)) | **Accepted.** The old judge was wrong, since the manual lists `witness_untrusted` as a reason that refuses only some questions. The new one demands that reason, that witness, and a false `answers_own_team`, and lets no further question pass. But a recruit is asked only about its witness, so no real run shows that it refuses about other keys. Only the doctored story tests that |

## The promises

| change | verdict |
| --- | --- |
| Promise 10 has a third case that needs an operator: a lost roster of which no peer has a copy | **Weaker,** and accepted as the cost of ending bug 371's wrong yes |
| Limit A lists [bug 11110](../bugs/bug-11110-an-unnamed-removal-is-given-up.md) in place of bug 371 | **Rejected for full subtrees.** The case is narrower for damage, and now admits full disks, which was true before. But it also takes in a roster that a full subtree has declined. The device can name that roster, and waiting would stop only that subtree's teams, as limit E allows. So that yes is a choice, and belongs among the known issues, with a marked test of its own |
