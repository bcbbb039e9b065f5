# Bug 11306: each concurrent caller makes a depot list all heads again

Status: fixed.

**Found by** an independent check of the system's limits. With 16,000 teams and one new admin, 24 phones that called at once took a depot to 120 MiB.

**Cause.** The list was saved only when it was finished, so each meeting that began meanwhile made its own.

**Fix.** One thread makes the list. The others wait for it, and give up their turns on the processor meanwhile. Each meeting still holds 32 bytes for each head while it compares them.

**Test.** `callers_at_the_same_time_share_one_list_of_heads`.

**Cost.** No refusal.
