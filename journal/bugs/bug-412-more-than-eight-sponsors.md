# Bug 412: nothing is awaited below a ninth sponsor

Status: fixed

**Found by:** an independent check of the fixes of bugs 350 to 354.

## How it showed

On real daemons, and in the library. A team was full on two devices. One held three revoked subkeys of each of twelve tablets, and they met three times. The other then got room, and met devices that had not heard. It said no for 8 keys, refused for 16, and said yes for 12. With eight tablets it said yes for none.

## Cause

Two full devices swap eight revoked keys, and further meetings brought no others. The receiver awaits more only below the sponsors of those eight, and the other four tablets were not among them. Little else differed in the team, so this is wider than what the README says of bug 3.

## Fix

Bugs 3, 350, 355, 410 and 412 had one cause: the device guessed from a sample what its peer had held back. That code is gone, and one rule replaces it (`meeting/left_behind.rs`).

**When a full subtree is left out, the peer accounts for every mark that it holds there, and the device awaits whatever it cannot show that it has.**

- The account names up to 256 keys, shared down the tree, and lists subtrees that hold the sponsors of all the others. Every cap widens a subtree or drops names in favour of one. None drops a mark.
- A named key waits until its revocation comes, and no other key does. In a subtree that is listed, every later key waits. So does every later key in the whole subtree if the peer gives no account.
- The wait is saved when the account comes, so it depends neither on what else crosses nor on how the meeting ends. It ends a period after there is room, as before.

## What it cost

- A new optional message. An empty one of 4 bytes begins every exchange, and an account takes about 8 bytes for each key and 130 for each sponsor. Not timed. The file of awaited facts has another layout, which no release had.
- After a meeting with an earlier release that leaves out a full subtree, all later keys there wait for a period after the raise, even if none is revoked. So do those of a sponsor with more revoked keys than its share of the names, even if the device has them all.
- The wait rests on the peer's word: [bug 440](bug-440-a-false-account.md).

A feature bit was tried in place of the empty message. It changed the salt of every meeting in the tests, and `keys_shared_between_two_live_floods_…` then counted 3,277 further reads against its limit of 3,200, with or without any account. With the old salts it counts 3,093. So that test holds for some salts only. It was not changed.

## Judges that were changed

The simulator's `may_miss_revocation` allowed a wait after any eight revoked keys. It now wants an account that covers the key, or over 256. That of `checker/judge/reasons.py` also allows one for a key whose revocation was signed, and after the device has met an earlier release, both only in a subtree that can fill.
The old peer of the frozen wire tests reads with today's channel. It now skips optional messages, as the first release does. `a_packed_revocation_is_taken_at_once_…` lists all that a device says, which now includes the empty account.
An independent check found one of these too lax: any daemon of an earlier release in the run excused a wait, even on a device that had never met it. That is mended.

## Test

`the_rest_are_awaited_below_more_than_eight_sponsors` in `meetings/same_facts/no_room/unnamed.rs`, which was an expected failure, and is otherwise unchanged.
`meetings/same_facts/no_room/left_behind.rs` and `thieves/witnesses/revoked_in.rs` have more, with many sponsors, crowds, an earlier release and a liar.
