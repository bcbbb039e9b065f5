# Decisions

Each entry is one key decision: the problem, the options with their numbers, the choice, and what we guessed wrong.

## Trust and facts

| entry | its subject |
| --- | --- |
| [trust-rules](trust-rules.md) | Revocations are final, so the right to revoke is narrow |
| [verdicts](verdicts.md) | Verdicts are worked out on demand, and not kept in memory |
| [revocations](revocations.md) | A revocation carries its own proof |
| [signatures](signatures.md) | One rule for checking a signature, alone or in a batch |
| [formats](formats.md) | Facts, tickets and the wire are frozen, with room to grow |
| [agreement](agreement.md) | A yes needs a recent comparison with a trusted peer |
| [resuming](resuming.md) | A killed app goes on answering, a boot costs one meeting, and how many questions are refused |
| [later-enrollments](later-enrollments.md) | Equal revoked keys let a meeting speak for keys that are enrolled after it |
| [honest-teams](honest-teams.md) | Only a device that has lost its past must doubt its first peer |

## The meeting

| entry | its subject |
| --- | --- |
| [announcements](announcements.md) | The latest revocations cross before the handshake |
| [waiting-for-turns](waiting-for-turns.md) | An opening takes one turn, and what else an announced revocation waits for |
| [slowest-percent](slowest-percent.md) | An offer of orphans is made ahead only if the last was of use, and why 0.8 round trips are out of reach |
| [reading-early](reading-early.md) | Announced revocations are taken before their frame's tag |
| [layout](layout.md) | Modules for what keeps a revocation and for what says yes, and tests filed by promise |
| [length-of-the-manual](length-of-the-manual.md) | Words by page, how many were only moved, and why the target is missed |
| [live-thief](live-thief.md) | What a flood costs while it goes round, a second sketch that leaves it out, and why it is not rationed |
| [many-revocations](many-revocations.md) | Only one side names its keys, and a team's oldest keys keep their places in the list |
| [accepted-facts](accepted-facts.md) | Nothing below a revoked key travels, and a revocation is filed above the thief's junk |
| [reconciliation](reconciliation.md) | A cached sketch finds the difference, and a digest proves that none is left (*partly superseded*) |
| [one-reconciler](one-reconciler.md) | One step finds any difference, and one fair queue says what goes next |
| [scheduler](scheduler.md) | A backlog is searched only as fast as it moves. What each rule of the queue gains |
| [meeting-choices](meeting-choices.md) | The order, pace, guesses and timeouts that the protocol leaves free |
| [sketches](sketches.md) | Guess that the peer lacks the latest facts, and let the sketch correct the guess |
| [sending a backlog](sending-a-backlog.md) | No stream and no new message: larger slices that rest on the guess, read from the newest tables |
| [depot](depot.md) | A busy device allows for what has changed since it asked |
| [wire](wire.md) | Facts are packed against what the receiver holds (*partly superseded*) |
| [allowances](allowances.md) | Each subtree has a bounded share of the disk |
| [caps](caps.md) | A full list never changes an answer, and a peer pays in bytes for the work that it causes |
| [datagrams](datagrams.md) | A revocation fits 106 bytes, with no connection |
| [salts](salts.md) | Probes ask about no sponsor twice and are paced, so that floods' limits do not hang on a salt |
| [older-peers](older-peers.md) | A peer from before release 0.1.0 only swaps revocations |
| [cross-check](cross-check.md) | A device asks about every key whose enrollment it holds or has compacted |
| [searching-for-keys](searching-for-keys.md) | A full subtree's unnamed revocations are fetched at the end of a meeting |
| [floods-yield](floods-yield.md) | A flood's slices wait for the search of other subtrees |
| [bluetooth](bluetooth.md) | A beacon of 13 bytes, and one schedule and one loop for every kind of link |
| [revocation-first](revocation-first.md), [floods](floods.md) | The first design's handshake, and its recognition of floods (*superseded*) |

## The store, and what a device costs

