# Bug 8: a thief's fact passed for records of the log

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed

A thief planted records in its own facts. One flipped bit in one of those then hid 50 of 50 revocations, or put a forged admin in force with no damage reported.

## Cause

A thief could predict every byte of the log around its facts, and so every checksum. The documents' "2^32 signatures" was wrong, since a CRC is linear.

## Fix

Each record of format 14 begins with a nonce of four bytes, made from a secret that is drawn at each start and never stored. A record that begins where a true one does covers that nonce, so damage always shows. A planted record that covers a nonce cannot be well signed, so it cannot hide another record.
One flipped bit is [corrected](bug-06-one-flipped-bit.md), so the inside of the fact is not even searched. After wider damage it is, and what is found there is verified as before.

## Test

`library/store/faults/planted_records.rs`. A new case flips two bits, which cannot be corrected. With a fixed nonce these attacks still fail, since the fact's checksum now lies in their way too. So `no_records_checksum_can_be_learnt_from_a_twin` tests the nonce itself, and fails with a fixed one.
The cases that hide revocations now also wipe the second copy, which would bring them back.

## What it cost

Four bytes a record, and the conversion from format 13 writes the whole log again.

**Left:** a store that has no room for that keeps its old records until a start finds the room. For a flip of the very bit that a thief has planned for there, see [below](#the-planned-flip-in-an-old-record).

## The independent check

Broken: a record ends in its own CRC, so it adds the same to any CRC that covers it, whatever its nonce is. When a lost sector took the end of a thief's fact, a record planted in that fact passed, and hid 50 of 50 sound rosters behind it.
Mended, with no check by anyone else: within one record's length of damage, a repair steps over a record only if its fact is well signed (`Records::salvage`). The test is `nor_does_a_lost_sector_that_ends_with_the_thiefs_fact_cost_the_records_behind_it`.

In format 13 a thief can sign such a cover: `frozen/conversion.rs::a_thiefs_fact_hides_no_record_of_a_store_that_had_no_room_to_be_rewritten`.

**A second check broke the mend, for one record.** A packed roster may list a member many times, so a thief can sign one that reaches across a sector of zeros. If that sector ends exactly with its fact, the planted checksum takes in the first byte of the next record, which is then lost although it is intact. Going further would need that record's nonce.
The test is `nor_does_a_well_signed_roster_that_is_planted_there_cost_the_next_record`.

## Both remainders are mended

Both tests were expected failures, and now pass, unchanged in what they assert. A third has a crash or a power loss at each write of such a repair. `unpack` refuses repeated members. But a record has other bytes that no signature covers, its checksums among them, so the rule is wider:
near damage, and in every record of an earlier format, a repair also searches *inside* each record that it takes (`Records::next_hidden`). A well-signed record that begins there is copied to a new segment, so both are kept.
Preferring the inner one would have let a thief destroy an honest fact that quotes its bytes. Of hidden records that overlap in turn only the last is copied, so nesting cannot fill the disk. A segment with records of an earlier format is now always verified in a repair.

It costs a repair one more pass over the log, and in a store that is not converted a search at every byte (not measured at full size). A device that has copied any such record has to catch up again.

## The planned flip in an old record

An independent check read the search for hidden records and found no fault. The two former expected failures assert what they did.
It then staged what had no test, on the library. In a store of format 13, the planned bit put a forged admin in force at the next start, and a rewrite of the log made that permanent.

Verifying every read is not needed: a record has no effect until it is indexed. Records of an earlier format are now verified where the conversion or a start indexes them (`Records::verified`), and where a compaction copies one that the index does not know. A bad one is damage.
The tests are in `frozen/planned_flip.rs`. Three were seen to fail without the fix, and the fourth is a control. An independent check put flipped bits into real conversions ([bug 55](bug-55-a-repair-starts-over.md#the-independent-check)) and found no fault, but planted no record of its own.

A conversion now verifies every fact once, which costs about as much as an audit. That was not measured at full size.

**Left, with no test:** if a thief can sign every record that it plants, the flip hides the records that those cover, until a repair. A rewrite of the log would drop them. We did not find out whether such facts can be made.

**Format 15 leaves that as it is.** Refusing to use an old log until it is rewritten would keep a full phone from starting, and would not help: the rewrite reads the same flipped bit. Searching inside every old record during the conversion would find the hidden ones, but lets a thief send a sound store into a repair by quoting a record. It needs a log of format 12 or 13, and a flip of the one bit that the thief chose.

**That search was built and measured,** on the frozen store of format 13. It found no hidden record among its 29. After one fact of 291 bytes in which a thief quotes a record of its own, it found one, with no bit flipped. So any thief could make every store that took its fact before the upgrade look damaged.
It took 0.3 to 0.4 ms, seven to nine times as long as reading those 7 KB, in one run on a busy server. Whether a thief can sign all the records of a planned flip is still not known.

## The rewrite keeps what is hidden

**Fixed.** The mistake was to take a hidden record for damage. A rewrite of the log now searches inside each record of an earlier format, and takes the well-signed ones along (`hidden_in`, in `store/compaction/sieve.rs`).
Their flags count for nothing: a revocation must prove itself, and any other fact is pending until it is judged. So a thief who quotes a record gains only a fact that it could have sent, no larger than the one that it has paid for.

`rewriting_the_log_keeps_the_records_that_lie_inside_a_thiefs_and_judges_them` stages what such a flip would leave. It costs the search measured above, once for each store of format 12 or 13. Until there is room for the rewrite, the hidden records are not lost, but not in force either.
