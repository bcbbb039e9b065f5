# What a newcomer got wrong

**Decision.** The architecture page says, for each kind of change, what else must change with it and what cannot change at all.

## How we knew

Someone who had seen none of the project read the README and [the architecture](../../docs/architecture.md), and explained how a revocation travels and why a flood cannot stop it. Then they looked for the place of three changes.
Their explanation was right in outline. The table of where to change what led them to the right module each time, and hid a trap each time.

| the change | files opened | what the pages had not said |
| --- | --- | --- |
| announce seven revocations instead of five | 5 | The number is part of the frozen wire, and no test pinned it. One does now |
| a new reason to refuse, through to HTTP and Kotlin | 7 | Where the bindings repeat the library's types. And a new kind of error would silently have become "invalid argument" or a 500: both mappings now name every kind of fault |
| a new limit on who signs a roster | 11 | Where the six copies of the rules are, and that such a change needs a new network |

## Where the pages had misled

- They did not say that a subkey's revocation is never announced, or that several thieves can take all five places of an announcement.
- "A no for a revoked key needs no witness" was too wide: a device that has just started refuses that too.
- A fact's chain, consents, the second copy and the fingerprint were used before they were explained.

## A wrong guess

We had just renamed the library's private words, and expected no complaint about names. All five of the reader's worst finds were names or comments: two constants that differed by a few letters, "the first four" variants of an enum, functions called `for_any` and `limit`,
a function `latest` that does not fill the field `latest`, and an unexplained pair. None was a private word. Each was clear only to someone who knew the code around it, which is what its authors cannot judge.
