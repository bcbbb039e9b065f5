# Bug 7201: a cut meeting leaves a yes for keys that the carrier itself has revoked

Status: open (wrong yes). **A meeting that is cut before a carrier has reported all that she has revoked.** Her first few hundred bytes cover the keys of eight sponsors. If the link then breaks, the other device can still say yes to a key that she has revoked under a further sponsor, or from above before her upgrade. With release 0.3.0 on either side, her report comes only after several KB.

**Found by** [an independent check](../checks/check-of-the-overtaking.md) of the argument for [bug 78](bug-78-a-cut-meeting.md). No fix bred it. It was part of that bug, which had become a case of limit A as a whole.

**How it shows.** On real daemons, in a meeting of 10 s at 4 KB/s:

| the carrier | revoked | crossed | refused | still a yes |
| --- | --- | --- | --- | --- |
| an admin | 3,000 devices | 256 | 2,744 | 0 |
| the same, while the gate has 3,000 revocations that she lacks | 3,000 devices | 301 | 83 | 2,616 |
| a tablet | 800 subkeys | 315 | 0 | 485 |

Fewer than ten keys are not named either, nor all of the thousands that a carrier brings for an admin below it.

**Why it is not forced.** The argument for the limit is that a refusal would let a thief stop answers anywhere. That does not hold below a carrier that has proved its key: its thief could as well revoke those keys. The carrier had seconds in which to say so, and the gate had stored hundreds of its revocations.

## The fix for the near sponsors

All three rows above now leave no yes in the library's tests. [An independent check](../checks/check-of-the-roster-names-and-accounts.md#cut-meetings) has repeated them on real daemons. The carrier no longer waits to learn what the peer lacks. Once a meeting turns out to be long, it gives an **account** of each tier of marks (`meeting/transfer/called_revoked.rs`). It goes down its subtree, nearest sponsor first, and names all of each sponsor's revoked keys, up to 256 in all. For the eight largest sponsors that do not fit, and always for itself, it sends a digest of the marks directly under that sponsor (optional message 79).

The receiver refuses the named keys that it still trusts, now subkeys too. Since [bug 13420](bug-13420-the-roster-of-a-reported-admin.md), it also refuses questions about the teams that a refused admin's roster decides. Where a digest differs, it refuses that sponsor's keys of that tier. That ends as soon as the digests are equal or those marks are agreed, or else with a later meeting with any witness.

**Deleted:** the carrier's own key as a name, its guess from the two counts, its count of its own names, and the receiver's exception for that key. Those had bred [bug 7200](bug-7200-a-thiefs-flood-under-a-root.md) and what was left of it.

### Options

These were weighed by reading, and only the last was built.

| option | why not |
| --- | --- |
| Refuse below a proved peer until its marks are agreed, always or when the counts or an estimator differ | It needs no message and no names. But neither can place a difference below a root, so one thief's flood stops all answers, as in bug 7200 |
| Refuse a sponsor's keys once ten of its revocations have crossed | It misses the sponsors of which none has crossed, and refuses a whole team where 200 names refuse nobody who is honest |
| Name a lower sponsor in the old message | Release 0.2.0 would refuse that sponsor itself, even after a complete meeting |
| One digest for all that lies below a sponsor, or for all that did not fit | A thief's flood changes it |
| Digests alone, with no names | One revocation that has not crossed would stop a whole team |
| Names, and else a digest for each sponsor | Chosen |

**The attack on the rule.** An independent check made three points, and each changed the design. The account must not hold up a short burst of revocations, so it follows the first reply, repeats none of its names, and is left out for members when the sketch or a guess has shown the difference. A digest also differs if the receiver is ahead or partial, so spans that either does not keep are skipped, only one tier of the sponsor's keys is refused, and agreement takes the refusal back at once. And the receiver's reads are bounded: 16 digests in a meeting.

**A wrong guess.** The first draft took `is_live` for proof that the sponsor lies below the peer. That only says that no key on a chain is revoked, so a thief could have appended any admin to its own chain. The receiver now looks the chain up, and a test tries it.

The first build also sent an account beside a backlog to a peer that takes only one page of news, which a test of that peer's bounds caught. Such a peer ignores the names of subkeys, so that trigger now waits for its word that it takes more.

### What it costs

| case | honest keys that are refused after a cut |
| --- | --- |
| an admin's 200 revoked devices; a few subkeys behind 400 other revocations | 0 |
| a thief's flood, beside a carrier whose 600 revocations the gate holds | 0. The earlier rule could refuse her team |
| a root with 1,000 in one team, 106 in three others, and a flood at the gate | those that the one team's admin has enrolled, and none in the other teams |
| a tablet's 800 subkeys | its other subkeys |
| a gate that is only ahead of the carrier, under a sponsor whose keys did not fit | that sponsor's keys of that tier, until those marks are agreed. For a root with over 256 revoked keys of her own enrolling, that is all that depends on her |

The first three rows and the end of the last are asserted by tests. A thief can add one case: by revoking itself it changes its sponsor's digest, until that one revocation has crossed.

An idle or ordinary meeting has no account, and a carrier with no revoked key below it sends nothing. Otherwise, by arithmetic, it is 8 bytes for each revoked key below the carrier, and at most about 3.5 KB for each tier. Beside a live flood that is paid in every meeting.

### What is left

