# Bug 2353: a full lobby cuts slow callers before their revocations cross

Status: open (wrong yes). **An overloaded depot.** When over 512 callers reach a depot at once, or a thief uses up its memory for meetings, it can cut a caller off before the revocations have crossed. The caller goes on trusting those keys until its next call.

**Found by** [an independent check of crowds](../checks/check-of-radio-and-crowds.md). **Partly fixed.** The fix of bug 2301 bred a part of it.

200 phones called a depot that had 30 revocations, with round trips of 300 or 600 ms. In three runs 20, 18 and 16 went on trusting a revoked tablet. With a depot of 0.2.0 they were 15, 0 and 7.

**Cause.** While a caller waits, the oldest in a shared place is cut after 1 s. Since bug 2301, displaced meetings fill the lobby too, so a caller in its handshake was cut while they went on with their backlogs.

**Tried, and undone.** [Cutting the meeting that was displaced first](bug-2353-cut-the-displaced-first.patch) instead let keyless callers cut honest carriers before their revocations had crossed: an independent check saw 1 and 5 of 12, against none before.

**Fix.** A depot is built for 200 callers, and had room for fewer in two ways. The lobby now has 256 places instead of 128. That alone left 14 and 17 phones behind: a caller in its handshake holds about 85 KiB, so the memory for meetings cut them instead. The daemon now adds 8 MiB for them.
With both, none of the 200 was left behind, in one run with round trips of 600 ms.

**Tests.** `test_a_slow_caller_in_a_full_lobby_gets_the_revocations` and the test before it needed the places, and `test_so_does_one_in_a_crowd_of_over_200` the memory too.

**Cost.** Up to 128 more threads, and 8 MiB more for meetings. A lobby full of replayed calls took 33 MiB, against 18 before, and the crowd of 200 took 43 MiB, both on small stores.

**The second fix** is for the honest crowd of 500 that the benchmark `bad-day` plays. [The decision](../decisions/revocations-first-in-a-crowd.md) has the figures. Such a crowd was still cut in three ways:

- The lobby had 256 places. It now has 512, and each caller beyond 200 brings the memory for its handshake. A caller's least stay is still 1 s, so replayed calls delay a carrier no longer than before.
- With 1,024 open files the lobby had 192 places and the queue 42, since every meeting took three descriptors. Two of them only wake it for its workers, and are now opened when its first worker starts. The lobby and the queue share half of the descriptors.
- Of 100 callers, 11 to 20 were cut for memory, since the first 64 were at work before the 65th had been admitted. Callers in their handshakes now count at once. A queued fact also takes about a third less memory.

Its tests are `five_hundred_callers_fit_within_the_usual_limit_on_open_files` and `test_so_does_one_in_a_crowd_of_500`. It adds no refusal. Replayed calls can now hold 256 more threads, and the meetings 29 MiB more memory.

**What is left.** With over 512 callers, or a thief who replays that many calls or uses up the memory, one can still be cut too early, and must call again. So can one that has waited 30 s for a depot whose processor is overloaded. The marked test is `test_so_does_one_among_more_callers_than_there_are_places`, which now has 520 callers.

## Back among the known issues

This case was listed under what no system can do. Only the half that needs a thief was judged forced.

## 500 real callers within 1,024 open files

500 daemons called one depot at once, whose hard limit was 1,024 open files. Fifty of them carried news too. Each row is one run on a busy machine, with the optimised build that has the second fix.

| link | the depot's cores | revocations at the depot | callers left without them | carried revocations left behind |
| --- | --- | --- | --- | --- |
| 250 kbit/s, 600 ms, not cut | 4 | 200 | 0 | 0 |
| 250 kbit/s, 300 ms, not cut | 1 | 300, and 500 other facts | 1 | 0 |
| 1,000 kbit/s, 100 ms, cut after 3 s | 4 | 40 | 411 | 46 of 200 |

The depot's log shows no cut for memory or for a descriptor. In the last row the links ended first. In the second, the crowd took 42 s, and the one caller most likely waited for 30 s of them. Reading the queue for that showed [bug 12700](bug-12700-nobody-steps-back-after-a-standstill.md), which is fixed. With that fix, one more such run left nobody behind, although a less optimised depot needed 50 s. It cut 44 callers after their revocations had crossed. The machine was quieter, and one run does not prove the cause.

A depot that needs over 30 s for the first parts of all meetings still loses callers, who give up after that time themselves.
