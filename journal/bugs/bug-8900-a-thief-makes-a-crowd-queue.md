# Bug 8900: a thief can make a depot serve a crowd at one caller a second

Status: open (stall). Thieves with stolen keys in four or more regions can slow a depot down by keeping 128 calls open. Other callers still swap their latest revocations at once, but then get their meetings at a rate of one a second. That lasts for 10 s if the thieves are silent, and for up to two minutes if they pretend to lack revocations. A caller that has waited for 30 s is cut. Revoke the stolen keys.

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

## Fixed for a stolen admin

That rule is replaced. If a subtree has over a quarter of the places, a caller from a subtree beside it that has fewer goes in at once. There are 64 further places if the two part at a region, 32 at a team, and half as many at each further level. So a thief's own keys cannot take all the further places of the callers outside her subtree.

The places now grow by 64 at most, where they could double. A caller in the team of one stolen key has 16 further places, where it had 128. An honest crowd that is mostly from one region can now bring about those 64, with 1 MiB of memory each. This was tested on the queue alone, and not on real daemons.

## What is left

Thieves in four or more regions, or teams of one region, can share the places so that none has over a quarter. They are not told from an honest crowd. The two minutes of a liar are by reading, and were not run.

**Tests,** in `daemon/meetings/queue.rs`: `so_do_the_keys_of_a_stolen_admin` has lost its mark. `her_further_keys_do_not_take_the_places_of_other_regions` and `however_uneven_the_subtrees_are_the_further_places_are_bounded` are new, and so is the marked `nor_do_those_of_thieves_in_many_regions`.
