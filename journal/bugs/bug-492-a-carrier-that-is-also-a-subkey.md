# Bug 492: a cut-off carrier that was also a subkey handed over nothing

Status: fixed

**Found by:** a tester of the core, on real daemons.

## How it showed
A carrier's admin was revoked, and another had enrolled its key as a subkey. After four calls, a depot still said yes for 8 of its 12 revoked keys.

## Cause
It showed only its live chain, the subkey's. So it was refused as a stranger, who gets no hearing.

## Fix
A device shows its chains as a member, and one that is cut off if it has no other (`grants_to_show`). It cost nothing.

## Test
`thieves/witnesses/refused.rs`: `a_cut_off_carrier_that_is_a_subkey_…`.
