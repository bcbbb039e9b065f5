# Bug 715: a leaver's word on a move is left behind if it comes after the accept

Status: fixed

**Found by:** reading the limits of [bug 565](bug-565-a-handover-loses-the-word-on-a-move.md).

## How it showed

The successor took a moved device's key over before the leaver's fact of kind 8 had reached him. `handover status` did not wait for that, and accepting again did not copy it. After the leaver's revocation, a device that lacked the original did not name the new key to whoever revoked the old one.

## Cause

A word was drafted only beside an enrollment that was yet to be copied.

## Fix

`handover accept` also copies the word on a key that was taken over before. Until then `handover status` lists that key as yet to be accepted. A false word is neither copied nor waited for ([bug 652](bug-652-copied-false-words-hide-a-new-key.md)).

## Test

`a_word_on_a_move_that_comes_after_the_accept…` in `handover_history.rs`.

## What it cost

`handover status` reads the leaver's notices and words, and if she has one on a move, the successor's too; not measured.