| entry | its subject |
| --- | --- |
| [syncs](syncs.md) | A commit takes two rounds of syncs, and commits that wait together share them |
| [storage](storage.md) | One log, and an index that can add up any range (*partly superseded*) |
| [format-15](format-15.md) | The migration rewrites nothing, and old files stay until all in them is durable elsewhere |
| [platforms-and-the-store](platforms-and-the-store.md) | Four assumptions about disks and clocks that did not hold |
| [bulk-path](bulk-path.md) | Facts are prepared on all cores ahead of a short commit, with filters that last only as long as the backlog |
| [packing](packing.md) | Records refer to earlier ones, which halves the disk |
| [keeping](keeping.md) | A second copy of the revocations; converting and compacting a store |
| [measuring-speed](measuring-speed.md) | A phone's flash in the lab, and one script that measures this release and the last alike |
| [receiving-pipeline](receiving-pipeline.md) | A peer's facts are checked and committed beside the link, and later messages wait for them |
| [cost-of-receiving](cost-of-receiving.md) | The profiles of a backlog and of short meetings, and why small savings do not reach their targets |
| [cost-of-a-meeting](cost-of-a-meeting.md) | Every target for cost, met or missed and why; other allocators; 10 and 30 million facts |
| [budget](budget.md) | All meetings share one budget of memory and CPU. The comparison with negentropy |
| [processor](processor.md) | Where the CPU time went, and why idle memory stayed high |
| [public-api](public-api.md) | The store is private, and what only an administrator needs is a crate of its own |
| [dependencies](dependencies.md) | We sum the digest ourselves. What a phone links |

## Tools for people

