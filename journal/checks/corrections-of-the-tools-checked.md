# The corrections to the tools, checked

An independent check read the fixes of bugs 2550 to 2554 and 2770 to 2775, and ran ten scenes on the real programs for a few minutes. Each find repeated, passed without its trigger, and was run on 0.2.0 and on a build from before the corrections.

| Open bug | 0.2.0 | Before | After |
|---|---|---|---|
| [2780](../bugs/bug-2780-an-earlier-addition-answers-a-removal.md), [2781](../bugs/bug-2781-an-answered-removal-hides-a-lower-one.md), [2782](../bugs/bug-2782-two-removals-in-one-second.md): a recovery lets a removed member in | shows | no | shows |
| [2783](../bugs/bug-2783-erase-cuts-a-chain-of-links.md): an erasure cuts the way to the key | no | shows | shows |

So the fixes of bugs 2770 and 2774 trade a wrong no for a wrong yes, which takes edits by admins who have not heard of each other's.

**Held.** A member stayed out who was put back and removed again, by the successor, the recovering admin or her colleague. So did one put back by an admin who was not taken over, and was enrolled elsewhere as a device. A partial device refused `handover status` after the leaver's revocation too.

**Tests.** The corrections changed no existing test.

**Only read.** The fixes of bugs 2550, 2552 to 2554, 2771 and 2775. Not tried: a recovery after a compaction or repair, which may change the order of the log.
