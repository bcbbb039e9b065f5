# A doubt about a key holds under all its sponsors

## The problem

A revocation ends a key, but most of what a device knows it lacks is filed by subtree. One grant is enough for a yes. So with a standing deputy, each such doubt could be passed by. [Bug 11007](../bugs/bug-11007-a-deputy-voids-a-warning.md) was the first. This is the search for the others.

## The rule

If a device doubts that a key is unrevoked, no grant with that key on its chain gives a yes. An unproved doubt follows a key only from a real enrollment below the doubt's source, whose thief could revoke that key anyway. It never follows a root, since no enrollment of a root is valid. A doubt about one key says nothing about the other chains of the keys below it: that is what a deputy is for.

## Each place

| doubt | result |
| --- | --- |
| A peer's report of revoked keys | The answers were right after the fix of 11007. The bookkeeping still went by chain: [bug 11808](../bugs/bug-11808-a-report-is-forgotten-with-its-chain.md). |
| Awaited revocations, in answers, rosters and bulletins | [Bug 11800](../bugs/bug-11800-a-deputy-passes-an-awaited-revocation.md), and what is left of it, [11807](../bugs/bug-11807-a-leavers-revocation-ends-a-wait.md). |
| Peers that compare no heads | [Bug 11801](../bugs/bug-11801-a-leavers-revocation-ends-the-wait-after-an-old-peer.md). |
| Unstored revocations, and those ahead of their commit | They are kept by the key's name already. |
| A witness's unvouched subtrees | No bug, by reading. `Places` has every live enrollment of such a key, and adds those that arrive later. The witness tells again at each step of a meeting, and agrees on no slot whose enrollment it lacks. |
| A subtree that is full, or not agreed | No bug, by reading. A key's slot under the other sponsor includes whether the key is revoked, by whomever. |
| Suspects and unconfirmed keys | No wrong answer, by reading. They are kept by key, and a thief has its stolen key on the witness's chain whichever chain it shows. A key in the suspect's branch does get a yes by a chain without the suspect. The suspect's revocation would not change that answer. The manual had said "any key in that branch", and now says what the rule is. |
| A deputy's bulletin | It can clear a key that the root and the coordinator have revoked, while the deputy has not heard. She is a coordinator above that key, and a bulletin is only as good as its signer. The manual now names her. |

## Rejected

- **Refusing all of a suspect's branch under every sponsor.** Only a device's first chain is exempt from suspicion. After a boot, a team that had met only the deputy would refuse about its own keys. That would stop no further thief of one key.
- **Demanding a bulletin on each of a key's chains.** A deputy who is switched off, or a coordinator who is lost, would stop the region's answers whenever the root is not heard from. A depot that the thief shows only the deputy's chain would still say yes.
- **Going by the last key of an awaited subtree alone.** A peer's account can name a made-up chain that ends in any key, so one thief could have stopped another region. It is done only for revocations that the device has verified.
