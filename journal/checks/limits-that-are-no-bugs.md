# Limits that are no bugs

## Allowances and pending facts

Each of these ends in a refusal that names its reason and a cure that works, or is a stated bound.

**Honest growth fills a region (P3).** It does, at 256 MB or 16% of the rest of the store. A device warns at three quarters, refuses as `no_room` near the end, and one raise by a root ends that everywhere (`a_roster_below_a_full_coordinator_…` in `meetings/same_facts/no_room/scenes.rs`).
The wrong answers that it used to open were bugs [15](../bugs/bug-15-full-subtrees.md) and [16](../bugs/bug-16-no-room.md). An allowance cannot grow with a region's devices: a stolen coordinator can enroll any number, and sign the very facts that an honest one would. Only a key above it can tell the two apart, and that is the raise.

**Thieves fill their sponsor's subtree (P4).** A sponsor's bound holds for all that is below it, or a stolen admin would get round it with puppets. So enough stolen tablets can fill a team, and no other. The warnings name them.
Since bug 16, revoking them makes room with no compaction (`tablets_that_fill_their_team_…` in `no_room/limits.rs`). Once more than an allowance is cut off, it takes a raise or `compact`, as the refusal says. A compaction by itself would let a thief that revokes its puppets have every device rewrite its log, and end its agreements, at will.

**Padded revocations (P8).** `the_largest_revocations_…` in `no_room/limits.rs` now runs what was only arithmetic: the thief reaches between 3 and 3.4 times its allowance, as promise 8 says. The flood search's 350% was [its judge's mistake](../bugs/bug-68-five-doubtful-checks.md).
A revocation must be taken whatever its size, and may use another consent than the enrollment does. So the factor could go only if every enrollment paid for the largest, 1,271 bytes. An honest subtree would then hold under a third as many keys, which is just what dividing the allowances by 3.4 gives.

**A stranger's file fills the cap on pending facts of unknown keys (P9).** It does (`strangers_a_devices_subkeys_…` in `library/store/pending.rs`), if the operator hands it in. A further such fact is refused, not acknowledged, and the refusal says to add what it names first, after which it does not wait at all.
No revocation, no known key's fact and no meeting is held up. The junk cannot be dropped, since it was acknowledged and cannot be told from an honest fact whose chain is late.

## An upgraded device does not start until its new index fits

The start fails with the true reason, that the disk is full, and the next one with room goes on and has lost nothing. `frozen/conversion.rs::a_disk_that_fills_up_at_any_write_loses_nothing` shows both, at every write.
Checking for room before the old index is removed would not help: this release cannot answer from the old index, and removing it is what makes the room. So this is a refusal that ends with its cause.

## Three leads of an independent tester

**An upgrade that never starts, and then a wipe, forgets a subkey's revocation.** It does, with real programs, and the device then says yes for that subkey. `d65c0dc` kept a subkey's revocation only in the store, and this release copies it at its first start that succeeds.
Until then the device is as the earlier release left it, and the wipe destroys the only copy. So it is a case of the open [bug 69](../bugs/bug-69-what-was-ever-held.md), and has no number of its own. A failed conversion loses nothing: mend the disk, and do not wipe the store.

**With allowances of zero, a complete meeting can leave `enrolled_since`.** It was seen twice under load, and could not be staged: with three choices of such allowances every meeting was partial, and none left that refusal.
By the code, no fact of a group that was declined in part counts as shown, since what was declined may be the revocation. That gives a refusal, which the next meeting ends.

**With no inodes left, "could not release memory" is logged every two seconds.** It could not be staged with writes that fail: the daemon stayed under the 14 MiB from which it tries.
By the code, the warning is true, since the flush that frees the memory needs a new file. It changes no answer, and ends with its cause.
