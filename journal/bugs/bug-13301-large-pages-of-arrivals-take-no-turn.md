# Bug 13301: a crowd of large pages of arrivals held up questions

Status: fixed.

**Found by** an independent check of the clients. Release 0.3.0 has it too.

200 clients each asked for `/v1/arrivals?limit=65536` of 66,000 facts, as followers do after a compaction. The daemon grew from 31 to 690 MiB, and a question waited 10 to 24 s on a busy machine.

**Cause.** The endpoint was not among the heavy calls, since a long poll must hold no turn while it waits.

**Fix.** The call first reads a usual page of 4,096 ids. Only if that is full and more were asked for does it take a turn, read the large page on a worker, and count the reply as unread. To cap the page was rejected, because a client that takes a short page for the end would then miss facts.

**Cost.** A large page reads its first 4,096 facts twice, and can wait behind lists and exports. The usual page never waits for a turn.

**Test.** `large_pages_of_arrivals_count_as_heavy_and_hold_up_no_usual_page` in `bad_day.rs`.

The new test also showed [bug 13304](bug-13304-unread-replies-were-not-counted.md).
