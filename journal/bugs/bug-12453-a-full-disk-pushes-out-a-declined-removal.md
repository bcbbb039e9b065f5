# Bug 12453: after a restart, a full disk pushed a declined removal out of the list without a trace

Status: fixed.

**Found by** an independent check of the fix of [bug 11013](bug-11013-a-removal-that-a-full-subtree-declined-is-given-up.md), on real daemons. Release 0.3.0 has it too.

A depot declined a removal in a full region, got room, and restarted. Its disk was then full while a peer brought over 64 other rosters of that region. Afterwards it allowed the removed member.

**Cause.** An entry that is pushed out leaves a wait for its signer if a subtree has declined it. The file did not say which entries those were.

**Fix.** The file lists them.

**Test.** `a_full_disk_pushes_out_no_declined_removal_without_a_trace_after_a_restart` in `meetings/same_facts/no_room/unsampled.rs`.

**Cost.** That signer's teams wait for the peer that brought the removal, or for one period, as they do without a restart. An entry that an earlier release has saved is not listed.
