# Bug 3403: two admins who recovered at once shut out a member whom both kept

Status: fixed

**Found by** an independent check of late copies. **Fixed.** It is what remained of bugs 2776 and 2777.

The successor added b. Alma and bea both held that, and recovered before they met again. Their new versions conflicted, which put a copy in force that was made before b was added.

Each copy now also lists those members of the roster in force who stay. That costs 32 bytes for each in each copy.

Test: `test_two_recover_at_once_after_the_successor_added_him`.
