# Bug 12350: a depot cut honest callers for memory when about 100 called at once

Status: fixed.

**Found by** the benchmark `bad-day`, with 100 callers in place of 500. In three runs 7, 11 and 20 callers were cut while they lacked revocations, and had to call again.

**Cause.** A depot granted a crowd's memory once it served more than `max_meetings` callers, or once twice that many had called. With a number between the two, the first 64 used up the usual memory before the 65th was admitted.

**Fix.** Callers in their handshakes count towards `max_meetings` at once. A queued fact also takes less memory. In runs with 60, 100 and 200 callers, none was cut.

**Cost.** A thief with 64 admitted calls gets the crowd's memory with one more call that proves no key. Before, that call had to prove one. It adds no refusal.

**Test.** `callers_in_their_handshakes_count_towards_a_crowd`.