- **Far sponsors.** Beyond 256 names and 8 digests, a key is named only when the search finds it, as before. The keys that the carrier has enrolled itself are always covered. A thief below the carrier can use up the places of farther sponsors, and the digests. Some bound seems forced, since a few bytes cannot speak for 2,500 teams, and a refusal for the rest is bug 7200. But no two histories with the same bytes were given, so this stays open.
- **A cut before the account has crossed.** This was first put under [bug 78](bug-78-a-cut-meeting.md), but it is not forced. A tablet with 100 revoked subkeys sent a whole flight of 1.9 KB after its key was proved, and told of none of them. A digest of about 100 bytes could go with the proof, at that cost in every meeting of a device that has revoked anything.

### Which part is forced

This is by reading, and nothing was built.

- **What the carrier only carries.** Take 2,500 teams below a root, of which any half may have a revocation that the gate lacks, each signed within its own team. There are about 2^2,500 such sets, so a link that is cut within 300 bytes gives two of them the same bytes. The gate then says yes for a revoked key in one, or refuses a team with no revocation in the other, where only other teams' thieves have acted. That shows a bound, and one far below today's 5 KB. It does not cover the marked test.
- **What the carrier has signed itself is not forced.** No thief can add to those, so a refusal for all below the carrier would not be bug 7200. One digest of the keys that it has revoked, sent with its proof, would end both open cases for them. It needs a sum by signer in the index. A gate may hold another signer's revocation of the same key, and then differs until the marks are agreed. And one revocation that a root's cut meeting leaves behind would stop every yes at that gate until its next meeting.
- **More digests** would pass the marked test, and only move the bound.

**Tests.** The last two in `thieves/witnesses/cut_short.rs` have lost their marks. `cut_short_accounts.rs` has the new cases, and a marked one for the far sponsors.

## With a standing deputy, the account comes late

The case of [bug 11007](bug-11007-a-deputy-voids-a-warning.md), 200 revoked tablets below a coordinator who has a deputy, still ends in a yes if the link is cut early. The depot then has no warning at all.

| the link is cut after | runs in which revoked tablets were allowed |
| --- | --- |
| 6,000 bytes | 4 of 6 |
| 9,000 bytes | 5 of 12 |
| 12,000 or 16,000 bytes | 0 of 12 |

Without the deputy, no run allowed any at 9,000 bytes. At that cut it showed only where the coordinator's key sorts before the deputy's. So the account is given, but behind several KB of the first reply. Which message that is was not traced. A first guess, that markers below the deputy are not named, did not show in virtual time.

## The first message

**The late account, traced.** A batch of 200 revocations looks like a flood. So the coordinator first pushed up to 32 revocations by the tally (4.6 KB), then one message of facts (2.2 KB), and only then the names (1.6 KB, in one frame). The deputy only made the revocations longer and the guess harder.

**Fix.** With the proof of its key, each side sends up to eight digests of 18 bytes (optional message 94, `meeting/transfer/own_revocations.rs`). They are for the markers directly under itself, and under the latest sponsors whose keys it has revoked from above. The other such sponsors follow with the account, up to 4,096 digests in all. A new keyspace of the index lists them by signer, so no thief can add one or use up the walk. Names take a digest back.

The receiver compares the digests only if the meeting is cut, fails, times out or is given up for its memory. It does that in `Session::finish`. A difference then has the same effect as one in the account. A read that fails counts as a difference. The first reply also names its keys now if they are fewer than ten.

| option | why not |
| --- | --- |
| More of the account's digests, for the sponsors that a walk of the markers finds ([the attempt](#which-part-is-forced)) | A thief's 512 sponsors end the walk. Each digest takes 115 bytes, and release 0.3.0 hangs up on a ninth |
| One digest of all that the carrier has signed | It differs for good where the gate holds another signer's revocation of one key. Beside a flood, each cut meeting with a root then stops every yes |
| The names first | 2 KB is itself the window in which the link breaks |
| Comparing the digests as they come | Each ordinary meeting with news would refuse a whole team for a round trip, and cost the gate a sum |
| A refusal of all below the carrier until her last digest has come | A thief's flood makes the account necessary, so it would decide when an early cut stops other regions |

**Cost.** A device with a revoked child sends about 22 bytes more in each meeting, and takes one sum for each digest. No device sends more than 150 at first. The index grows by one entry for each revocation from above, and by none for a sponsor's own.
A meeting that runs to its end adds no refusal. One that is cut before the markers are agreed adds one case: the gate is ahead of the carrier under one of those sponsors. That sponsor's keys of that tier are then refused until the next meeting with any witness, unless the carrier's first reply has taken the digest back. A root's or a coordinator's digest covers only the keys that she has enrolled herself, so it differs only if one of the two lacks the revocation of such a key. [Bug 12672](bug-12672-an-early-cut-refuses-all-below-a-root.md) has narrowed that case since.

**Tests.** `cut_short_at_once.rs` cuts the link 300 bytes into the carrier's first flight, in both roles. The marked test for the far sponsors has lost its mark. The simulator's judge allows the refusal only after a short digest that was not taken back, for that sponsor and tier, in a meeting that was not read to its end.

**What is left.**

- What the carrier only carries, beyond the account's 256 names and 8 digests. That is [forced](#which-part-is-forced).
- A cut before the 18 bytes of a ninth or later sponsor. The gate cannot tell it from a meeting in which a thief's flood alone has made the difference. For subkeys those digests are sent only in a long meeting.
- A carrier or a gate of release 0.3.0. So is a revocation from above that the carrier signed before her upgrade, until her index is made anew: the old tables get no entries.

Nobody else has checked that the second case is forced, and the third is not. So the bug stays open.

**Test.** The second case has two marked tests in `thieves/witnesses/cut_short_many_sponsors.rs`, one for each role. A root has revoked 40 devices in each of nine teams, and the link breaks after 300 bytes. The control has seven teams, since she is the eighth sponsor herself. The third case has no test.
