# Bug 2607: a revoked thief is a lone depot's only witness, for itself

**Found by** reading: the manual admits it, and `news_within` ends it. But that is off by default. **Open.**

All of a depot's agreements with honest devices have expired. A tablet that was revoked meanwhile calls, and the depot says yes for it on its word alone, as often as it comes.

No fix was tried. To try: once all other agreements have expired, wait for a second word, as after a boot. Measure those refusals against `news_within` by default.

The marked test is `test_lone_depot`.
