# Bug 441: revocations stayed with a carrier that was full

Status: fixed

**Found by:** an attack on the fix of bug 412, by its author.

## How it showed

Only in the library. A team was full on a carrier, and not on its peer. They met, and a device that had not heard then brought the enrollment of a key that the carrier knew to be revoked. The peer said yes. One such key was enough.

## Cause

A subtree is left out in both directions. The side with room probes only the keys that it trusts, and is sent no samples.

## Fix

The side that is full gives [the account](bug-412-more-than-eight-sponsors.md#fix) too, and its peer probes the named keys that it lacks. They come with their enrollments.

That left all but 256 behind. So the peer now searches the marks of the subtrees that the account leaves unnamed, in one direction, and fetches what it lacks (`meeting/mark_search.rs`).

- Parts with the same fingerprint are passed over, so short meetings add up without any saved state.
- Sponsors take turns, and the search comes after everything outside the subtree, so a thief's crowd holds up only itself.
- The keys are charged like any others. Where the device fills up, it stops, and the carrier gives its account again, so that the rest is awaited. Before, no second account was given.
- The carrier waits until its peer says that it is through. A meeting that ends sooner is cut on both sides. None vouches for a subtree that is left out.

A carrier of an earlier release does none of this: [bug 442](bug-442-a-full-carrier-of-an-earlier-release.md).

## Test

`a_revocation_crosses_from_a_carrier_that_is_full_…` and `so_do_more_than_that_carrier_can_name` in `meetings/same_facts/no_room/left_behind.rs`. The four in `meetings/same_facts/no_room/full_carrier.rs` fail without the search. `a_peer_that_fills_up_later_is_given_the_account_again` in `thieves/witnesses/revoked_in.rs` tests the second account, and was not run without it.

## What it cost

A second optional message. Up to one more account for each such subtree, and half a round trip at the end. Each later meeting of the two asks at least two questions for each unnamed subtree, of a round trip each, and takes about 8 bytes for each mark in a part that still differs.
