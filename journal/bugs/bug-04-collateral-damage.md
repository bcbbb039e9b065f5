# Bug 4: damage to one enrollment destroyed facts whose own bytes were sound

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed

One lost sector cost 100 of 100 revocations of subkeys that lay elsewhere in the log, and the device then trusted all those keys. The same sector took every subkey and roster that referred to an enrollment in it. A lost file took most of the store.

## Cause

A packed record is rebuilt from other records. An enrollment and its card lie side by side, so one sector holds both, and a subkey's revocation referred to the subkey's only record.

## Fix

- Every revocation is stored whole. The conversion to format 14 rewrites those that were packed.
- The index keeps a **spare** of every card. Before a repair discards the index, it writes the spares back into the damaged stretches of the log, also into a file that is cut short or gone (`store/restoring.rs`). What refers to them can then be read as before, with no help from a peer.
- A record refers only to cards whose spares are on disk. Until the next flush, what a new member signs is stored whole.

We weighed keeping unreadable records until a peer brings the enrollment back. A roster does not say which keys it has lost, so each choice among the returned ones would have to be tried.

## Test

`library/store/faults/collateral.rs`, and in `only_copies.rs` beside it: a lost sector, a file that is lost or cut short, a sector among the newest records, and a kill, a power loss or an error at each step of the repair.
They fail if the repair restores nothing, and the one about the newest records if those may refer to cards without a spare.
The simulator no longer excuses the loss of a sound record after one fault, unless that device's index was ever harmed. It then found that our first version restored no card if no readable record followed the damage. The history checker no longer lets a subkey's record take its revocation along.

## Tests that were replaced

[Bug 6](bug-06-one-flipped-bit.md#tests-that-were-replaced) lists those of bugs 4, 5, 6 and 8, which were one change.

## What it cost

Format 14 takes **258 bytes a fact, against 233**, with 3 million facts as generated: 173 in the log and 85 in the index. In the lifelike world it is 263, against 238. Both miss the target of 240.
The nonce and the second checksum are 8 of the 25, and most of the rest is whole revocations.

**Left:** if a sector of the log is lost together with the index and its card files, or with the manifest, what refers to that sector must be [searched for](#remnants), revocations aside. It is lost if a file of the log is replaced by one from another history.
A store that has no room to be rewritten keeps its packed revocations until it has.

## The independent check

Each part was taken out in turn (the spares, their sync, packing only against flushed cards, whole revocations), and tests failed each time. For whole revocations those were in `packing.rs`: `collateral.rs` had stopped packing its subkeys, and now flushes the index first.
A full disk and a power loss at each write of the repair of a lost file cost nothing more, and that is now a test.

Broken and mended, with no check of the mend by anyone else: the repair took spares from any index file. With one from before a wipe, and two bits spoilt in each enrollment of a team, it wrote false cards over the true ones and destroyed 50 rosters that it could have read.
It now uses no tables whose fingerprint is not the manifest's, nor those of a manifest that fits neither the head nor the log (`an_index_of_another_log_does_not_overwrite_the_last_copy_of_a_signer_summary`). A manifest and all its tables from a diverged copy of the same store still pass.

The loss of the index together with a sector was an expected failure, and is [mended](#card-files).

A second check found `collateral.rs` as strict as before, and made it assert that its subkeys are packed. It read the mend, and ran 1,500 fresh seeds with wide damage, in which no check of the store failed.

## Card files

Each sorted table now has a file beside it, `cards-N`, with one more copy of its spare cards (`store/index/card_file.rs`). A repair reads those if any table is missing or damaged, and only if their fingerprints add up to the manifest's.
A missing card file is damage at a start, and an audit and [scrubbing](bug-87-damage-that-is-never-read.md) read them. It costs about 90 bytes an admin or device, and a file and a sync at each flush and merge.

`a_lost_sector_and_a_lost_index_cost_no_fact_that_refers_to_the_sector` passes unchanged. Beside it are a kill and a power loss at each step of a flush, a merge and that repair, which was seen to fail without the fix, and card files of another log.
The simulator now excuses such a loss only if both kinds of file have been harmed, or some other file outside the log.

That is one more copy, not a cure. [Remnants](#remnants) are for when every copy is gone.

Replaced tests: `snapshots.rs::no_flipped_bit_in_a_snapshot_from_outside_…` takes the card files as part of the index, which is never read there. `an_index_of_another_log_…` puts back that log's card files too.
`tamper::remove_index` removes the card files too, since tests in `packing.rs` use it to destroy every spare card.

## Remnants

A repair leaves the records that it cannot read where they are. Those whose own checksum is right are **remnants**. Whenever more enrollments have come since the repair, maintenance tries them in place of the lost cards, and the fact's checksum shows which fit (`store/log/remnants.rs`).
A subkey needs one try for each enrollment. A roster needs one for each choice among them, and those of its own team go first. What is found is verified, since a thief may have planted it. A fact that was cut off, or over an allowance, did not come back until [bug 320](bug-320-remnants-over-an-allowance.md) was fixed.

`nor_does_the_loss_of_every_copy_of_a_signer_summary` passes unchanged. Beside it, the enrollments come back one at a time, rosters list only some of the lost keys, and the power is lost at each step. All were seen to fail when no remnants were looked for.

It costs no space. A search takes a second or two, or about seven with a thief's long rosters, and is made again for each new enrollment, up to 256.

That search read 4 MB of remnants, knew 256 enrollments and made a million tries, which was enough for a sector but not for a file. The fix of [bug 207](bug-207-a-thief-uses-up-the-search.md) has replaced it by hints in each record, and `nor_does_the_loss_of_a_file_and_of_every_copy_of_its_signer_summaries` passes.

An independent check read the search for remnants and reran its tests. It found no fault beyond those limits, but staged no attack of its own.

A second one attacked it with real daemons. The search brought back a roster, but a thief can use it up: [bug 207](bug-207-a-thief-uses-up-the-search.md). By reading only, it can bring in no fact that a peer could not, since each is verified and delivered as a peer's.
