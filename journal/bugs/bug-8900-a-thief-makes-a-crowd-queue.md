# Bug 8900: a thief can make a depot serve a crowd at one caller a second

Status: open (stall). A stolen admin, or a thief with two stolen keys, can slow a depot down by keeping 128 calls open. Other callers still swap their latest revocations at once, but then get their meetings at a rate of one a second. That lasts for 10 s if the thief is silent, and for up to two minutes if the thief pretends to lack revocations. A caller that has waited for 30 s is cut. Revoke the stolen keys.

**Bred by** [the depot's queue](../decisions/bad-day.md#callers). Before it, each newcomer took one of the thief's places at once. **Found by** [an independent check](../checks/check-of-the-faster-meeting.md).
No answer is wrong. The five announced revocations cross each way, but a carrier's further ones wait with it.

**Cause.** The queue shares out only places that come free. The thief's first 64 meetings are displaced and leave late, and its other 64 stay. A caller that goes in at a standstill brings no place, so it leaves none for the next.
The design says that liars cost any other subtree about a second. That holds for one caller, and the thirtieth waits for thirty.

**Fixed for one stolen key.** While one chain has over half of the places, any other caller goes in at once. No honest device has so many calls, and the thief's own further calls still wait.

A real daemon had 128 silent calls of one key, and then 30 other keys called and kept their meetings open:

| seconds | 0.2 | 1.2 | 5.2 | 9.2 | 10.2 |
| --- | --- | --- | --- | --- | --- |
| served, before | 0 | 1 | 5 | 9 | 30 |
| served, after | 30 | 30 | | | |

**Its cost.** The places can double, and the memory that a crowd is allowed grows with them. So a thief with two keys can have 128 MiB more than before (calculated, not run).

## What is left

Keys that share the places evenly are not told from an honest team's crowd. The two minutes of a liar are by reading, and were not run.
Against a caller from elsewhere, one subtree's places could count for half at most. That was not built, and thieves in two regions would still hold them all.

**Tests,** in `daemon/meetings/queue.rs`: `one_key_in_every_place_leaves_as_many_to_others_and_gets_no_more`, and the marked `so_do_the_keys_of_a_stolen_admin`.
