# Heads at any size

**The problem.** Partial devices answer about other scopes [from heads](lean-devices.md). That was tested with a few hundred teams and short names. Independent checks at 2,500 teams and more found wrong yeses ([11300](../bugs/bug-11300-a-finished-meeting-leaves-heads-behind.md), [11302](../bugs/bug-11302-phones-vouch-where-heads-passed-them-by.md)), and refusals that one thief could cause ([11301](../bugs/bug-11301-honest-teams-wait-behind-a-thiefs-page.md), [11303](../bugs/bug-11303-a-flood-keeps-phones-from-being-witnesses.md), [11304](../bugs/bug-11304-a-thief-uses-up-the-list-of-heads.md)).

**The decision.** Local fixes, with no new message. Heads stay out of the index, since release 0.3.0 needs the pages, and there would be two mechanisms. The figures below are by arithmetic.

| question | options | chosen |
| --- | --- | --- |
| Which pages may be given up | **Those beyond their even share.** That was the first design. But with 50 regions, a region of 700 teams lies wholly beyond its share, so the wrong yes would stay. **Those whose lists bring under one head in 32** was written next, and fails where few of that region's teams have changed. **None** would let two devices with different samples list up to 6 MB in each idle meeting | Only samples in an unlisted subtree, once 8 KB of them have had nothing new |
| Where pages end | At every head beyond its share: 1,000 puppets would need 3,000 pages of 256. Around up to 32 such subtrees: 70 honest changes could take 90 pages | Around subtrees with a page's worth of heads, narrowest first |
| A head that was sent and not stored | Leaving its page open would call the whole meeting cut, since a page spans regions | Its signer is looked up among its team's admins, and named |
| What makes a device behind | A peer's `unlisted` would spread among phones, so one stolen tablet could silence a camp | Only its own list and its own room, when it makes its index and again at the end |
| Where that set is kept | A file of its own would outlast a start of release 0.3.0, which would not update it | At the end of the manifest, which that release drops when it writes. Its flag is set only while the set is empty |
| The flag of release 0.3.0 | Distrusting it always would stop a camp that upgrades away from a depot | Distrusted if the list overflows |
| The order of the walk | Exactly even charges would leave out part of every region in a network just over the cap, and more than 32 subtrees widen to the root's | Charges count by their power of two, so equal regions finish one by one |
| A longer list | An admin's first head could be free, which would fit 25,000 teams with one signer each. But a depot of 0.3.0 would then leave out subtrees that a phone's own list does not, and the phone would not know that it is behind | The cap stays, and the refusal is `not_kept` |

## What is left

- A device that is behind takes any witness that vouches there, also one that has heard less than the peer whose heads it missed.
- A peer can leave out a subtree that the phone itself lists. That gave wrong yeses, and now begins [a wait](where-a-peers-list-is-cut.md).
- Revoked admins count as steps. A network with over 32,768 heads and admins gets `not_kept` for some regions, and far beyond that for all.
- The simulator's fleet with short lists checks each finished meeting, but not the answers across rounds. Tests of the library cover the set.
