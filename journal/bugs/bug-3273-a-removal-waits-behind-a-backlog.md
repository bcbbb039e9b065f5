# Bug 3273: a roster's removal or a subkey's revocation waits behind an honest backlog

**Found by** an independent check of the core. **Open.**

A coordinator dropped a member while her daemon sent 10,500 facts of 100 teams to a gate at 100 kbit/s. The gate said `allowed` for 97 s more, against 2.5 s with no backlog.

The daemon dials again in time, but only the two devices' own teams go first (`own_teams.rs`). Other news has one subtree's share of the search and of the link. [Bug 2304](bug-2304-an-enrollment-waits-behind-its-sponsors.md) is the same for enrollments.

Pushing the last few decisions unasked would mend this run, but the sender cannot tell them from a backlog that has just arrived, or from a thief's facts. Both would take their places. No fix was built.

Marked test: `the_latest_roster_overtakes_a_backlog_of_many_teams`.
