# Heads on a weak link

**The problem.** On 250 kbit/s with 120 ms round trips, a device that lacked 140,000 facts answered for 319 of 2,500 teams after twelve meetings of 3 s ([the heads](heads.md)).

**The link's limit.** A meeting carries 93 KB in both directions together. The opening and the two devices' own teams take 0.75 s. A week's changes make a head about 200 bytes, with its place in the list. So about 340 teams fit a meeting, and 8 meetings is the least.

## What a trace showed

| where the meeting went | change |
| --- | --- |
| A slice of history could be asked for before it was earned. It has 38 KB and a sketch of 7 KB | A slice is earned first |
| History did not wait between `Begin` and the peer's index, since an earlier release sends none | The leader asks about an empty span behind `Begin`. History waits for the index or that answer |
| It also started between one page and the next, since the search was polled first | The heads are polled first |
| The side that is ahead fetched 14 KB of lists with nothing new | One page at a time, until a head is wanted |
| Five pages were listed, and under two crossed | The pages that are asked for grow with the heads that have come |

**A wrong guess** was that the first, second and fourth would do. With those alone, five meetings gave 146 teams, in a development build. The third change gave 781 in five, and 1,000 in six. The last shows no gain above the noise: 899 and 722 in six, at a higher load.

A partial device now adds up the differences of all its kept spans. Before, one subtree had to differ by over 4,096.

## Measured

Release builds without link-time optimisation, real processes, 3 million facts, three peers in turn, and the builds alternating. Figures are the teams with an allowed member after so many meetings, one for each run. No roster was wrong. The load average was 60 to 110 on 32 cores, and the devices shared four cores with other runs, so the standard link was not kept busy.

| link | build | teams |
| --- | --- | --- |
| standard | before | 2,500 after 3; 2,500 after 6; 2,470 after 6 |
| standard | after | 2,500 after 3; 2,500 after 2; 2,500 after 4 |
| standard, the device listens | after | 2,500 after 5; 2,500 after 4; 2,500 after 3 |
| weak | before | 496 after 12; 193 after 12; 480 after 12 |
| weak | after | 1,880 after 12; 1,559 after 12; 1,840 after 12 |
| weak, the device listens | after | 2,500 after 12; 2,500 after 12; 2,418 after 12 |

## What is left

- The weak link gets about 150 teams in a meeting, and 220 at best, where 340 would fit. A cold index costs 0.5 s, in which the link idles. The side that is ahead still fetches two or three lists.
- History gets less while heads cross: on the standard link, a meeting may end before a slice is earned. Revocations of other teams' subkeys are part of that history, beyond those that are named as news.
- 6,250 teams, and the backlog with new devices, [were measured later](../results/backlogs.md), on an idle machine. The weak link then gave about 255 teams a meeting.
