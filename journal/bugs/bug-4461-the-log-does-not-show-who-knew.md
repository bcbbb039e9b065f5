# Bug 4461: a revoker who heard of a move from a snapshot was not told of the new key

Status: fixed

**Found by** an independent check of the fix of [bug 4301](bug-4301-a-move-heard-after-the-revocation.md), which left it. **Fixed.**

A stolen device's new key stayed trusted with no note, if its revoker:

- was then provisioned from a snapshot that has the move;
- knew of one move, but not of the next;
- found the old key revoked already, so that her `revoke` stored nothing.

**Cause.** `heard_late` took the order of the log for the order in which a person heard.

**Fix.** That guess is gone. For 30 days every trusted later key of a key that was revoked here is named, unless the device knew of it when it revoked. It keeps those in the store's file `revoked-here`, which `provision` carries over. A plain revocation with no known move writes nothing.

Nothing simpler does. To tidy an old key away leaves the same facts as to revoke a stolen one and then take a snapshot, so with no record every honest move would give a note.

**Tests.** The four `test_also_if_…` and `test_a_provision_does_not_tell_her_what_she_knew`, in `test_earlier_keys.py`.

**Cost.** No refusal, and nothing in a meeting. Once the revocation is in force, `revoke` makes the search that `status` does, and may replace one small file; not measured. Whoever tidied a key away is told of its device's next move too, until she revokes either old key.

If the file is lost, as in a wipe, or the key was revoked by an earlier release or a paper, she is told of moves that she knew. Revoking the key again ends that. The loss also forgets a revocation of hers that came second, of which no fact is kept.

An independent check timed 15 revocations among 3,200 members with no moves, in a debug build. The medians were 13 to 18 ms, and 17 to 20 ms before the fix.
