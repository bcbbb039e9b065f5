# Bug 11903: an even backlog is taken for a flood, so history does not wait for the heads

Status: fixed.

**Found by** an independent check of backlogs, on real daemons of release 0.3.0.

With 360 teams in 6 regions, 4 to 6 of 10 pairs refused over 200 teams after 4 s on the weak link. The others answered for all. With 30 regions it never showed.

**Cause.** A part with over a quarter of the difference counted as a flood, and that lifted the hold on history for the whole meeting. A rough estimate can give one of six even regions that much. In a network of three regions, each has it.

**Fix.** The hold is lifted only by a part that differs [over eight times as much as the median one](../decisions/floods-yield.md). With that, the check's script had 0 of 10 pairs that refuse, against 4 just before.

The test still failed, for a second mistake of that kind. Heads were due early only if the backlog was large without its largest part, which is much of it in three regions. That part is now left out only beside a flood.

**Test.** `history_waits_for_the_heads_in_an_even_backlog_of_few_regions`, in which 238 of 240 teams were refused without the fix.

**Cost.** Beside like floods of rosters in most regions, honest facts now wait two or three round trips for the heads. It adds no rule that refuses.
