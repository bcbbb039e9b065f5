# What a meeting chooses, where the protocol leaves it free

None of this is needed to meet this implementation, so it is not in [the protocol](../../docs/protocol.md). But it is what keeps a flood from delaying anyone else.
The current numbers are in [`limits.rs`](../../crates/meetsync/src/meeting/limits.rs). The reasons are under [announcements](announcements.md), [crowds](live-thief.md), [guesses](sketches.md), [the reconciler](one-reconciler.md) and [the scheduler](scheduler.md).

- **Announcements.** They hold the five newest by date of the last twelve revocations to come, but let no one subtree take all the room. A side that cannot decode the peer's sketch tries again on the guess that the peer lacks its latest.
  If that shows the peer to have news too, it says an empty `Revoked` and waits for the `Probe`. If most of the keys are new, it names them instead of pushing. If the guess fails, it pushes about eight more in `Latest`, and names 256 keys from a list in which each subtree can push out only its own.
  While the two announced counts differ by at most 512, it also names its very latest, and the side with the lower count (or else the dialer) names nothing until the peer has. It then adds the peer's keys to its guess, and names its own only if that fails too.
- **Crowds.** A **crowd** is the narrowest subtree below a root that has a quarter of the last 32 revocations of members to come, and over 256 in all. If the guess fails, or shows over ten new keys, a side that has crowds says `Apart` in place of the names. With it go the oldest listed revocation of four teams, and a probe for the 32 oldest keys of each crowd's admin.
  If it can decode the peer's `Apart`, it names only keys in the peer's crowds: 16, and those that it has once trusted. The leader repeats its questions about tiers 0 and 1 around the crowds, and asks about those once the others have ended, or 64 KiB of facts have crossed.
- **Putting off.** The follower says `AskAgain` if it cannot decode the leader's announcement, if that shows ten or more marks to differ, or if its own revocations cut off over 2,048 items that the leader has counted.
  Either side goes on once its revocations have left, or 20 KiB of them have been acknowledged.
- **First questions.** The leader sends `Everything`, and asks about tier 0, about tier 1, and about tiers 2 and 3 together. While tier 0 is still being searched, other facts stay off the link for a few round trips.
- **Guesses.** The follower hints at its latest facts, as far back as that brings its estimator closer to the leader's. If it is simply behind in a slice, it sends a tenth of the sketch (a quarter above 640 items), and the leader guesses at its own latest. A wrong guess costs a `More`.
  Only the sketch of whole tiers goes in portions, of 48 cells after the first. In tier 0 the leader waits for no more cells, and divides.
  Where a short sketch does not peel, two or three cells are taken together.
- **Cutting.** A span is cut between the children of the first subtree in which its items branch, so a large subtree soon stands alone. The leader joins neighbouring parts of one subtree into slices of 256 to 640 differing items, but never into the whole span again.
  A follower with fewer items also cuts around each subtree on the way there, since its items may be a few of the leader's flood. The tier of members is divided from 160 differing items.
  On a fast link, slices of the last tier grow to 2,048, also by joining those that wait. That is more than a sketch can show without a guess, so once one has failed, they stay at 640.
  A part that has over a quarter of the difference is divided at once. Others are divided only as the link has room, so a cut meeting has searched little that it did not move.
  After an opening of 400 ms or more, the follower sketches no more than 384 differing items, whatever `most` says.
- **Resuming.** When a meeting is cut, the leader remembers up to 16 spans for each of 64 peers, shared down the tree: those that follow from a failed sketch, or any that differ if no fact has crossed. The next meeting in which it leads that peer begins as usual. If that leaves such spans too, the one after it asks about the remembered ones at once, and sets `divide` in the first question that holds them. So the two kinds of meeting take turns.
  A span that has had a whole meeting in vain is divided. If these questions fill a meeting, it remembers half as many. None of this outlasts a restart.
