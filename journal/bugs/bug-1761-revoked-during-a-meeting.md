# Bug 1761: a refusal about a subtree that the witness saw fall during the meeting

Status: fixed

**Found by** the history checker, on `215e0d4c`: one violation of line 11 in 60 s with `--partial --disk-mb 400 --fill-gap 20 --fault-gap 3`. That run had 5,898 answers, and no other violation.

1. A partial device holds an admin of the scope `north`, and trusts it. The admin is revoked elsewhere.
2. The device calls a whole peer that is paused, and has never heard of that admin.
3. The peer wakes. During this meeting, others bring it the admin's enrollment and its revocation.
4. The meeting ends as `partial`, with that admin as `unsettled`, and advises to meet again. The revocation has not crossed.
5. The device refuses the roster of `north/team-0` as `not_agreed`, and names that subtree. It finishes no other meeting in that period.

## The cause

A revocation that comes from elsewhere during a meeting was owed to the peer only if it cut off items. This admin had none at the peer, so hers was mere news, which is dropped among many. But with a partial device it also takes her spans out of the leader's questions, while the follower goes on waiting for them.
An earlier try to stage it failed 192 times, since it had no other revocations beside hers.

## The fix

With a partial device, the leader owes the revocation of any member that may add to the spans of both. Beyond the cap on late facts, her sponsor's subtree is [swept anew](bug-1770-two-meetings-at-once.md).

**Test.** `nor_does_an_admin_that_falls_at_the_listener_among_many_others` leaves her unsettled without this fix, also with those of bugs 1770 and 2604. The first record is gone, so that it had this very cause is inferred.

**Cost.** Such a revocation goes out of turn, unpacked, and counts towards the 128 late facts. No refusal.

An independent check had 3 or 140 admins fall at either real daemon, at random flights of meetings with a partial device. Between devices of this release, it found only [bug 5420](bug-5420-a-second-burst-undid-the-first-take-up.md).
