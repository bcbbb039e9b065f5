# Bug 215: a later meeting with the same witness took its second word away

Status: fixed

**Found by:** the simulator, in seed 175077173 with wide damage.

## How it showed

On real daemons, a wiped device was provisioned from an admin's snapshot, met another admin, and then said yes for the signer. That witness was wiped and provisioned from the same snapshot. After their next meeting the device refused again as `unconfirmed`. Without that second provision it went on answering. No answer was wrong.

## Cause

A meeting's agreement replaced the older ones with the same witness, whatever that witness had come to repeat meanwhile. The older one was the only second word on the signer.

## Fix

The older one stays if the witness now repeats a further key (`Agreements::conclude`). It would have stayed without the later meeting too.

## Test

`a_second_word_stands_when_its_witness_…` in `thieves/never_stale/comeback/other_root.rs` failed without the fix. The seed passes, and the real daemons go on answering.

## What it cost

One more of the 64 agreements is kept in that case.

## The independent check

A check of the fix of [bug 103](bug-103-one-word-counts-twice.md), which caused this, traced the seed separately and came to the same rule. Its test on real daemons is `MetAgain` in `processes/witnesses/test_one_word.py`, which failed without the fix.
By reading, a thief that names other keys in each meeting leaves one agreement for each. Those push out the agreements of its own branch first, as many keys of its own would.

A second check ran `MetAgain`, which passed on the release build of `54f717a4`, and failed on that of `cdeb40f1`. It read the fix, found nothing, and staged no new attack.
