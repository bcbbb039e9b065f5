# Bug 1500: a partial device answers for scopes on which it has never caught up

Status: fixed

**Found by:** [an independent check](../checks/partial-check.md), on real daemons.

A sponsor with more than 24 keys in a kept scope has its whole subtree kept. So one enrollment can widen what a device keeps, and unlike a change of `keep`, that left it caught up.

Two phones kept the north and had met the root. They then heard of its 25th device there, and met each other. One was handed an old roster of the south, and a revoked subkey's enrollment. It said yes for the removed member and for the subkey.
A new phone that kept the south caught up from such a device, and denied its own team's member.

| option | outcome |
| --- | --- |
| Catch up again when the spans grow | It needs the spans in the manifest, and a team that is alone would answer nothing after its 25th enrollment |
| Refuse every subkey whose sponsor's scope is not kept | Seed 214 of `--partial` demands an answer for one, after a meeting with a depot |
| Go by scopes | Chosen. Teams, denials and catching up go by the scopes that are named. Another scope's subkey needs a whole witness |

The spans still say what is reconciled. The tests are the two in `test_beyond_kept_scopes.py` about a subtree's size.
