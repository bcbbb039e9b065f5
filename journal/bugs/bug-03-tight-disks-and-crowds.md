# Bug 3: a tight disk passed over a revocation, and a crowd got a thief a meeting

Status: open (wrong yes). **Thousands of revocations inside a flood.** Each device limits the room that one key and the keys below it may take. Where a flood has used up that room, a device still fetches a peer's revocations, and keeps or remembers them. It misses some if the peer runs release 0.3.0 or has over 4,096 revoked keys there below several sponsors, if over 64 sponsors there have revoked keys that find no room, or after a full disk. It then refuses the new keys there for a time, but trusts them afterwards if no peer has brought their revocations. After you raise an allowance or free the disk, let the device meet a peer that has the revocations.

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed

A disk that was down to its reserve declined a new key's enrollment, dropped the revocation that came with it, and trusted the key once it had room. After 256 declined revocations, a revoked thief got a whole meeting.

## Cause

A peer's revocation counted only if its key was known. Past 256, declined keys were merged into a subtree, and admission went by single keys.

## Fix

If a declined group has a valid live chain for the key, its revocation waits in [the spare](bug-02-declined-revocations-wait-in-the-spare.md), and is stored when there is room. Such entries are the first to make way, and then [leave their keys](bug-02-declined-revocations-wait-in-the-spare.md#beyond-the-slots), as any other does.
The spare knows its keys singly and drops the deepest first, so a thief's junk does not push out its own revocation.

A full *subtree* declined the two as well. Storing that revocation would let a thief add any number, since no enrollment has paid for it. So it waits in a list of 256 that is shared down the tree (`ingest/unpaid.rs`), and is stored in the commit that enrolls its key, under any sponsor.
A peer that knows the subtree to be full still sends up to 257 enrollments of revoked keys there in a meeting.

## Test

`a_key_whose_enrollment_and_revocation_…` and `a_crowd_of_declined_revocations_…` in `thieves/never_forgotten/declined_and_restarted.rs`. For the full subtree, `and_in_a_full_one` in `passed_over.rs`, which was an expected failure, and `meetings/same_facts/no_room/unpaid.rs`.

### Tests that were replaced

`checker/judge/travel.py` allowed a peer's revocation to arrive only beside a live enrollment. In a run with a tight disk, and in the next, it now allows that of any key that was enrolled anywhere. The operator's revocations of such a run count as the operator's in the next.
`what_remains_in_a_full_subtree_…` in `thieves/revocations_cross/carried/attacks.rs` pinned the yes. It is now `a_key_that_never_fitted_a_full_subtree_…`, and demands the revocation.

## What it cost

Nothing that was measured. What is left: a full subtree keeps [at most 256 of these](#beyond-a-full-subtrees-list), and such a key still gets meetings. For a tight disk, see [what a crowd costs](bug-02-declined-revocations-wait-in-the-spare.md#what-a-crowd-costs).

## The independent check

Two things broke, and were mended. A second check broke the first mend: see below. The tests are in `thieves/spare_faults.rs`.

- One thief's junk pushed every revocation that had been passed over out of the spare, and the device later said yes for another team's stolen key. Such revocations now keep an eighth of the places, so the others can be down to 224. Test: `a_thiefs_junk_does_not_push_out_…`.
- If reads failed while a new key's enrollment and revocation came, the revocation was dropped as a stranger's. It is now kept as passed over, though the enrollment could not be checked. Test: `failing_reads_do_not_part_…`.

The eighth held only against declined revocations. Junk announcements during a repair still pushed out all that had been passed over, and the device said yes for the stolen key. It now holds against those too, and that has had no check of its own. Test: `junk_during_a_repair_does_not_push_out_…`.

`more_revocations_than_the_spare_holds_are_not_passed_over` and `nor_does_one_that_the_spare_has_dropped` were expected failures. They pass, unchanged, since the spare keeps bare keys.
The old rule in `checker/judge/travel.py` was wrong. The new one is wider than the fix needs, since it takes an enrollment that is cut off too. It no longer applies to earlier releases.
The simulator's check of a replayed meeting was wrong in seed 84011882: it counted what `Device::meet` stores from the spare, before any byte is read, as brought by the recording. It now asks that those are revocations which the device may have declined, and judges the rest as before.
A second check agrees. The old check fails that seed for 26 revocations that are stored before the recording begins, and every rule still holds for what comes after.
It was wrong in seed 72000035 too: it let a recording bring four revocations, and an announcement has room for five, as the documents say. It now allows five, and asks that each was in that announcement, which it did not before.
A further check agrees that a recording may bring five revocations: an announcement had room for five in `d65c0dc` too. By reading, its last mend of the spare has no fault.

A check of the full subtree's list broke it in three ways: bugs [105](bug-105-a-thief-uses-up-the-samples.md) and [106](bug-106-the-list-of-unpaid-revocations.md). Its tests fail with the list taken out. Promise 8 forces a bound on the list, but not that a peer sends the same eight each time.

## Beyond a full subtree's list

A peer sent the same eight revoked keys in every meeting, and the 257th that came was dropped without a trace. Either way the device said yes once the enrollment came alone.

1. **A peer sends 257**, one more than the list holds (`samples.rs`). So the device keeps them all, or sees for itself that it cannot.
2. **It sends its latest unasked** once the subtree is left out, sponsor by sponsor. Point 1 alone failed: of 700 keys the meeting found 233 before it stopped searching, and the device trusted the other 467.
3. **A revocation that has no place is awaited, unnamed** (`awaited.rs`). The device notes the key's sponsor and the end of its log. A key that is enrolled below that sponsor afterwards gets no yes (`fact_awaited`), until the sponsor is cut off or there has been room for one period. Over 64 such sponsors are merged in the busiest subtree.
4. **Two devices that are both full swap only eight**, and one to which all eight are new awaits the rest in the same way (`meeting/full.rs`). With 257, `junk_that_was_declined_is_not_sent_again` failed: such a meeting took 162 KB against a limit of 20. It now takes 16, and took 12.

**Tests.** `the_ninth_revoked_key_…` has lost its mark, and is otherwise unchanged. In `held_back.rs`, `no_key_of_a_flood_of_revoked_ones_…` fails without point 2 or 3, and `a_revocation_that_the_search_never_finds_…` without point 2, and `a_peer_that_is_full_too_…` without point 4. In `unpaid.rs`, `more_revocations_than_…_leave_no_yes_…` and `a_stolen_deputys_flood_…` fail without point 3.

**Replaced.** `more_revocations_than_a_full_subtrees_list_holds_are_kept` demanded that the last of 600 is stored, which promise 8 forbids for some number. Its successor demands, for each of the 600, the revocation or the refusal, and a yes for the keys beside them.
The simulator allows `fact_awaited` in place of a yes only for a key below the signer, and only if eight enrollments may have been declined. It then also lets the device refuse about its witness after a complete meeting. It caught a first version of point 4, which counted one key twice (seed 465). `checker/judge/reasons.py` does the same if eight keys are revoked in a subtree that can fill.

**Cost.** Each subtree that is left out can cost every meeting with a peer that has room there 257 revocations and their enrollments in vain, at that subtree's share of the link. Not timed.
After more than 256, or eight from a peer that is full too, an honest sponsor's new keys get no yes for one period after the raise, even once every revocation has come, since the device cannot tell that. After a wipe, a provision, a repair or a compaction in that time, nor do its earlier keys.

**Left, and forced.** A bounded device cannot name the keys of any number of revocations. So for a new key below that sponsor it must refuse for good, which would strand an honest one, or say yes in the end. It says yes after one period with room. Under another sponsor it says yes at once, or one thief could stop every new key in the network.

**Left at first.** If a carrier held more revoked keys in the subtree than it sent, and the device held those that were sent, nothing overflowed. Since [the account](bug-412-more-than-eight-sponsors.md#fix) the carrier says what it holds, and the guess of point 4 is gone. `so_is_one_behind_many_later_revocations_…` has lost its mark, and is otherwise unchanged.

### The independent check of these four points

It broke them in six ways, three of them on real daemons: bugs [350](bug-350-some-of-the-sample-fitted.md), [351](bug-351-the-roster-of-an-awaited-key.md), [352](bug-352-a-position-in-another-log.md), [353](bug-353-a-wait-ended-with-an-earlier-one.md), [354](bug-354-a-thief-repeats-honest-revocations.md) and [355](bug-355-a-deputy-makes-its-admins-keys-wait.md). On real daemons the wait outlasted a compaction with a restart, and a provision.
By reading, it found no honest set-up that refuses for good: the wait ends one period after a raise. The argument for the yes after that period holds for a device that learns nothing more. It does not force the length of the wait, nor that a complete meeting with the same carrier cannot end it.

- The replaced test was wrong, and its successor is as strict as the rule.
- The simulator's `may_await_revocation` was too wide: any eight declined enrollments would do, in any subtrees, revoked or not. It now wants eight of revoked keys, in one subtree that may have been full. The excuse in `link/ending.rs` rests on it, and on the refusal that was really given.
- `may_miss_revocation` in `checker/judge/reasons.py` does not undercount below a declined sponsor, since it goes by all that was signed. It did count a key with two sponsors once, where a device counts it twice. That is mended, and `test_a_yes_may_wait_only_below_…` has both. A run of real daemons revokes at most four keys below a thief that fills its allowance, so it does not reach this rule.
- The refitted `yes-without-agreement` is caught in 22 of 200 seeds.
- 3,000 fresh seeds passed before the mends, and 7,998 of 8,000 others after them. The two fail with the same trace without the mends, have no full subtree in their last meeting, and were not mended. In 351001913 (`Lapse`) a device answers during an open meeting, hears that its peer's disk is full, and then refuses; the judge seems to know only of a witness that takes back a subtree. In 351007300 (`Work`) a device with a flood of revocations makes 10,245 reads in a meeting in which it names its orphans. That cause was not found.

## With the home

A full disk now takes the revocation, and one that comes with a full subtree's enrollment is stored as quiet. The bounds that are left are limit D. See [the home](../decisions/home.md).

## Why the wait still ends by time

This is an argument, and nothing was built. Take the marked test in `left_behind.rs`. A team is full on the device and on a carrier. The carrier names 40 revoked keys there, and is never met again. After a raise, an honest peer that has not heard brings their enrollments, for a period and longer.

In a second history the carrier is a thief of another team, whom nobody has noticed. It has seen the enrollments that wait for room, and names those honest keys. An account has no signatures, since the revocations do not fit. So the device stores and hears the same in both.

Only that carrier could tell them apart. A wait that ends with its next account never ends in the second history, and one thief has then stopped the answers about another team's keys for good ([bug 440](bug-440-a-false-account.md), without its bound). A wait that ends with any witness's account ends sooner than today's.

**An independent check of that argument,** by reading: it holds for accounts as they are, and does not show that no fix is possible. A revocation can be verified without being stored. A thief of another team cannot sign one, so asking for the named revocations would tell the histories apart, within the room for names. Only a link that goes before they cross is forced.

## The named revocations are fetched

The device now also asks for the keys that a carrier names in a full subtree (`left_behind.rs`). Their revocations are verified and kept as quiet ones, so no wait is needed. That room is as large as the room for names, so verifying without storing would add little.
Where it still awaits earlier names it asks for only eight in a meeting, or a thief's junk that has no place would cross each time.

**Tests.** `no_key_that_was_left_behind_…` has lost its mark, and `nor_if_the_carrier_dials_with_more` is new.

**Cost.** No refusal. Up to 256 revocations and enrollments cross once for each full subtree, and then up to eight in vain in each meeting.

**Left.** Beyond 256 by one signer, and for keys that are not named, the wait still ends by time. `nor_beyond_the_room_for_quiet_revocations` is marked. That is [bug 13's bound](bug-13-revocations-left-behind.md#what-is-left): a thief can revoke more keys than any room has bits, so two such sets leave the device in one state. Some key is in only one, and is an honest new key in the other history, where a refusal for good would strand it.

**An independent check of that argument,** by reading: it shows that some bound is forced, but not this case. The marked test has 400 revocations, and room for all after the raise. One that is verified and has no place also proves that its signer has revoked more than fit, so a longer wait would fall only on that signer's subtree.

## A revocation that was seen is never given up

**Partly fixed.** A verified revocation that a full subtree has no place for now gets an entry of its own, which has no timer (`Evidence::Lasting` in `ingest/awaited.rs`).

- Up to 256 of them for one sponsor are kept by name. That refuses only keys which are revoked.
- Beyond that, the device refuses the keys that arrive later below that sponsor. This ends when the sponsor is revoked or rescued, or by `declare-current --handed-in-again`. It takes over 256 keys that this sponsor has really enrolled, and that are really revoked. A stolen tablet cannot bring that about for its admin, unless it is the guardian of as many teammates.
- A name in a peer's account is now fetched the first time that it is heard, so that a claim becomes a proof. Before, only eight were tried once anything was awaited.

**A simpler rule was rejected:** that every wait below a sponsor lasts once one revocation there has had no place. Two thieves could use up a team's room for quiet revocations, and a liar could then name 257 keys. The honest admin's new keys would wait for good.
For the same reason, over 64 sponsors still merge into a wait that ends by time, and so does a wait that a full disk has caused. An independent check of the rule, by reading, let it stand.

**A wrong guess.** At first the status named such a wait before other reasons. In `--resuming` seed 8100030 that hid `unconfirmed` for good, which has a cure. It now comes last.

**Tests.** `nor_beyond_the_room_for_quiet_revocations` has lost its mark. `more_revocations_than_a_full_subtree_has_room_for_…` demanded that the wait ends by time, and now demands that it does not, and that the operator's word ends it.
The marked test for a key under another sponsor now counts under [bug 13](bug-13-revocations-left-behind.md).

**Open.** A carrier that is full itself, and has too many to name, sends only eight. The device then has only its word for the rest, and that wait ends by time. The marked test is `nor_if_a_full_carrier_has_too_many_to_name`.

## An attempt to fetch the unnamed revocations

**Not fixed, and not shown to be forced.** [The patch](bug-03-searching-a-full-subtree.patch) has the side that is full search the marks that an account leaves unnamed, as a side with room does. It wants about 513 in a meeting: 256 become quiet revocations, 256 are awaited by name, and one more makes the wait last for the whole sponsor. From then on it asks for none there. The carrier sends them as it sends the answers to probes. The wire is unchanged.

**Result.** The marked test passes. With the search over devices alone, 11 of the other 12 tests in `left_behind.rs` pass. With subkeys too (`BOTH` in the patch), 34 of the 35 others that were run in `no_room/` pass.
The one that fails is `a_wait_that_lasts_stops_no_key_that_is_not_revoked`. It counts on the carrier's 300 not crossing. Once they do, 344 have no place, which is over 256, and the admin's new key waits. That follows today's rule, so the test would need other numbers.

**Why it was not kept.** These come from reading. The tests of floods were not run on the patch.

- **The same junk would cross in every meeting.** A list of marks has hashes of whole chains, and the device keeps only a revocation or eight bytes of a key. So it cannot tell which marks it has fetched before. A thief that revokes between 257 and 512 keys never makes the wait last, and costs each meeting of two full devices all of them.
- **That junk would go first.** Only the answers to probes enter a subtree that is full at the peer, and those are sent early.
- **A thief could cost answers.** A meeting that is cut while the search is open is still surveying. With room the search gains from each meeting, and without room it does not.
- **`junk_that_was_declined_is_not_sent_again` allows 20 KB** for each meeting of two devices that are full of a thief's 300 revoked subkeys, the first included. Sending 257 [took 162 KB](#beyond-a-full-subtrees-list).

**What is forced.** The carrier's word cannot start a wait that lasts, since [a liar gives the same word](#why-the-wait-still-ends-by-time). So each key needs its own revocation, or its sponsor's wait needs a proof. 300 signatures alone are 19,200 bytes. A link that carries less than either, from a carrier that is never met again, leaves the two histories alike, and no device can be right in both.
The marked test has a link without a limit, so that argument does not cover it. It does show that the marked test, if it had subkeys, and the 20 KB for a *first* meeting cannot both hold.

**What a fix needs.** A list of keys in place of marks, as a new optional message, so that the device asks only for those that it neither holds nor awaits by a lasting name. Those must be sent last, and the search must not count as surveying, since the wait covers it. Each piece of junk would then cross once, and the test of junk would have to allow that once.

## The unnamed revocations are fetched

**Narrowed from 256 keys to 4,096.** [The decision](../decisions/searching-for-keys.md) has the rule, the options and the costs. The side without room now has the peer list the keys in each unnamed subtree, and fetches those that are new to it. Each becomes a quiet revocation or a lasting wait, by the rules above.

**Tests.** `nor_if_a_full_carrier_has_too_many_to_name` has lost its mark, and is otherwise unchanged. `key_search.rs` has several sponsors, a thief's 5,000 beside honest keys, and a search that is cut.

**Left.** A search that is cut leaves the wait that ends by time, and so a yes one period after the raise. That is forced, since [a liar gives the same word](#why-the-wait-still-ends-by-time). What it has fetched stays, and the next search begins at another place.
The other cases are not forced at these sizes: a peer of release 0.3.0, over 4,096 listed keys in a meeting, and over 64 sponsors with verified revocations that have no place. The last is marked, as `nor_does_any_of_more_sponsors_than_the_list_has_places_for`.
