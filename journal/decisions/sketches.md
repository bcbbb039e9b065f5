# Guessing the difference, and sketching only the rest

## The problem, and how we knew

An ordinary meeting took 1.33 times its floor, and the slowest 1% 1.84, against targets of 1.3 and 1.5. Uneven traffic took 1.39, and a device that was a day behind only just caught up on a weak link.

We traced two real stores of 3 million facts over a link in virtual time, with each side's processor time counted. A fact took 131 bytes packed, 17 to 24 more for its share of the sketch, and 8 for its name if the listener lacked it.
The link idled for half a round trip behind every sketch. When the estimate was too low, asking for more cells cost a whole one.

## The options

| | why, or why not |
| --- | --- |
| Send the latest facts with no sketch, when one side is simply behind | Exact only if both logs have one order, as in a scenario and never in the field. Each wrong guess costs 131 bytes |
| Let the side that has more lead | Saves the names, but only for a difference on one side, and every rule about who speaks last would need a twin |
| Shorter names | A prefix of 4 bytes meets another of 3 million items in one meeting of five. Six bytes save 1% |
| **Guess, and let the sketch correct the guess** | A wrong guess costs a few bytes or a round trip, and never an answer: the digest still decides |

What one side lacks is mostly what came last to the other, and the index's newest runs list that cheaply.

- **The follower hints.** It takes its latest facts out of its estimator one by one, and stops where that is closest to the leader's. Those it names, at 8 bytes each. The leader drops the hints that it holds, and asks for the others by not mentioning them.
- **The leader guesses** in a slice where the follower is simply behind. The follower then sends cells for a tenth of the difference.
- **The first sketch is streamed**, in portions of 48 cells, with room for up to 128 items too many. The spare cells cross while the link would idle.
- **The lookahead is six windows**, not three. A sketch that a cut wastes is now cheap.

| in virtual time: floors, median and slowest | before | after |
| --- | --- | --- |
| 100 to 600 facts, if the dialer has them | 1.35, 1.40 | 1.26, 1.35 |
| if the listener has them | 1.21, 1.32 | 1.20, 1.26 |
| on both sides | 1.26, 1.36 | 1.19, 1.25 |
| the same after an admin's revocation | 1.34, 1.62 | 1.23, 1.34 |
| 600 to 4,000 facts; after, from 1,300 | 1.38, 1.49 | 1.24, 1.37 |
| a week behind: facts in a meeting of 3 s, mean | 2,231 | 2,382 |
| a day behind on the weak link: meetings to catch up | 48 | 45 or 46 |

[Real devices](../results/third-design.md) agree.

| 1,300 to 4,000 facts on both sides | floors, median |
| --- | --- |
| guesses, and three windows | 1.46 |
| six windows, and only the follower guesses | 1.40 |
| **six windows, and both guess** | **1.27** |

## What failed

- **Guesses hardly help a device that is far behind on a weak link.** Each cut leaves a slice half moved, in fair order and not by age, so about every second guess is wrong. Of a meeting's 94 KB, sketches and names still take 14, and the link idles for 0.3 s.
- **Hints from a rough estimator** fitted its noise, and the sketch for the rest was then too short, twice over. Only the one with 64 counters gives hints.
- **The long lookahead broke three saved floods**, whose slices filled it. It is short again once one part has over a quarter of the first division's difference.
- Asking first about the spans that differ, and only then confirming the others, gained 2% on the weak link. Letting the leader cut a region without asking gained 4%. Neither earned a rule.
- Slices of 128 or 400 items, and trusting the counts more than the estimator, gained nothing.
- **A subtree that is cut off while the first questions cross** makes the leader's estimator count dead facts. We had the leader repeat the question as soon as the announcement had cut off 2,048 items (`478c70d`), which brought the slowest from 1.62 to 1.39.
  Keeping the subtree's last tally in memory lets the follower allow for it at no cost in time (1.34), so that rule went. If the tally is gone, the follower says `AskAgain`.
- Dividing an overdue span's heaviest part at once made two saved floods worse, by up to 2.3 s.
- An independent attack found no wrong answer, but two ways to draw work: a sketch sent one cell at a time, and one cell that confirms the leader's guess again and again. Each costs about 20 µs for a byte, as false lists already did. Neither is mended.

## Found on the way

A huge fact is acknowledged all at once, and the window took those 33 KB for a fast link. It tripled, and every question then waited behind it. One acknowledgement now counts for at most one window.
That took `huge-facts-overdue` from over 12 s to 5.1, and `huge-facts` from 40 refusals to 5.
