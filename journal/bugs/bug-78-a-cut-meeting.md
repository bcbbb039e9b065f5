# Bug 78: an older agreement gives a yes after a meeting that was cut

Status: limit A. **A meeting is cut before a revocation has crossed.** The device's earlier agreement then still gives a yes for the revoked key. This happens if the key is not below the peer that carries the revocation, or if the cut comes before that peer has proved its own key and reported the revocation. A peer reports those that it has signed itself within its first few hundred bytes, for up to eight sponsors. It reports others later, and only for so many keys. The device may have seen signs of the missing revocation, such as a count, a sketch or the key's name. But those are unsigned, and a thief can send the same without any revocation. If the device refused because of them, one thief could stop answers anywhere.

**Found by:** the search for bugs at `d65c0dc`, among the limits that the documents admitted.

**Partly fixed,** for [keys below the carrier](#keys-below-the-carrier). What is left of those is [bug 7201](bug-7201-keys-below-a-carrier-that-are-not-named.md), and the rest is forced.

## How it showed

A device had agreed on everything with a witness. A carrier of eight revocations called, and the link went after its announcement, which holds five and a sketch of the others. The device went on saying yes for the other three, although the sketch showed that something was missing.

## Cause

Only a revocation, or a fact that the device itself declines, ends an agreement early. What a peer merely says does not.

## Fix

None. The count and the sketch are not signed, and a thief has the members' secret. So it can send, byte for byte, the count and sketch that an honest carrier would send about any keys that it likes, and hang up: a mark's id is a hash of public keys. The device has then seen the same in both worlds.
If it refuses about those keys, one thief stops answers outside its own subtree, as often as it likes. If it does not, it gives this yes. Refusing only inside the caller's own subtree would end nothing here, since carriers bring news of other teams.

The same holds for two releases with no version in common, once their 224 revocations each are used up. No such release exists.

## Test

`thieves/witnesses/cut_short.rs`. The first test is expected to fail. The second shows the answers that a refusal would cost.

## What it cost

Nothing. The yes names its witness and its age, and ends with the next meeting with a carrier that lasts a few round trips.

## The independent check

It agrees with the argument, by reading. Signing the sketch would not help, since a thief that is not yet revoked signs as well as any carrier.

## The two histories, for each moment of the cut

| the cut comes | history 1 | history 2 | a refusal would let |
| --- | --- | --- | --- |
| after the first flight | A carrier announces | A thief sends the same count and sketch, beside five revocations that are public | anyone who ever had the members' secret stop the answers about any keys. It proves no key, so revoking it ends nothing |
| later: the key is proved, some revocations are in, and more are named | A carrier has the rest in its queue | The same tablet is stolen and not yet revoked. It has only those that it sent, and names the others falsely | one stolen tablet stop the answers about any keys, such as the roots', at every device that it calls |

Only a revocation itself tells the two apart, and each one that is unpacked is now [stored](bug-1240-revocations-that-wait-for-a-worker.md). A quota for each caller would let the thief pick its victims, and leave the yes beyond the quota. A longer announcement only moves the number.
`a_thief_can_make_the_carriers_sketch_without_any_revocation` makes the sketch of the marked test, byte for byte. The second row has no test: a name is just the first bytes of a public key.

## The check of those histories

An independent check agrees with the first row, and with the second **for keys outside the carrier's subtree**, which is the marked test's case.

The second row does not cover a carrier that has proved a key above the revoked ones, such as an admin who brings her own revocations. On real daemons, an admin's meeting with a gate was cut after 2 s at 4 KB/s, and the gate said yes for 130 of her 200 revoked tablets.
Her thief could as well revoke those tablets, so a refusal about the keys that she names there would give it nothing new. That part is not shown to be forced.

## Keys below the carrier

A carrier now names the admins and devices below its own key ahead of ten or more of their revocations (`meeting/transfer/news.rs`). When the meeting ends, no agreement so far gives a yes for those that the device still trusts, on a chain that has the peer's key. The names in `Revoked` count in the same way.

**Tests.** `no_yes_follows_a_cut_meeting_with_the_admin_…`, and `a_thief_that_calls_keys_revoked_…` for the bounds on a liar.

**Cost.** 8 bytes beside each 72. No honest key is refused.

**Wrong guess.** At first their marks were cut out of the agreements. Those were then incomplete, so a lying admin stopped the denial of every unknown key. The simulator's seed 5 showed it.

**Weighed.** The announced count alone would need no names. But a distant thief's flood makes the counts differ too, and every cut call of a coordinator would then stop her region's answers. Awaiting the names on disk would outlast a witness that has not heard, but that list widens to whole subtrees for a period.

**Left.** The cut can come before the names. Thousands are not all named at once: of 4,000, a cut left 163 refused and 2,348 trusted. `no_yes_follows_a_cut_meeting_with_an_admin_who_brings_more_…` is marked. Fewer than ten are not named, since they fit one message, and neither are subkeys. The device remembers 512, shared down the tree. A named key's other sponsor still gives it a yes, and a named admin's rosters stayed in force until [bug 13420](bug-13420-the-roster-of-a-reported-admin.md). A later witness that has not heard gives the yes again, which is limit B.

## Widening in place of dropping

The carrier's own key as a name has since given way to [an account for each sponsor](bug-7201-keys-below-a-carrier-that-are-not-named.md#the-fix-for-the-near-sponsors).

- A device that would remember over 512 such keys replaces those of the busiest subtree by that subtree. None is dropped.
- A carrier names its own key if the peer's count shows that it lacks over 512 of the latest revocations below her. The peer then refuses all admins and devices below her, until the two agree on those marks or a later meeting does.
- While the meeting runs, too many names stand for the peer's whole subtree. At its end only the keys that are still trusted are kept. Otherwise a complete meeting would have left its own team refused.
- Keys that have been revoked since are dropped before anything is widened.

The test with 800 has lost its mark. `thousands_stop_only_her_own_subtree_…` has 4,000, and `a_thiefs_names_push_out_no_other_admins` the cap.

**Left.** A carrier does not always name a key as early as it could. A peer with as many revocations of its own hides the surplus, and then hears the names only slice by slice. Subkeys and fewer than ten keys are not named.

That is not forced, and is now [bug 7201](bug-7201-keys-below-a-carrier-that-are-not-named.md). The widening also bred [bug 7200](bug-7200-a-thiefs-flood-under-a-root.md), whose fix narrows the second and third points above.
