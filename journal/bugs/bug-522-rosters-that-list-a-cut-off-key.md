# Bug 522: rosters that list a cut-off key hardly cross in short meetings

Status: open (stall). On a very poor link, a roster with hundreds of members may never cross in short meetings. It needs one longer meeting.

**Found by:** a tester of the core, with real daemons. No thief acts.

## How it showed

A coordinator signed 300 rosters that each listed one key whose admin had been revoked. A depot that had never held that key's enrollment got 2 of them in 14 meetings of 3 s on the poor link. With a live key in its place it got all in 6.

## Cause

A member was packed as a prefix if the sender held any enrollment of it, even a cut-off one, which never travels. So each first attempt failed.
And a retry was queued behind all its signer's first attempts, though it was meant to go ahead. The meeting ended before the first retry, and so did the next.

## Fix

A member with no live enrollment is spelt out. Within one key's tier, short retries go first, so a guess that fails for any other reason costs bytes but stops nothing.

An independent check found two new stalls in the first fix, and both are mended. It looked only at a member's first enrollment, so a team that had been handed over was spelt out, and a roster of 800 never crossed. And it put long retries first too, so three huge rosters kept all their signer's others back.

## What is left

A second check found that three rosters of 780 members, whose first attempts fail, still keep some of their signer's short ones back on the poor link, as they did before the fix. By reading, each meeting repeats their first attempts and begins their retries of 25 KB, which never fit. One longer meeting ends it. No fix was tried: a retry could spell only the members that the receiver lacks, which changes the wire.

## Cost

28 more bytes for each such member, and a look at the chain of each member that is added. Neither the wire's format nor the turns between keys have changed.

## Test

Four tests in `meetings/converging/stalls/failed_guesses.rs` each fail without their part of the fix. `nor_does_it_keep_the_last_of_them_back_…` is expected to fail.

## Traced, and ended for a few such members

The cause under "What is left" was a guess, and wrong. A trace shows that the poor link carries three messages of 4 KB after the opening. Those are the three first attempts, which all fail, so no retry ever begins. It does not end by itself, which breaks promise 10: the rosters lie outside the full subtree, so limit E does not cover them.

But the sender has been told which subtrees are full. So a first attempt now spells a member that was enrolled in one, unless more than an eighth of the members were. That is where spelling them costs as much as all the prefixes, so a roster is at most about twice as long as the best guess.
It changes only which of two existing forms a member has on the link.

The table has the meetings until the 300 short rosters and the three huge ones had all crossed, in up to 130, or else how many had.

| declined members of 781 | rule | poor link, 3 s | poor link, 6 s | weak link, 1.5 s |
| --- | --- | --- | --- | --- |
| 1 | as it was | 56 short, no huge | all short, no huge | all short, no huge |
| 1 | long retries go last | 56 short, no huge | all short, no huge | all short, no huge |
| 1 | only the retry spells just those members | 56 short, no huge | 6 | 6 |
| 1 | **the first attempt does** | 22 | 5 | 5 |
| 97 | the same | 24 | 6 | 6 |
| 98 | the same | 32 | 10 | all short, 1 huge |
| 780 | any of the four | 56 short, no huge | all short, no huge | all short, no huge |

**Still open:** a huge roster of which more than an eighth lie in subtrees that are full at the peer, and which the peer lacks. With all of them there it is 25 KB in any form, so only a longer meeting brings it. Its failed first attempts still keep the signer's other rosters back.
Two cures were weighed and not built:

- Spelling any number would stop a roster of 800 whose members the peer does hold. `nor_are_many_members_in_a_full_subtree` guards that.
- Sending short facts ahead of long first attempts gives up the rule that a signer's highest roster goes first, on which a subtree that is about to fill relies. That risks a wrong roster to end a stall.

### Tests

| test | what differs |
| --- | --- |
| `nor_does_it_keep_the_last_of_them_back_on_the_poor_link` | Its mark is off. It also demands that the three huge rosters have crossed |
| `a_second_attempt_does_not_wait_for_all_first_ones`, `but_a_huge_one_does_not_go_ahead_of_its_signers_short_facts` | Their first attempts no longer fail. So each runs as before, and again with 6 and 780 declined members, where they do. Each still fails once its rule of order is taken out |
| `not_even_if_most_of_its_members_are_declined` | New, and expected to fail |

Measured again, that test has 188 of the 300 short rosters after 130 meetings, and they are still coming. So those are slow, and only the huge ones never cross.
