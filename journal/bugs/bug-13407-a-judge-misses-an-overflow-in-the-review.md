# Bug 13407: a judge misses an overflow of the awaited list during its review

Status: traced: a mistake of the simulator, not mended

**Found by** seed 131023187 with `--at-home`, shortly before [the last run of release 0.4.0](../checks/seeds-before-0.4.0.md).

**How it showed.** `Room: standby-a: Trusted(..) lacks no declined fact of ..`, with `awaited_facts` shrunk from 64 to 2. The judge of the contract passes the seed.

**Cause.** Prints show a timed wait for one named revocation below a coordinator, and a second entry with the same name and cursor for an admin below her. By the code, `review_awaited` made that one, since a subtree that has no room gets a wait of its own. The list overflowed, and both became one wait for any revocation below the coordinator. That is the list's rule. The judge counts only the sponsors whose revocations were named or offered, so it misses the entries that a review adds.

The prints also show the same overflow at later reviews, and each begins the wait's time anew. So with a full list, the wider wait probably lasts as long as the admin's subtree has no room. That was not tried with the usual cap.

**A likely fix.** `maybe_awaited_whole` should count the full subtrees below each awaited sponsor.

**Not attempted.** The release was frozen. There is no marked test either. The seed replays on `c467e5f7`.