| entry | its subject |
| --- | --- |
| [admin-tools](admin-tools.md) | Previewing a revocation; joining in two steps; rescue; bundles |
| [one-secret](one-secret.md) | A device keeps one secret, and only a person revokes its earlier keys |
| [handover](handover.md) | An admin can leave without anyone needing a new key |
| [whole-handovers](whole-handovers.md) | A handover copies everything or refuses, only a person runs a late copy, and a deputy can stand by |
| [roster-edits](roster-edits.md) | An edit says whom it adds and drops, and only that is flagged |
| [bulletins](bulletins.md) | A yes says how old its news is, and a depot can demand an age |
| [fleet-view](fleet-view.md) | What headquarters can know of its fleet; keeping whom a revocation has reached; naming builds |
| [early answers](early-answers.md) | A new device answers for its team once its sponsor has briefed it |
| [partial devices](partial-devices.md) | A device keeps only some scopes, and only their names cross the link |
| [a partial device's own scope](own-scope.md) | `keep` alone says what is kept, and a device signs only in a scope that it keeps |
| [signed-requests](signed-requests.md) | Requests that cannot be replayed, with no clock; keys at rest |
| [fleet-tools](fleet-tools.md) | A label never picks a key, and a batch can be run again |
| [daemon-waits-for-nobody](daemon-waits-for-nobody.md) | The daemon's log goes through a bounded queue, and only a stop signal ends it |
| [crowds-of-callers](crowds-of-callers.md) | Callers wait for a place, so each announcement is read |
| [cost-of-looking](cost-of-looking.md) | What each request and command costs at 3 million facts, and how lists are paged |
| [addresses](addresses.md) | One reader for addresses; what resolvers, collectors and BlueZ expect |
| [peers-and-console](peers-and-console.md) | When to dial a peer; how the console keeps its secret |
| [radio-budget](radio-budget.md) | A day on one battery: gossip at a bounded rate, quotas for revocations, and metered links |
| [console-for-the-bad-day](console-for-the-bad-day.md) | Letting a phone in; showing whom a revocation has reached |
| [console-says-what-is-so](console-says-what-is-so.md) | The console asks the device, where it had guessed |
| [typed-and-saved](typed-and-saved.md) | One reader each for times, tickets, sheets and folders |
| [platforms](platforms.md) | Where the code disagreed with Android, iOS and others |
| [android-library](android-library.md) | Linking the Android library with no NDK at hand |
| [an-admins-app](an-admins-app.md) | The bindings get an admin's screens, by the program's own code |
| [packages](packages.md) | How the wheel, the Debian package and the Android code are built and checked |

## How it is tested

| entry | its subject |
| --- | --- |
| [proof](proof.md) | The laws are proved of a model, and that same model answers the library's test cases |
| [faults](faults.md) | A deterministic simulator, and the bugs that it found |
| [test-kit](test-kit.md) | The tests share one model, signer, radio and disk, and which copies stay |
| [small-caps](small-caps.md) | The simulator overflows every list, and counts work |
| [flood-search](flood-search.md) | A search for the most harmful flood |
| [contract-judge](contract-judge.md) | A judge that knows only the contract, what it catches by itself, and how the simulator judges the home |
| [real-faults](real-faults.md) | An independent checker of real machines that lose power |
| [contract-judge-of-real-runs](contract-judge-of-real-runs.md) | A second judge of the same record, which knows only the contract and counts refusals |
| [checking-agreement](checking-agreement.md) | Judging from requests and replies alone whether a yes was allowed |
| [judging-the-home](judging-the-home.md) | Each rule of the judges that changed for the home and for roster edits, and why |
| [not-converging](not-converging.md) | Why half of 403 bugs came from earlier fixes, and what we do instead |
| [blind-spots](blind-spots.md) | Why every check missed ten breaks, and the rules for tests since |
| [home](home.md) | Every revocation goes through one write-ahead file, kept twice, so a full disk needs no special path |
| [revoked-keys-in-the-index](revoked-keys-in-the-index.md) | The digest of the revoked keys is a sum, and the orphans wait in a queue, so nothing goes through all revoked keys |
| [whole-store-jobs](whole-store-jobs.md) | Export, compaction and audit on all cores, an audit that sorts on disk, and why a fact still takes 320 bytes |
| [starts-and-questions](starts-and-questions.md) | What made a start, a question and `status` grow with the store, what each change gained, and what is left |
| [narrower-judges.md](narrower-judges.md) | The judges' late excuses, cut down to their arguments |
| [fleet](fleet.md) | Running thousands of devices on many machines, with no master |
| [harder-fleet](harder-fleet.md) | Floods that travel, and where the slowest 1% of revocations spend their time |
| [larger-fleet](larger-fleet.md) | Fitting thousands of devices on one disk, and the question for 40,000 |
| [whole-fleet](whole-fleet.md) | Why 40,000 devices missed three of five checks, and the forecast for 400,000 |
| [one-runner](one-runner.md) | A run on one machine is a run on many with one host |

## Fixing the bugs of 0.2.0

| entry | its subject |
| --- | --- |
| [narrower-excuses](narrower-excuses.md) | Narrower excuses |
| [news-within-a-bound](news-within-a-bound.md) | News crosses within a bound |

## Ending the wrong answers of 0.2.0

| entry | its subject |
| --- | --- |
| [the-gap](the-gap.md) | What a device cannot name stops its answers about teams |
| [ballast](ballast.md) | A device holds a week of room for itself |
| [small-fixes-for-the-folders](small-fixes-for-the-folders.md) | Small fixes for restores and lost folders, in place of a new record |
| [heads](heads.md) | Each signer's highest roster crosses first, and answers may rest on that |
| [news-overtakes](news-overtakes.md) | News overtakes a backlog in one queue, shared down the tree |
| [vouchers](vouchers.md) | A bulletin vouches for a crowded team's members |
| [room in a bulletin](room-in-a-bulletin.md) | How a bulletin shares its room among turnover, fallen admins and thieves |
| [format-16](format-16.md) | Two bits that let a revocation travel after a wipe |
| [roster-names](roster-names.md) | The second folder names the rosters that the device has held |
| [heads-on-a-weak-link](heads-on-a-weak-link.md) | Why the heads starved on a weak link |
| [console-pairing](console-pairing.md) | A phone is paired with the console by six digits |
| [one-queue-for-the-tests](one-queue-for-the-tests.md) | All builds, checks and tests run from one queue |

## A faster meeting than 0.2.0's

| entry | its subject |
| --- | --- |
| [measuring-on-the-link](measuring-on-the-link.md) | Measuring meetings on the standard link, between any two builds |
| [limits-for-many-keys](limits-for-many-keys.md) | The limits and targets for 25 and 200 keys count the proof of liveness |
| [around-crowds](around-crowds.md) | Revocations are ranked by how crowded their subtrees are, so a flood hides none |
| [bursts](bursts.md) | Where a burst of revocations spends its time |
| [long-first-flight](long-first-flight.md) | A longer first flight is faster, and is off because of what it tells an outsider |
| [commit-by-runs](commit-by-runs.md) | A peer's facts are committed by runs |
| [cost-of-a-commit](cost-of-a-commit.md) | No flush for a roster, and the syncs that are left |
| [right-of-way](right-of-way.md) | Bulk work pauses for revocations, and why that is not enough |
| [bad-day](bad-day.md) | A depot serves a crowd of callers in waves |
| [revocations-first-in-a-crowd](revocations-first-in-a-crowd.md) | A crowd gets its revocations before the rest of its meetings |
| [slower-since-0.2.0](slower-since-0.2.0.md) | The causes of four slowdowns |
| [ration](ration.md) | A ration for a signer's new facts lost, and is kept as a patch |
| [lot](lot.md) | A lot for heavy teams lost as the ration did, and is kept as a patch |
| [notices-on-the-link](notices-on-the-link.md) | A notice that overtakes its key's enrollment |
| [preparing-a-fleet](preparing-a-fleet.md) | Preparing a fleet once, and its sixth check |
| [path-of-a-revocation](path-of-a-revocation.md) | Where a carried revocation's time goes |
| [ahead-of-a-commit](ahead-of-a-commit.md) | A revocation is in force without waiting for an import |
| [filter-of-the-tally](filter-of-the-tally.md) | Beside a flood, the announcement has a filter of the latest honest revocations |
| [repeated-lookups](repeated-lookups.md) | The lookups that a depot repeats |
| [what-a-fact-costs](what-a-fact-costs.md) | A flood's revocations share commits, and why an honest meeting gained nothing |
| [the-second-flight](the-second-flight.md) | Why a fleet's revocations need a second flight, and ten places in an announcement beside a flood |
| [solving-the-short-sketch](solving-the-short-sketch.md) | Beside a flood, three cells are solved as equations, so ten places and old revocations both fit |
| [list-of-names](list-of-names.md) | A list of short names in the announcement lost, and is kept as a patch |

## The surge, the fleet, and the shape of the code

| entry | its subject |
| --- | --- |
| [lean-devices](lean-devices.md) | A partial device keeps every team's heads, and answers for any team's members |
| [groups-of-spans](groups-of-spans.md) | A phone's many kept spans are compared in groups |
| [uncompared-heads](uncompared-heads.md) | What a partial device answers after a peer of release 0.2.0 |
| [latest-removals](latest-removals.md) | The latest removals are named with the first answers |
| [heads-first](heads-first.md) | Whole devices that cannot answer yet compare heads first |
| [stream](stream.md) | A stream of sorted runs for fast links, and why its targets are missed |
| [forecast-of-the-surge](forecast-of-the-surge.md) | What users would feel at 200,000 facts a day, held against real runs |
| [four-thousand](four-thousand.md) | Six checks on one machine, and 2,000 lean devices in a surge |
| [four-thousand-again](four-thousand-again.md) | The same two fleets, with heads and removals first |
| [whole-fleet-again](whole-fleet-again.md) | Why 40,000 devices missed three of six checks |
| [whole-fleet-third](whole-fleet-third.md) | Why they still miss two, on machines with room |
| [reshaping](reshaping.md) | The layers, the meeting's states, and the end of full meetings with 0.1.0 |
| [words](words.md) | The field's words in the code and the manual, and the size of the crates |

## The operators' jobs

| entry | its subject |
| --- | --- |
| [bad-day-jobs](bad-day-jobs.md) | A lost crate, an auditor and a file for the team |
| [problems-in-the-status](problems-in-the-status.md) | One list of what stops news |
| [iroh-and-radio-adapters](iroh-and-radio-adapters.md) | An app's records by iroh, and adapters for LoRa radios |

## Fixing the bugs of 0.3.0

| entry | its subject |
| --- | --- |
| [one-reading](one-reading.md) | The store and what it lacks are read as one value |
| [errors-open-the-gap](errors-open-the-gap.md) | An error or a full list ends in a refusal |
| [the-quiet-wait](the-quiet-wait.md) | The quiet wait: a lost roster is not given up while it would decide |
| [one-decision-at-a-start](one-decision-at-a-start.md) | One function decides whether a store continues the last one |
| [room-that-is-real](room-that-is-real.md) | Room that is real, and markers where there is none |
| [heads-at-any-size](heads-at-any-size.md) | Heads at any size |
| [where-a-peers-list-is-cut](where-a-peers-list-is-cut.md) | Where a peer's list of heads is cut |
| [below-conflicts](below-conflicts.md) | The rosters below a conflict travel like heads |
| [doubts-by-key](doubts-by-key.md) | A doubt about a key holds under all its sponsors |
| [one-question](one-question.md) | One function asks every question that rests on facts |
