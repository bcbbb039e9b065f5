# Bug 13312: a watcher did not report the end of some damage, nor the next damage

Status: fixed.

**Found by** an independent check of the operator's tools, by reading. A test of the library then showed it. No fix of this round bred it.

A store had been repaired once since its start. A write then failed, so that only the write-ahead log took a revocation. For a moment such a store gives the error `damaged`, and a watcher that polled just then reported that. No event said that the store answered again, and the next damage had no event either. No answer was wrong.

**Cause.** The watcher forgot that it had reported damage only when the store was rewritten, and this damage ends without a rewrite.

**Fix.** Any poll that succeeds ends the reported damage, and gives `fresh` or `stale` again.

**Test.** `damage_that_ends_without_a_rewrite_does_not_hide_the_next` in `meetings/events.rs`.

**Cost.** None.
