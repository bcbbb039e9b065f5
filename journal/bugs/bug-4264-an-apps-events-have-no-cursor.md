# Bug 4264: an app that resumed its events skipped some

Status: fixed

**Found by** an independent check of the clients. **Fixed.**

The only cursor that an app could save was the log's end, which runs ahead of its listener. After a kill amid three revocations it heard of one. `Subscription.cursor` now gives the end of the last batch that was wholly delivered, as the API does.

Test: `test_a_subscriptions_cursor_skips_no_event`.
