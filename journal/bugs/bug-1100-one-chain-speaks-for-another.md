# Bug 1100: a handover waits for a key whose other sponsor was handed over

Status: fixed

**Found by:** [the stories](../decisions/one-secret.md#the-stories), as "never follows". Seed 9205010 failed again in four of six runs, and 9209049 in one of six.

## How it showed
An admin lay below a leaver by two chains: directly, and through a second sponsor of another team. Only that sponsor was handed over. `handover status` said that the admin had yet to meet a device and sign again, which she never did: the new chain's scope does not take her facts.
It was right to call the handover incomplete, but that cure did not work (promise 12).

## Cause
A handover on any of a key's chains counted for all of them. [Bug 1019](bug-1019-a-handover-in-another-scope.md) had mended only the handover of the key itself.

## Fix
Each chain is judged by itself. A key is said to follow only if every chain of it through the leaver has been handed over. Otherwise the first key of each other chain is listed as yet to be taken over.

## Test
`test_does_not_follow_because_her_sponsor_in_another_scope_was_handed_over`, which fails without the fix.
Seed 9205010 then passed six of six runs.
