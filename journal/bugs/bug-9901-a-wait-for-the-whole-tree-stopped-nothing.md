# Bug 9901: a wait for revocations in the whole tree stopped nothing

Status: fixed. A device that awaited revocations below several roots could say yes for those keys, and its status showed no wait.

**Found by** [an independent check](../checks/check-of-lean-and-the-stream.md#the-simulator), in seed 99100001. The status said that every question is answered, and one was refused as `fact_awaited`.

A refusal names the last key of the awaited subtree. With more waits than `awaited_facts`, the busiest subtree's are merged into one, and if each root had only one, that subtree was the whole tree. It has no last key, so the lookup returned no refusal at all. Since the lookup stops at the first wait that matters, that one also hid all later ones. A trace showed it for the chains of trusted keys.

The merge needs more roots with a wait than `awaited_facts`, which is 64, so only the simulator's caps reach it. With the default caps, the whole tree is awaited only if a root's own revocation finds no room and its name none either. Nobody has staged that.

**The fix** has two parts. Waits below different roots are no longer merged. A wait for the whole tree refuses, and names the first root.

**Test.** `revocations_that_are_awaited_in_the_whole_tree_stop_answers` has the seed, which failed before the fix. It shows the false status, and no test shows the wrong yes itself.
