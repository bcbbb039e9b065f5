# Bug 808: orphans are still moving after the last sweep

Status: traced: the simulator's fault

**Found by:** the simulator (seed 76011212 at `ceefe362`).

## How it shows
At the end of the run all members meet each other, over and over. In each of the last sweeps six revocations still cross between three devices, in meetings that are all complete. No answer was wrong.

## Cause
Not traced. Those that were looked at are orphans, so a bound on those may let only a few cross at a time. It was not checked whether that ends.

## Fix
None was tried.

## Test
`the_last_unattached_revocations_have_crossed_when_the_sweeps_end` in the simulator's `open_seeds.rs`. It is marked by its seed, so any change of the library can flip it.

## Traced
On the sources of `867e3b94`. **It was the simulator's fault, and no orphan was late.** With more sweeps the seed ends after 22.

A device with a damaged store was handed some 130 revocations of keys that it did not know, and kept them in its spare while it was unconfirmed. In each meeting it sent six of them unasked, drawn anew. Its peer took none. But that peer's disk had once been corrupted, so the judge noted each as perhaps declined. Before each sweep, the simulator's operator then handed in what had perhaps been declined. Those six crossed to the others at once, as orphans should. Without that operator on that one device, the seed passes.

The first guess, a bound on orphans, was wrong. The second, that the peer took them in the meeting, was wrong too: its report said that it had received nothing.

Both halves are gone. The home sends no revocation of an unknown key, and the operator now acts once, and only where a home was too small or harmed. The script is `revocations_of_unknown_keys_that_a_damaged_store_was_handed_go_no_further`.
