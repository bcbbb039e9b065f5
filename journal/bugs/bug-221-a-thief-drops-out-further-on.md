# Bug 221: a thief's key dropped out of what is repeated, some fresh keys further on

Status: fixed

**Found by:** an independent check of the fix of [bug 195](bug-195-a-thief-crowds-out-its-own-key.md), by reading, and then shown with real processes.

## How it showed

A thief's puppet told a fresh key that it repeats the thief and 14 made-up keys. A second fresh key caught up from that one, and a third from the second. A wiped device met the thief and the third, and said yes for the thief.

## Cause

The list has room for 18 keys, and is cut from the front. Of two equal keys the first was kept, so the thief had moved its own to the front.

## Fix

Duplicates stay (`Hearsay::that_fit`). What a thief names is then cut before any of its chain is.

## Test

`Crowded.test_nor_some_fresh_keys_further_on` in `processes/witnesses/test_one_word.py` failed without the fix. An independent check only read the fix, and found no fault.

## What it cost

A key can take two places.

## What is left

The chains of the witnesses alone can fill the list, if several fresh keys in a row have each met only the one before. It takes at least two honest ones, and those [are a second word anyway](bug-17-coming-back.md#the-twins-case-by-case) once they meet again.
