# Bug 2775: `accept` told every subkey to fetch the members' secret

Status: fixed

**Found by** an independent check of the handover's fixes. **Fixed.**

The fix of [bug 2758](bug-2758-an-agent-cannot-open-a-welcome.md) bred it. Its warning blamed ssh-agent and advised a meeting, but no subkey is given the secret or a meeting.

A subkey no longer gets that warning.

Test: `test_a_subkey_is_not_sent_for_a_secret_that_nobody_gives_it`. It costs nothing.
