# Bug 3056: a start with a locked key store ends an app's answers

Status: fixed

**Found by** an independent check of the clients. **Fixed.**

A background start on a locked phone failed, and the next one was stale until a meeting. The start had taken the note at rest, and renewed the seals, before it asked the key store to sign.

It now signs first. That costs nothing.

The test is `a_start_with_a_locked_key_store_leaves_the_note`.
