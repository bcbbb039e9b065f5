# Bug 1850: a revoked member on a roster stops a partial device's denials

Status: fixed

**Found by** [an independent check](../checks/partial-handovers.md) of `215e0d4c`, twice in one run. **Fixed.** It broke promises 10 and 12: the refusal is safe, but meetings do not end it, and its reason is false.

It needs no fault and no handover. Staged on real processes:

1. A phone keeps `north`. The roster of `north/a` lists it and another device of that team. A third is trusted, and not listed.
2. The root revokes the second device, and leaves the roster as it is.
3. The phone restarts, and meets the root three times.
4. Asked whether the third may act for `north/a`, it refuses each time as `not_kept`. The right answer is no.

The phone itself still got its yes, and the revoked key its no. Before the restart it answered, presumably on an agreement from before the revocation. **A roster without the revoked key ended it.**

From reading the code: a denial must rule out that the key is a subkey of a member. `with_no_subkey_of_members` in `freshness/support.rs` needs a slot below each member with a live enrollment, revoked or not.
But `kept_below` in `trust/kept.rs` keeps nothing below a revoked key, so no meeting agrees on that slot.

A revoked member's subkeys are cut off, so the fix is to pass over such a member. It is on the branch `tried/revoked-member`, where the marked test and the other tests of partial devices pass.
It is not merged, since there was no time to repeat the last checks, the seeds and the benchmarks with it.

It needs a sponsor whose scope is wider than `keep`. Our first test had the team's own admin enroll the member, and passed: all below a kept admin is kept.

## The fix

The branch was lost, so it was written again: `with_no_subkey_of_members` passes over a revoked member. `it_denies_an_unlisted_key_while_the_roster_lists_a_revoked_one` has lost its mark. A denial on a partial device costs one lookup more for each member.
