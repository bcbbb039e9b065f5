# Bug 11000: a question that overlapped the arrival of a removal got a yes

Status: fixed.

**Found by** an independent check that recorded real daemons, by reading the code. A device that awaited a removal refused before the meeting that brought it, and denied after it. A question that overlapped that meeting said `allowed`. One slow read showed it every time, and 40 clients on three cores showed it within 220 meetings.

**Cause.** The question took its view of the store first, and read the awaited list and the gap last. By then the entry was gone, because a later view had the roster.

**Fix.** The store and what it lacks are now [one reading](../decisions/one-reading.md).

**Test.** `no_question_lets_the_member_in_whichever_of_its_reads_the_fact_overtakes` lets the fact arrive during each read of three questions, for a named roster, a gap and an unstored revocation.

**Cost.** The overlapping question is refused, as it would have been a moment earlier. No other refusal is added.
