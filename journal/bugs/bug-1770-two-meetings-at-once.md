# Bug 1770: a device that is filled in one meeting leaves honest facts out of another

Status: open (stall). If over 128 revoked keys reach a device from elsewhere during a meeting with release 0.2.0 or earlier, that meeting can leave honest facts behind. Between newer devices it takes three such bursts, or one just as the meeting ends. The next meeting brings those facts.

**Found by** [an independent check](../checks/last-check-of-0.2.0.md), in the strict fleet with `--phones`. **Fixed** between devices of this release, [within a bound](#what-is-left). No answer is wrong, and nothing is lost. Release 0.1.0 does it too.

| seconds | what the record shows |
| --- | --- |
| 170.4 | A tablet is wiped. It starts, and enrolls four subkeys |
| 171.62 to 172.16 | The root, which is no witness just then, sends it 1,922 facts. The tablet then has the revocations of 183 enrolled keys |
| 171.64 to 172.27 | It calls a depot. That meeting is `partial`, with "too much changed during the meeting; meet it again", and names three honest devices' subtrees, among them the tablet's and the depot's |
| until 174.5 | The depot lacks those four enrollments, and the tablet one of the depot's. All five were held at link-up. The tablet refuses as `not_caught_up` |
| 175.0 | Each has had one complete meeting, and has them. The tablet answers |

## The cause

Enrollments of revoked keys that come from elsewhere during a meeting are **late facts**, and must be sent out of turn. Beyond `Caps::late_facts`, which is 128, `LateFacts::may_send` leaves the busiest subtree out for the rest of that meeting, with whatever else differed there.
A wiped device that meets two peers at once passes that with honest work alone. The record does not show the messages, so we staged it, without `never_restored`:
a depot enrolls 300 subkeys and revokes some, a wiped tablet calls it over a slow link, and 0.7 s later the root fills the tablet. The depot has one fact that the root lacks.

| revoked subkeys | `215e0d4c`, three times | 0.1.0, three times |
| --- | --- | --- |
| 120 | complete | complete |
| 140 | partial; the fact crossed | complete |
| 300 | partial; **the fact stayed behind** | the same |

No revoked key got a yes, and the next meeting was complete all 18 times. Both releases have the same cap. Why they differ at 140 was not traced.

`scripts/check-promises` reported nine such meetings in five fleets on `2d3048cc`. In each, a side that had just started gained 253 to 670 enrollments of revoked keys.

## The fix

Where the leader would say `Finished`, it says that no subtree is left out any more, and sweeps those subtrees anew. No span is open then, so all later sums have the facts that were held back, as in a new meeting. An `Agreed` from before that word still does not count there.
It needs feature bit 8: a follower of 0.2.0 would go on holding back late facts.

Two simpler ways fail. Owing only the revocations that were held at link-up does not help a wiped tablet, which has them all from its second copy. Without the cap, a thief could put megabytes ahead of all else.

**Tests.** In `revocations_cross/meanwhile.rs`, `a_meeting_is_complete_although_another_brings_many_revoked_keys_meanwhile` and `also_if_it_held_their_revocations_before_…` both failed before.

**Cost.** Such a meeting goes on until those subtrees have crossed, which the next meeting did before. Other meetings have the same bytes. No further refusal.

## What is left

A meeting must end, so it does this twice at most. It is still partial, with a true reason, after a third such burst, after one that crosses the leader's last message, or with a peer of an earlier release.
The schedule then dials again after 2 s, outside the routine budget: `a_meeting_in_which_too_much_changed_is_followed_by_another_whatever_the_budget`. The history checker still reports such a meeting.
The marked test is `also_if_a_burst_comes_just_as_the_meeting_ends`.

An independent check gave real daemons up to three bursts at random flights of 1,300 meetings, and of 460 with 0.2.0, and cut some. It saw no wrong yes, and found [bug 5420](bug-5420-a-second-burst-undid-the-first-take-up.md).
