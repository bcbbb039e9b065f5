# Bug 3273: a roster's removal or a subkey's revocation waits behind an honest backlog

Status: fixed

**Found by** an independent check of the core. **Partly fixed.**

A coordinator dropped a member while her daemon sent 10,500 facts of 100 teams to a gate at 100 kbit/s. The gate said `allowed` for 97 s more, against 2.5 s with no backlog.

The daemon dials again in time, but only the two devices' own teams go first (`own_teams.rs`). Other news has one subtree's share of the search and of the link. [Bug 2304](bug-2304-an-enrollment-waits-behind-its-sponsors.md) is the same for enrollments.

**Fix.** Once 16 KB of a backlog have crossed, each side names its latest rosters, marks of subkeys and enrollments of members (`meeting/transfer/news.rs`). The peer asks for those that it lacks, and they share the own teams' half of the link. Of the first two kinds, 16 are the very latest, and 16 more are shared down the tree, so a thief's later facts leave each other subtree its latest. Of enrollments it names eight.

**Weighed.** Pushing them unasked needs no message. But it would send up to 14 KB again in every cut meeting, which is all that a poor link carries. Narrow questions would serve only the listener, and the daemon with news dials.

**Wrong guess.** At first the names went as soon as the backlog was found. In meetings of 0.5 s on a weak link, 359 of 700 facts then crossed, where all had. With 32 enrollments, a thief's long chains then took the saved flood `huge-facts-both-ways` from 1.42 s to 2.63 s, against a limit of 2. The 16 KB and the eight were picked from eight pairs of figures, and give 1.48 s. `huge-facts-overdue` takes 1.91 s where it took 1.90, but was over its limit with three of four other salts already ([bug 5540](bug-5540-pieces-make-a-span-overdue.md)).

**Tests.** `the_latest_roster_overtakes_a_backlog_of_many_teams` and the two on subkeys behind it, and `thieves/bounded_floods/news.rs`.

**Cost.** An optional message, and no refusal. Up to 0.6 KB of names each way in a meeting with a backlog. A thief can have 72 short facts sent early, once to each peer.

**What is left.** News that has 32 later facts of its kind behind it is part of the backlog. So is all news towards release 0.2.0. A restart was [bug 4352](bug-4352-a-restart-puts-a-removal-behind-the-backlog.md). `so_do_more_than_are_named` is marked.

## The rest

[News overtakes in one queue](../decisions/news-overtakes.md) ends the limit of 32. A side goes on naming for as long as the peer asks, and back through all its revocations. `so_do_more_than_are_named` has lost its mark, and `revocations_cross/overtaking.rs` has larger cases. A peer of release 0.2.0 still gets one page.
