# Attacks

An independent reading of the source, as a thief would read it: with a stolen device key, an admin's and a coordinator's, before and after
revocation; as a stranger on the same network; as another user of the machine; and as a web page in the admin's browser.
Each finding has a test that failed before its fix, in `crates/meetsync/tests/meetings/thieves/` or `crates/meetsync-cli/tests/cli/crowding.rs`.
Work is counted in reads of the disk. Sizes beyond those of the tests are arithmetic, not measurements.

## What got in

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

The first bound in the test of shared keys was a guess: under 1,000 reads for the whole meeting. After the fix it took 1,129 and 2,042, and tracing
the reads showed the range sums that any flood costs. The test was changed to allow those 1,000 over a meeting with the same floods and no key shared, which fails on the old code.
An independent review found that weaker: a planted walk over every key of a flood (25,540 reads) was in the control too, and passed. The test now allows 200 over the control
(43 at most were measured), and half a read for each further key when the floods are four times as large (0.16 at most). The planted walk fails it.

## What was read, and held

None of these was run as an attack. The simulator, the fuzzers and `cli/console.rs` cover some.

- **Split verdicts.** No verdict reads a setting, a clock or an order of arrival, and every hit on a short prefix is confirmed against the fact.
- **Replayed consent.** A stolen sponsor can enroll an honest key again and again, but lookups pass all the repeats in one step.
- **Deep chains and large groups.** A revocation with both its chains always fits in a group.
- **Panics.** Counts, gauges and paths from a peer are capped before they are added or sliced.
- **A web page.** The console checks `Host` and `Origin`, takes its secret in a header, and makes no markup from text. The API is not on a port.
- **Another user.** The folder, the key and the socket are the owner's alone, and the console's port gives only the page's files without the secret.

## What is left

[The promises](../docs/promises.md#what-a-thief-can-still-do) list it. The largest is that a stolen admin's spare keys still get meetings.
Nothing tells them from its honest team, which needs those meetings to hear of the theft and to be rescued.
