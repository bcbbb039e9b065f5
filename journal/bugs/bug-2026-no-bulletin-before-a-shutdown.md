# Bug 2026: an app that shuts down right after a meeting signs no bulletin

Status: fixed

**Found by** an independent check of the clients. **Fixed.**

The thread that signs bulletins left its loop without a last look, and a start does not make up for it. It now follows handovers and signs once more before it ends.

**Cost.** `shut_down` may call the key store. The daemon is unchanged, since an agent that asks for confirmation would hold up its stop. If it is stopped during its rest after a meeting, 200 ms or more, that bulletin waits for the next meeting.

The test is `test_one_that_is_due_is_signed_before_a_shutdown`. A first form passed without the fix, so it now keeps that thread resting.
