# Bug 1341: a doubted key needs a person if no peer holds its revocation

Status: open (stop). A device with a full or failing disk, or with a damaged store, may keep only the name of a revoked key, without the revocation. If no other device holds that revocation any more, the device refuses questions about that key and its teams for good. Revoke the key again, or a key above it.

**Found by** the simulator: [four seeds](../checks/failing-seeds.md), two of them among 20,000 usual ones. **Open.** It breaks the letter of line 10 of [the contract](../../docs/promises.md), which allows an operator only under limit C.

## What happens

A device with a full disk or a damaged store gets more revocations than its home has room for, and keeps the names of the rest. Every other holder is then wiped, refused or gone.
The device refuses about those keys and their teams for good, and is no witness for them. A peer with no other witness cannot deny an unknown key.

The same follows if the writes of a device's only disk fail as it is given revocations, and it restarts before they work again or before it has repeated them. Those revocations were not acknowledged.

Meeting any holder ends it, and so does revoking the key anew or a key above it (`doubted/cures.rs`). The refusal names these cures.

## How much it takes

| | whole revocations before the first name |
| --- | --- |
| the seeds, whose homes have 128 KiB | from about 80 |
| the usual 4 MiB, on a full disk, all from one team, of 206 bytes each | 4,750, measured in steps of 50 |

A device with a damaged store and the usual home met a carrier of 8,000. It took 480 in that meeting, and refused about none of the 8,000 afterwards.

## Why it stays

The room is bounded and the revocations are not, so past some point a device has at most a name. Then two histories look the same to it: a holder comes tomorrow, or none is left.

| option | why not |
| --- | --- |
| give the name up after a period, or after complete meetings | In the first history it says yes for a key whose valid revocation it has seen. The planted bug `doubted-key-trusted` does that, and the judge of the design catches it by seed 21 |
| say no for that key | Its peers say yes, which breaks line 2, and a name proves nothing to them |
| keep no name | The contract allows that, as limit A. It is the first option at once |

So line 10 can be kept only by trusting a stolen key, and we would rather break it. **We propose that it read "Only limits A and C can need an operator",** which the alarm for too many names needs too. That takes an independent check of this argument, so the contract is unchanged.

## Two histories

[An independent check](../checks/check-of-the-last-fixes.md#bug-1341-is-no-limit) found that this shows a choice, and no limit. A phone trusts the keys K1 to Kn, and its disk is full. A carrier shows it a valid revocation of each, which is more than it has room for. It keeps only the name of Kn, and acknowledges nothing.
The faults then stop, and the phone keeps meeting honest peers that have never heard of it.

1. The carrier was wiped, and had the only copy. No device will ever hold that revocation, so line 10 demands that the phone answer about Kn by some time T. By line 2 its answer is its peers': yes.
2. The carrier is intact, and comes back just after T.

Up to T the phone has the same bytes, messages and clock in both. So in the second it says yes for a key whose revocation it has verified, and which an honest device still holds. No larger room helps, since n can be larger.

**What this does not show.** That yes would break no line of the contract: line 3 covers only what was acknowledged, and line 4 only what a witness held. The two histories set line 10 against a promise of the design, that a revocation which found no room still stops every yes.
So this is a choice between two promises, and no limit of every system. Dropping a name after one period of complete meetings would keep all twelve lines. But a name can also stand in for an *acknowledged* revocation whose log is lost, and the file does not tell those apart.

Nor does it cover every case that fails. In 930001184 the store was damaged and the disk had room, so a home that grew would have kept those revocations whole. That would let a thief fill the disk while nothing can be judged, so it was not built.
Seed 912000334 now passes. We did not trace why.

## Test

`names_whose_revocations_no_peer_holds_need_no_person` is expected to fail.
