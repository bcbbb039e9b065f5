# Attacks: what got in, and what held

The simulator finds only what its authors thought of. So each design was also attacked by an independent check that read the documents and the source as a thief would:
with a stolen device key, an admin's and a coordinator's, before and after revocation; as a stranger on the same network; as another user of the machine; and as a web page in the admin's browser.

Each finding has a test that failed before its fix, in `crates/meetsync/tests/thieves/` or `crates/meetsync-cli/tests/cli/crowding.rs`.
Work is counted in reads of the disk. Sizes beyond those of the tests are arithmetic, not measurements. [The promises](../../docs/threats.md#what-a-thief-can-still-do) list what a thief can still do.

**The lesson:** we answered the first two rounds case by case, each with a cap or a special rule, and a later check [got round those caps](../decisions/blind-spots.md). What lasted were the changes of design.

## The first design, by reading

> **Partly superseded.** The defences against floods and false accusations in this table have given way to [accepted-facts](../decisions/accepted-facts.md), [allowances](../decisions/allowances.md) and [agreement](../decisions/agreement.md). A "lane" is now called a subtree.

| who | the attack | before | what was done |
| --- | --- | --- | --- |
| any trusted key | Claim that a root's lane is an unfinished flood. Any real flood below it, even a dead one, kept the claim from being reviewed | no answer for any team, through honest meetings, for up to a day | Only a flood that covers the claimed lane defers the review |
| any trusted key | Claim that its own coordinator floods, and bear that out with its own facts | 200 subkeys silenced a region, and the warning named the coordinator | The claimant's own branch is no evidence |
| a revoked admin | Make the same claims with a spare key | they stood after the revocation | A claim falls with any key on the claimant's chain. A cut-off peer neither makes nor ends one |
| a revoked admin | Refuse a former member, with a new key's enrollment beside that member's revocation | it was stored, and a held enrollment earns meetings | Only what the revocation needs may come with it |
| a stolen admin | Call a daemon with many keys. Places were counted by key, so the oldest caller, the honest one, was cut | the honest meeting was cut | Places are counted down the chain |
| a stranger who knows the network's id | Send messages in place of a chain. 128 were kept, of up to 1 MiB, on each of 128 connections | nothing stopped it for 10 s | At most four such messages, and 512 KiB in all, wait for a peer that is not admitted |
| two stolen devices | Enroll the same keys. Every round went through all that a flood shares, also after both were revoked | 2,000 keys: 69,394 reads in a later meeting, against 1,058 with none shared | The search is kept and brought up to date from the log. None is made in a live lane, which must cross whole anyway |
| a stolen admin | Flood with rosters of 1,024 members. The caps counted facts | 2,000 crossed in 203 KB and took 66 MB. The default cap would be 66 GB | A fact counts once more for each 2 KiB |
| a revoked admin | Give one key many sponsors, then name it in last words. Its standing was worked out under the commit lock | commits waited for the whole walk | It is worked out before the lock |
| a revoked admin | Leave made-up teams with two rosters of one version. `status` went through them all, for ever | 1,000 teams: 4,614 reads each time | Stretches of teams without a conflict are remembered |
| a stolen admin | Revoke many times a key with many sponsors, while a roster search is kept | 200 of each: 121,807 reads for one question | The kept search is given up at such a key |
| any trusted key | Grind an enrollment whose id begins like an honest one's. With 40,000 targets, one try in 200,000 makes a twin that sorts first | that key's revocation took 2.83 round trips, not 1.66 | A short reference means the enrollment held longest |
| any admitted key | Send a megabyte of empty groups, which no cap counted | half a million were held for one commit | They are malformed |

### What was read, and held

None of these was run as an attack. The simulator, the fuzzers and `cli/console.rs` cover some.

- **Split verdicts.** No verdict reads a setting, a clock or an order of arrival, and every hit on a short prefix is confirmed against the fact.
- **Replayed consent.** A stolen sponsor can enroll an honest key again and again, but lookups pass all the repeats in one step.
- **Deep chains and large groups.** A revocation with both its chains always fits in a group.
- **Panics.** Counts, gauges and paths from a peer are capped before they are added or sliced.
- **A web page.** The console checks `Host` and `Origin`, takes its secret in a header, and makes no markup from text. The API is not on a port.
- **Another user.** The folder, the key and the socket are the owner's alone, and the console's port gives only the page's files without the secret.

## The first design, against running daemons

Another independent check drew up its attacks from the documents, and ran them with the Python client against release builds, on loopback and in a network namespace.
The machine was busy, so times are rough. "One core" is a daemon pinned to one, and "slowest" is of 20 honest meetings beside the attack. Attacks marked † were run only as tests.

| who | the attack | before | after, and what was done |
| --- | --- | --- | --- |
| a stolen admin | Fill a disk of 40 MB, then revoke keys of its own | 0 bytes left. The thief stayed trusted through a meeting with its revocation | 12,180 of 16,352 KiB left, also after a restart. [The reserve is shared out](#sharing-out-the-reserve) |
| any admitted key † | Send one large commit just before the disk is tight | it ran on into the reserve | Room is judged under the commit lock, with the commit's size |
| a revoked key | Call a full device that has never heard of it | that device had refused the revocation, as of no trusted key, and gave a full meeting | Refused. The reserve takes the revocation of any admin or device |
| a stolen admin and any other key | Enroll that key under 300 new admins. Only 256 enrollments were looked at | its own sponsor could not revoke it: `not_entitled` | A plan goes through all its sponsors |
| the same † | Enroll it once more, with its sponsor as guardian. The revocation then named an enrollment that no peer had | 2.97 round trips, not 1.66 | A revocation names the live enrollments held longest |
| a stolen admin † | Replay its guardian's consent, to make it an admin. The guardian then signed under that enrollment | 2.86 round trips, not 1.68 | The same |
| a stranger who knows the network's id | Hold half a message on each of 127 connections. The first round's cap counted only whole ones | 227 MiB | 89 MiB, by an attack fitted to the new cap: 256 KiB in all from a peer that is not admitted |
| the same, or a revoked key | Send 2,000 signatures as a chain, or as last words, on 120 connections | 26 ms of CPU for each. On one core the slowest took 2.7 s and 3.8 s, in 356 MiB | 3 ms; 145 ms and 8 ms, in 132 MiB. Only the chain that decides is verified, and last words only if their first revocation has the right |
| anyone on the network, with no key | Say goodbye in a peer's name, by multicast DNS | both forgot each other, and a revocation waited 10 s for their next query | 14 ms. A peer that has been met is forgotten only when a try fails too. Nor does its key move to an address that relays it (†) |
| any admitted key | Stop reading, and send messages of 1 MB in 8 meetings. There can be 64 | 480 MiB | 68 MiB. At most 5 MiB wait in a meeting, counted as decoded |
| a stolen device | Send invalid facts in 60 meetings at once | on one core, an honest meeting was cut after 10 s | The slowest took 4 ms. One key's meetings take turns. **An admin's many keys still made it 7 s** |

The tests are in `thieves/{full_disk,decoys,memory,signatures}.rs`, and beside the daemon's `schedule.rs`. The turns have since moved into the library ([budget.md](../decisions/budget.md#sixty-four-hostile-peers)).

These attacks failed:

- **Split verdicts.** In 25 networks, two stolen admins signed 300 random facts: shared keys, guardians, revocations, conflicting and highest versions. Three daemons were each handed other parts, out of order.
  After they had met, their audits agreed, and so did the Python client on the accepted facts.
- **A web page**, as raw requests: a form's post, `Origin: null`, a rebound name, a preflight, the secret in the query, an upgrade, `..` and its escapes, endpoints beyond the console's, and HTTP to the meetings' port. Nothing was revoked or read.
- **Replay.** 100 copies of a recorded call took no admitted place.
- **Calls from the honest peer's own address** did cut an honest call, as [the limits](../../docs/daemon.md) say. The figures above are for calls from another.

### Sharing out the reserve

A cap for each author or sponsor fails against an admin, who has any number of keys. A fixed share for each depth lets two thieves use up their parent's. Counts kept only in memory are forgiven at each start.
So what a fact takes is a debt of every key on its chain, and it fits while more is left than those debts add up to. The debts are read from the end of the log, and a key's own are not held against its revocation.

The first version locked honest revocations out of a disk that another program had filled, since it took the log's ordinary tail for debts. Now debts shrink with the room, and none is older than the last roster.
The second chose facts before it knew them to be valid. An invalid revocation of the thief itself had the thief's debts forgiven, and the junk that it named stayed: 3 bytes of 64 KiB were left.
Now a peer's fact is taken only in one group with the revocation that it was chosen for. Facts added locally come in no groups, so each such file can still bring 16 KiB for each key that it falsely revokes.
A thief could then still fill all but the reserve. [Allowances](../decisions/allowances.md) later bounded that.

### Can these tests fail?

Bugs were planted to find out, and several passed. The tests now catch them.

| planted bug | why it passed | the test now |
| --- | --- | --- |
| A walk over every key of a flood (25,540 reads) | The bound was relative to a control, which had the same walk | allows 200 reads over the control, and half a read for each further key when the floods are four times as large |
| A scan of the whole log in every round | One read brings hundreds of facts | also bounds the bytes read |
| A remembered search that forgets keys or misses new enrollments | The revocation also travelled with its key's enrollment | gives both sides the enrollment first |
| A team's admin takes 29% of the reserve | Nothing measured the promised quarter | holds an admin's keys to a quarter, and a device to a fifth |
| The daemon sends or receives out of turn | No test used the turns through a link | does |

## The second design

An independent check attacked the second design from its documents, on running devices. It found what the simulator had not, mostly with two stolen keys:
a way to block an admin's revocation for good, three wrong answers, a way to fill an honest region, and a meeting that never ended. [Allowances](../decisions/allowances.md) and [agreement](../decisions/agreement.md) have each case and the rule that mended it.
Its scripts for the last wrong answer and the endless meeting were run again after those fixes, but nobody has attacked the fixes themselves. Two ways past the bound on the disk remain.

These held: false claims of a full subtree, crowding out honest agreements or the second copy, raising an allowance through a second sponsor, telling devices apart by replays, and 7,600 fuzzed meetings.
It did not try large stores, slow links, full disks or knocking.

## The third design

Attacks on the revocation that proves itself, and on their fixes, found 45 faults, and [caps](../decisions/caps.md#the-attack) has them. Later rounds aimed at each new feature.

### Hints and streamed sketches

No wrong yes, false agreement, stall or panic came of 5,000 new seeds, 108,000 flights of random lies, or 7,500 honest meetings with up to 700 revocations on a side. A thief can still do these:

| attack | cost |
| --- | --- |
| Send a sketch one cell at a time, with 4,096 hints | 23 µs for each byte, against 0.9 without, since each cell is decoded anew. Left, since false empty lists cost as much |
| Send one cell that confirms the leader's guess, again and again | 22 reads and 20 µs for each byte |
| Send cells that must be combined | 1 ms at the worst that was found, for 528 bytes |
| Give junk revocations a late date | They keep their subtree's places in an announcement. An honest one with three newer beside it then takes 1.8 round trips instead of 0.8 |
| Send 178 bytes that look like a knock, slowly | They hold a stranger's place for 41 s instead of 14 |

### Handovers, signed requests and datagrams

| on | attack | result |
| --- | --- | --- |
| handover | A stolen leaver hides a flood behind the plan | **It worked.** The plan showed one key, and the successor signed 4,201 facts, which outlast the leaver. Now over 4,096 unlisted facts are refused. Copying only some could drop a notice or change a verdict |
| | Two stolen admins promote the device, whose chains as an admin are read first | **31 copies, where 15 were promised.** It is bounded, so the promise was corrected |
| | A thief below the signer plants rosters and notices | None is copied |
| requests | A revoked key that is still listed carries a new sponsor, or a subkey; an admin of another team signs | Denied |
| | A signer has 1,000 enrollments, half of them cut off | At most twice the reads of one with 100 |
| datagrams | A valid one is replayed, of a key with 600 or 3,000 enrollments, beside 300 or 1,500 revocations | 211 reads for both |
| agreement | A device declines a fact in one meeting, while another meeting has already agreed on that subtree | **The withdrawn agreement came back**, when the other meeting recorded its spans again. That broke promise 5.4, though the yes was one that the witness would have given. A running meeting now loses what is found full elsewhere (`thieves/same_facts/found_full.rs`) |

For the last, comparing times was rejected: it would also keep a meeting from agreeing again on a subtree that it has itself made room in.

What is left: a successor copies the leaver's current rosters whatever they list, since the plan names only the teams. And an honest leaver with over 4,096 revoked admins and devices cannot be taken over.

### The packed store, the index and the schedule

Every attack here was run, on devices in one process. The tests of the schedule are in `transport/schedule/tests.rs`.

| attack | result | what was done |
| --- | --- | --- |
| A stolen device puts records of the log, with good checksums, inside a fact. One bit of that fact flips | **A wrong yes.** The repair stepped over the damage byte by byte, and indexed a forged enrollment by a root and a forged revocation. The thief must guess its place in the log, but has room for 30,000 guesses | Past the first damage in a segment, a repair checks each record's signatures and its author's right (`thieves/nothing_lost/smuggling.rs`). That takes 36 µs a fact on one core, against 10 |
| The same, with a record that must wait for its `via` | **A compaction put it in force**, unjudged | A compaction keeps as pending whatever is not in force |
| The same, with a well-signed record that reaches over honest ones into a second fact of the thief's | **One bit cost 50 of 50 honest facts** that the thief had delivered between the two. The device knew that it had not caught up | Left, and stated in promise 6. The checksum has no secret, and the format is frozen |
| Enroll one key N times, then name made-up keys with its first 8 bytes: in a roster, or in forged last words | **A hang.** An honest device read 512 N times to pass on one roster of 256 members, and 160 N times for a revoked thief's last words. A team's allowance has room for N = 100,000 | The enrollments with one beginning are gone through once, and each key's first is remembered (`store/twins.rs`, `thieves/bounded_floods/lookalikes.rs`) |
| After a handover, send a datagram that names the key's old enrollment | **No newer device could take it.** Relays preferred that one as the oldest, even with no thief, though it no longer travels | A live enrollment goes first (`thieves/bounded_floods/datagrams.rs`) |
| Leave 60 MB of huge facts in an honest snapshot | **Verifying it took 380 MB more memory** | Batches are counted in bytes (`thieves/nothing_lost/snapshots.rs`) |
| A stranger announces 256 false addresses, on the local network or without beacons | **A radio neighbour with other revocations was forgotten** before its turn | The longest unproved queue loses an address |
| A stranger advertises a bait that never answers | **The pause before the next try told the device from others**, also under its next address | Failed tries by radio are forgotten with each new address |
| A stolen leaver raises a key's allowance | The successor signed that too, and the plan did not show it | Left, and stated in promise 3 |
| A stolen admin alternates new rosters with requests by a subkey that has 20,000 enrollments | 40,000 reads and 44 ms for each roster; 20 reads otherwise | Left, and stated |

We first meant to verify only the 33 KB behind the damage, which is as far as one fact reaches. But a smuggled record can end inside the thief's next fact, where more of them follow.

These held:

- 1,448 facts at the edges of the packed forms (the longest scope and label, 16 guardians, 0 to 66 members, keys with two roles and sponsors) came back byte for byte after a restart. The audit stayed sound through a meeting, a compaction and a repair, and a snapshot of them caught a device up.
- In 48 meetings a thief fed up to 700 keys, and revocations of a third of them, to the listener or to both sides before each of the first ten flights, to spoil the listener's guess. Every honest fact and revocation crossed.
- In 64 meetings, with full disks and with 300 cut-off enrollments ahead of the live one, a carrier never listed a peer as reached that lacked the revocation.
- 6,000 made-up announcements, by a revoked and a trusted key, stored nothing and cost 153 reads at most for a whole call.
- One name, repeated 4,096 times in each of 20 requests for facts or revocations, was answered once, at about 1 µs for each byte.

Two real keys with the same 8 bytes take about 2^32 tries, and were not made.

### Those fixes again, and live daemons

A second independent check attacked the fixes above, and then daemons on loopback and in network namespaces. The store's tests are in `thieves/nothing_lost/smuggling.rs`.

| attack | result | what was done |
| --- | --- | --- |
| Plant the checksum that a thief's record has once one bit of its form flips. It then reads as a shorter record, and forged ones follow | **A wrong yes.** They came before the first sign of damage, so the repair did not verify them | All of a damaged segment is verified. A first pass over the checksums spares the intact ones |
| The same, in a commit that reached the log but not the head | **A wrong yes, with no repair**: the bad bytes passed for a torn write | A start verifies the signatures of those commits. The first misread record cannot be well signed |
| Smuggle an honest admin's enrollment with a false card | **Facts acknowledged later were lost**, a subkey's revocation among them. They were packed against that card | A card must be that of its fact |
| Smuggle rosters that name false places for honest keys' cards | **An honest roster was lost** in the same way | Only places that read right as cards are remembered |
| Smuggle what looks like a roster of 16,000 cards | 134 ms of a repair for each | No more than are ever packed |
| Chain smuggled records from one fact of the thief's to the next | **One bit hid 210 KB**, where 33 KB was stated | Left. Promise 6 now says so |
| A stolen admin fills its subtree, and calls with keys that cannot be stored | **The honest caller was cut.** The daemon took chains from the store, so each such key counted as a root | It uses the chain that admitted the caller (`cli/crowding.rs`) |
| With no key, announce two daemons' addresses under other names, and withdraw those | **At their next failed try they forgot each other.** A revocation had not crossed after 130 s | A goodbye counts only for the next try |
| Relay a peer's first meeting, and then announce 256 addresses (on the schedule alone) | **The peer's true address was pushed out** | Left, and [stated](../../docs/daemon.md#finding-peers). No meeting shows which address is the relay |

These held:

- A revocation crossed a line of three daemons while the middle one had 1,500 and more half-open, junk or knocking calls from one address or thousands, 1 GB of noise from its modem, slow requests at its console, a full disk, and a restart on that disk. It took 281 threads and 36 MiB at most.
- 600 altered tickets with good checksums, 200 altered bundles and 348 odd requests to the local API caused no panic. Nor did a thief's whole bundle bring it back on a wiped device.
- The console and its phone link refused empty and wrong secrets, a code used twice, and paths with `..`. 300 idle connections did not keep the phone out. `authorized-keys` passed on no second line or option from an offer, and no revoked key.
- A forged record of format 12 was refused by a conversion and by a repair, and was in no snapshot of either provenance afterwards. So was a forged entry in the second copy. The cache of keys that begin alike stayed right through a compaction and a repair.
- The library's own assertions were read against their callers, and none can be reached. The one that rests on a check elsewhere, that the reserve is asked only for revocations, was tried with charters and notices on a full disk.

Not tried: Bluetooth.

### Crossing and answers, on a sound disk

A third independent check went for two things only: keeping a revocation from crossing, and a wrong yes. All ran in one process.

| attack | result | what was done |
| --- | --- | --- |
| The thief of an admin's key that was handed over meets a wiped device three times: to show its chain under the successor, as a puppet under the leaver, and to bring the leaver's revocation | **A wrong yes, with one key.** Its enrollment in the first witness's branch was by then neither its first nor live, so it confirmed the device itself | Cut-off enrollments count too (`thieves/never_stale/first_witness.rs`). With 3,000 of them the first question takes 6,141 reads, and the next 140 |
| A revoked leaver enrolls a wiped tablet again, as an admin, under the old consent | **It is then on the tablet's own chain, confirms it, and is trusted** | Left, and stated in promise 5. Going by the credentials would not end it, since the daemon rewrites them from the store |
| A stolen leaver enrolls a team's admin again, for the whole region | The plan shows the team. **The successor signs both**, and the key is an admin of every team there after the leaver is revoked | Left, and stated in promise 3 |
| Between releases with no version in common, sign 60 later revocations | They take the 32 places. The announcement still carries the revocation of one thief or two, but not of six | Left, and stated in promise 10 |
| Repeat a forged goodbye before every try | The schedule forgets the peer at its first failed try | Left, and [stated](../../docs/daemon.md#finding-peers) |

These held:

- 16,200 meetings in 8,100 random networks, judged by the test kit's model. They had keys with several sponsors and roles, guardians, notices by any key, conflicts, tiny caps and allowances, and compacted stores. Half had a cut set at a random packet, and in half further facts arrived midway.
  None of 188,103 yeses was wrong. All 3,892 revocations of trusted keys crossed in the meetings that ran to their end, and 3,155 undisturbed complete ones left the same keys trusted and revoked.
- The first attack above with a compaction between the meetings: the device has to catch up anew.
- 200 signed requests, each verified on eight threads at once, got one yes each.
- No spliced, borrowed or forged chain got a puppet counted under another sponsor.

Not tried: live daemons, and more attacks on a repair.

### The last three fixes

A fourth independent check attacked `aec0808`, `fb98ff6` and `8340519`, in one process. It broke no promise, and changed no code. Its random searches were not kept as tests.

| attack | result |
| --- | --- |
| One stolen key with several sponsors, and its puppets, call a wiped device 25 times. They bring handovers and revocations in any order, and fill subtrees, between restarts and compactions. Keys on the device's own chain, and former sponsors, are left out as known limits | No yes for that key in 150,175 calls to 6,007 devices. With `aec0808` undone, 93 of those devices said yes |
| A stolen root, or its puppet, is the first witness and signs a roster | Refused as unconfirmed |
| A thief below a revoked leaver is the first witness, under its old chain | **Honest devices that were handed over do not confirm the device**, and it refuses about its own team. Its own admin or another region's device does. The same happens without `aec0808`. Left, and stated in promise 5 |
| Give 200 admins of one team 100 cut-off enrollments each | An unconfirmed device's first question about that team takes 60 ms (8 ms without `aec0808`), and the next 3 ms. Another team's takes 48 reads. The promises already admit such a first lookup |
| Wrap the revocation of a root, admin, device or subkey in a notice, whose author is live, revoked or cut off, with full subtrees on either side and six thieves' junk | It crossed in all of 4,000 meetings. But those also pass with `fb98ff6` undone. So in 1,500 more the peer first declined a subtree and then asked: none was held back, against 361 with it undone |
| Send such a notice where it does not fit. Or compact a root's away, and wipe the store | The revocation is taken, and the second copy brings it back |
| Make a side await a list of revoked keys, with plain or padded junk, on slow links, between peers that must show their chains or change sponsors midway | All of 1,000 meetings were complete, and so were 1,000 in which the list was never sent. Facts were held back 1,112 times |
| Never name keys nor acknowledge | Only the liar's own meeting waits, with its usual timeout running |
| A stranger flips, drops, cuts, repeats or swaps one flight of such a meeting, and replays them all | No wrong yes in 4,000 meetings. No replay counted, and the next clean meeting was always complete |

One margin is worth knowing. A side that holds its facts back would also hold back the rest of a message that goes in pieces, and the peer acknowledges only the last piece. That needs a first message of over 5,632 bytes.
It ends after `FIRST_REVOCATIONS_BYTES` and one more group, and the largest seen had 1,760. Keep that in mind when changing that limit or `FIRST_WINDOW_BYTES`.

Not tried: live daemons, damaged disks, and a real older release, which was imitated by leaving the list out.

### The second copy's checkpoint, and meetings beside a compaction

A fifth independent check attacked `6312337` and `3e15ba9`, in one process. It found two faults. Both are mended, with its reproductions as tests (`thieves/never_forgotten/old_stores.rs`). Its random searches were not kept as tests.

| attack | result |
| --- | --- |
| From one backup, the store gets a thief's padded fact. Put back, it gets the thief's revocation, which is as long. Each time it is compacted, takes the same enrollment and restarts. Then the first is put back | **A wrong yes.** Both had the same lineage, end and last checksum, so the second copy was not read. The checkpoint now covers the earlier extents too, in four bytes that were zero. One that an earlier release wrote is judged as before, until the next revocation replaces it |
| Mix in a longer first segment from another history, and lose the manifest | **Arrivals list 3 facts twice.** The repair moves the overlapping segment, and leaves two gaps of one position, which `has_gaps` passed over. It now counts any gap within a segment |
| 1,000 devices take 30 random steps each: revocations, notices, junk, compactions, snapshots and restarts, and 10,082 old, mixed or damaged stores beside an intact second copy | No revocation was forgotten, maintenance always ended, and no restart of a sound store lost its catching up. After 149 of the steps, arrivals had a fact twice |
| Repair two copies of a store, one without its log. Give both the same commit, the second while its second copy cannot be read | The revocation came back |
| A revoked thief, a live one and an honest peer keep calling on three threads, some with noise, through 1,120 compactions | 994 of 22,423 meetings were ended by a compaction. No store counted as damaged, no yes was given for the revoked key, and the honest peer's revocation always crossed |
| Thieves put 8,000 revocations in the second copy before a compaction | Each start then reads 3.4 MB of it, and maintenance writes 3.3 MB, until a start has followed a commit. The file's size bounds that. Left, and stated in promise 6 |
| The fourth check's random searches again, with fewer seeds | Nothing in 37,725 calls to wiped devices, 1,500 wrapped revocations, 300 meetings that await a list, and 1,200 that a stranger disturbed |

Two trial changes confirmed the causes, and were thrown away. If a checkpoint never counts in a store that was ever rebuilt, the first test passes. But every start of such a store then reads the whole copy, and snapshots are not covered, so the checksum was widened instead.
If `took_effect` always looks the fact up, the second test passes, and the 149 become 0.

Not tried: live daemons, a power loss during these steps, and the first attack with a repair or a snapshot in place of the compaction, which by the code should work as well.

## What a thief can still cost

These attacks cost time or room, and change no verdict.

- **Make some lookups take time in proportion to its flood.** One is the first lookup, after each start, of a key of its own that has very many revoked or cut-off sponsors. Another is the first list of conflicts after each start or 8 MB of new facts.
  The third is the first question about a team that a stolen admin has flooded with signers or conflicts. That takes [up to about 100 ms](../decisions/verdicts.md#the-first-question-within-an-allowance) on a server for a team admin's allowance and 0.7 s for a coordinator's, until it is revoked.
  The fourth is the first lookup, after each start, repair or `compact`, of a made-up key that begins like one with very many enrollments. With two real keys that begin alike, which take about 2^32 tries, it is every lookup. And each new roster of a team makes the next question about such a subkey in that team go through its enrollments again: 44 ms for 20,000.
- **Make a device work after a revocation.** The revocation of a key with very many sponsors is in force at once, but its bookkeeping takes a step for each sponsor. Until that is done the device is no witness.
- **Cost a round trip.** A thief's junk revocations can take two of the five places in an announcement, or three if the stolen key is a coordinator's. So several thieves can take all five. A thief can also search for ids and keys that begin like honest ones, so that a packed fact is misread and must be sent again.
- **Slow a device down, by its share.** All the keys below one admin share that admin's time. Beside 64 of them on one core, the slowest of 20 honest meetings took 0.6 s at most ([the measurements](../decisions/budget.md#sixty-four-hostile-peers)).
- **Take memory, up to the budget.** All meetings together hold 16 MiB, and beyond that the subtree with the most loses a meeting. 64 hostile peers took a daemon to 46 MiB at most, and left it at up to 13 MiB when idle.
