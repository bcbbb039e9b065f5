# Rejected: marks that outlast a fall

It was never built. The results are **modelled**.

## The problem

A revocation is reconciled as a mark beside its key's live enrollment. When an admin falls, the marks below her leave the set that devices compare. Those revocations become orphans, with a protocol and bounds of their own, and [some stay behind](../bugs/bug-13-revocations-left-behind.md).

## The design

A mark stays in the set when a key above it is revoked, and travels with its whole chain. A fall then makes no orphans. Revocations of keys with no enrollment share one small room.
A device that has turned facts away holds back that subtree's answers, until it has had a complete meeting with any witness that is neither full nor waiting there.

## The model

It is [that of the three ways](three-ways.md#the-model), with these changes: the enrollment of a revoked key is always an item, and is taken with its chain even if that is cut off; no dormant keys are named; the room takes 1,024.
The marks were tried only in directed scenes. The holding back was tried by itself, in the small random worlds with restarts.

## What broke

| scene | outcome |
| --- | --- |
| `dead-floods`: 150 puppets of a revoked admin have each revoked 260 keys | At least 5.7 MB must cross, where the link carries 0.25 |
| `bare-revocation`, after a flood has filled the room: the revocation comes before any enrollment | A wrong yes |
| `revoked-in-handover`, after that flood: the key's sponsor has fallen, and another enrolls it | Right, where the three ways gave a wrong yes |
| the holding back | An outdated roster in 3 of 1,000 worlds |

*Reasoned:* the first two follow from the idea itself. A thief's marks outlast its fall too, so revoking it no longer [stops its junk](../decisions/accepted-facts.md). And a revocation that comes before its enrollment has no mark to keep.

## What was built instead

Marks still fall with their chain, and orphans keep a room for each signer ([limit D](../../docs/promises.md#what-no-system-can-do)). They are now stored through [the home](../decisions/home.md), like every revocation.
