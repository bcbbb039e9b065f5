# Bug 2709: with `news_within`, the console says that it answers every question

Status: fixed

**Found by** an independent check of the clients, on release 0.2.0. **Fixed.**

A depot said so while it refused about a whole region that had no bulletin. Its status speaks only of its own key's bulletin, and the page did not know of the setting. It now asks, and says which keys are refused.

The last test in `browser/lacking-facts.test.js` shows it. The fix costs nothing.