- **Order.** If more than 384 items differ, the spans that the two devices' own teams rest on (their subkeys' marks too) are asked about apart from the rest, and get up to half of the link.
  Otherwise subtrees take turns by bytes, at every level. Within a subtree, tiers go in order, and the keys held longest go first.
- **Pace.** Unacknowledged facts are kept to what the link carries in about one and a half round trips, so that a revocation never waits behind a long queue.
  That window begins at 11 KiB, or at 64 KiB if the first question was answered within 12 ms of link-up, and ends at 576 KiB. The first acknowledgements open it up to eightfold. From 64 KiB on, it shrinks only after a second. Messages begin at 2.8 KB, and none is longer than all before it.
- **Long facts.** A fact of over 2 KiB, packed, never follows shorter ones in a message. Other messages of facts take turns with its pieces, and the pieces count as progress for the timeouts. One key's facts keep their order.
- **Retries.** A group first goes with what the peer is thought to lack, then with its author's enrollment (a mark's with its own), and last raw with its whole chain. Each attempt waits for its subtree's turn.
- **News.** A revocation of an admin or device that arrives from elsewhere during a meeting is sent on at once, as `Facts` that nobody asked for. Nothing rests on this.
- **Overflow.** A meeting sends up to 128 late facts, and leaves out up to 60 subtrees for each reason. Beyond that, the subtree with the most entries stands for all of them. These caps are in [`caps.rs`](../../crates/meetsync/src/caps.rs).
- **Full subtrees.** The follower cuts a span around a subtree that it knows to be full, so that no sketch is spent on it. One probe is in flight at a time, for the 256 oldest keys of each sponsor, 128 of its younger ones that the salt picks, and about 4,096 in a meeting besides those of the first sponsor in each subtree. No sponsor's keys are asked about twice, and a side that has facts to send keeps its probes to an eighth of the facts that cross. The leader says `Finished` only after those.
  If they passed over a key where a subtree is left out, each side then **surveys** it: it asks about every other key that it trusts there, up to 1,024 at a time, from where its last survey with that peer stopped. While answers come, and twice after the last key, it sends an empty `Probe`, since an `Ack` can overtake the answers.
  While no facts cross, up to 128 of those keys go with each of the first probes too, so that meetings which are shorter than those probes get further each time.
  These keys count as progress for the timeouts, up to three times as many as the device has facts. A meeting that ends before this side has asked about every key of a full subtree that is not agreed is cut, not partial.
- **Reports.** A meeting that is not complete is reported as partial if all that is not agreed lies in at most 16 subtrees, none of them a root's. Otherwise it is cut.
- **Timeouts.** A peer that is not admitted gets 10 seconds, and each of its bytes may add 25 ms, up to 2 minutes. After that only facts, their pieces, a refused peer's useful revocations, the keys of a survey and the names of orphans extend the timeout, by a second for every 200 bytes.
  One that has knocked, with any bytes, also gets the time that the announcement and the answer take at its own rate, up to 27 seconds.
  An opening that took `n` seconds shows a slow link, and makes these later waits `n` times as long, up to 16.
- **Empty parts.** The leader says `Agreed` at once for five empty parts of a span, and asks about the others.
- **`Held`.** A side begins to say it once something but not all is agreed, and calls a meeting that ends before the round partial only if the peer's is the same as its own. While its own list of orphans is behind, it puts off its first `Names` until it has nothing else to send, and repeats its `Held` after each piece of the listing that is left.
- **Samples.** For each full subtree and meeting, a side sends up to eight facts and 64 KiB of each of three kinds: rosters and enrollments of admins; other enrollments; and, unasked once the subtree is left out and the orphans have crossed, its admins' highest rosters for each team. It also sends up to 257 revoked keys, or eight if the subtree is full on both sides: first those that the peer is found to lack, and then, unasked once the subtree is left out, the latest of each sponsor in turn.
- **Packed rosters.** A sender spells out a key whose enrollment the receiver lacks, or that lies in a subtree which is full there, unless more than an eighth of the members do.
- **The search with `Marks`** begins once the leader has finished and the orphans have had a round.
