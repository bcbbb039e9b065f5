# Bug 1320: a key that was revoked in a scope that is not kept

Status: open (wrong yes). **A key that was revoked as a subkey in another scope, and is enrolled again.** A device with `keep` that does not keep that scope trusts the key until it meets a whole device that holds the revocation.

A subkey S is enrolled and revoked in the south. Later a live sponsor in the north enrolls S again. Two phones that keep only the north say yes for S, where whole devices with the same meetings would say no.
It ends at the first meeting with a device that holds the revocation, since that answers the new enrollment with it. This is limit H.

Since partial devices [answer for all teams](../decisions/lean-devices.md), such a key can also be allowed for a team outside the device's scopes, if that team's roster lists it. The device refused those questions before.

## Two histories

Phones P and Q keep the north, and have both met a whole depot D. From then on they meet only each other. Q enrolls the subkey S, P meets Q, and P is asked about S.

1. S is a fresh key.
2. S was enrolled and revoked in the south, and D knew that.

P and Q hold the same facts in both, and have received the same messages. Promise 10 demands that P answers in the first, since the faults have stopped and it keeps meeting Q. The only right answer there is yes. So it says yes in the second.
To tell them apart, P would have to hold something for every revoked subkey of the network, which is what keeping only some scopes gives up.

## What was weighed

| option | why not |
| --- | --- |
| Refuse each enrollment until a whole device has seen it | It closes the gap, but refuses in history 1: a team that is alone could use no new subkey or device. The key can come back in any role, so it cannot be limited to subkeys |
| Keep the names of all revoked subkeys | 250,000 today and about 3 million in five years, and a thief can add any number (limit D). Names without their revocations cannot be verified, so any peer could shut a key out |
| Keep the revocations too | About 40 MB more today (reasoned, at 160 bytes each), and it grows with the network |

## What is closed

Promise 4 holds: D's word never gives the yes. A meeting with a partial device speaks only for the enrollments that it has shown, even if the summaries were equal, so P refuses with `enrolled_since` until its next meeting.
Revoked admins and devices are known everywhere. The enrollment needs S's consent and a sponsor's signature, and that sponsor could as well have enrolled a fresh key of the same thief.

The test is `a_key_that_was_revoked_in_a_scope_that_no_witness_keeps_gets_no_yes`, and the simulator counts each use of the limit.

## The independent check

The argument holds, with three amendments.

- The two histories are alike only as long as P is sent nothing about other scopes' subkeys. A filter of their names could tell them apart at about 10 bits each, 300 KB today, and would only refuse, so it needs no proof.
  But a thief can revoke subkeys until any bounded filter is full. P must then either refuse in history 1, against promises 10 and 11, or say yes in history 2. So some such limit is forced, and a filter would only move it, for a new message and a new file.
- S can come back as an admin. On real daemons its roster was then in force, and gave a yes for another key. One meeting with the depot ended that. The limit now says so.
- A briefed device lacks the same revocations, even if it is whole. The limit now names that too.

## A new whole device

**Partly fixed:** the limit now holds only for partial devices, as its two histories do.

A whole device that had not caught up took a partial teammate's word for a key, although neither could know of a revocation in another scope. Now only a whole witness speaks for an enrollment there, and the refusal is `not_caught_up`.
So each of its yeses is one that a whole, confirmed device gives after seeing that enrollment. If that witness has not heard of the revocation, catching up from it gives the same yes, as it did in 0.1.0: that is limit B.

| weighed | why not |
| --- | --- |
| Only the key that briefed it speaks for an enrollment | It needs that key and places of the log in the manifest. A phone that a depot briefed would admit no new teammate until a gigabyte had crossed |
| Any key above it does | An admin that has not heard still gives the yes |
| Drop the early round of orphans with either | A device that then catches up from a witness that has not heard says yes, where it now says no |

The test is `a_partial_witness_gives_a_whole_one_no_yes_for_a_key_that_was_revoked_in_another_scope`.

**Cost.** A new whole device that meets only partial ones gives no yes. It needs a whole one after each restart and once in each period, until it has caught up. No thief can bring that about.

## No small fix is left

Nothing more was built. The marked test is history 2 itself: its phone gets the enrollment only after its last meeting with the depot. So a rule that passes it without new data from the depot also refuses every fresh key of a team that is alone. New data is the filter above, which a thief can fill.

## Back among the known issues

This case was listed under what no system can do. A later review did not find it forced.

## Keeping every revoked subkey

**Tried, and not kept** ([patch](bug-1320-keep-all-revoked-subkeys.patch)). A partial device took all of a whole peer's revoked subkeys in [the cross-check](../decisions/cross-check.md), with no room. The marked test then passes. These are from the patch's own measurement, of one phone that keeps a region.

| with 24,960 revoked subkeys in other scopes | without | with |
| --- | --- | --- |
| first meeting with a depot | 31 KB | 5.7 MB |
| its store | 68 KB | 7.3 MB |
| a meeting after 80 more | 2.5 KB | 146 KB |
| an idle meeting | 2.5 KB | 3.3 KB |

Scaled to today's 250,000 that is 72 MB on the disk and 20 MB of memory, where a team's phone has 25 to 41 MB in all. With the 3 million of five years it is 870 MB, about what a whole store takes today. The 40 MB above were too low.

It also has a hole. A phone holds no enrollment that has paid for those revocations, so any member that calls itself whole can fill its disk. Rooms by signer would close that, but a room for a team's honest years gives a thief the same.

Names in place of revocations take 2 MB, and were not built. A phone cannot verify a name. A thief who sees a fresh enrollment first could name it, and so keep another team from using a new key. A phone could verify each revocation once and keep only its name, which saves the disk and not the 57 MB on the link. That is the next thing to try.

So this case is **not forced**. It stays open for its cost. A device that must not have it needs no `keep`.
