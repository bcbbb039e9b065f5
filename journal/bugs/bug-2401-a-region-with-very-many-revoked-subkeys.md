# Bug 2401: very many revoked subkeys still fill a partial device's room for orphans

Status: fixed

**Found by** the fix of [bug 2402](bug-2402-subkeys-fill-the-room-for-orphans.md), which leaves it. **Fixed.**

What a region's devices have revoked beyond 8,192 counts in the main lane. So a partial device that has imported 16,384 revoked subkeys of one other region takes no orphan there, and can trust a revoked device under a second sponsor.
Once the regions' excess adds up to 16,384, that holds for all regions. If the 250,000 revoked subkeys of today's fleet lie evenly in 29 regions or more, they do not add up to that. But far fewer are enough in [bug 2450](bug-2450-a-few-subkeys-shut-out-an-orphan.md).

**Fix.** What overflows a lane no longer counts in the main one. [Bug 2450](bug-2450-a-few-subkeys-shut-out-an-orphan.md) has the rule and its cost. It needs no flag on imported records, as had been thought.

**Test.** `so_do_twice_as_many`.
