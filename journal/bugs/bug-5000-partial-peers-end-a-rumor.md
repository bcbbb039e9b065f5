# Bug 5000: partial peers of another scope ended a rumor

Status: fixed

**Found by** an independent check of real daemons. **Fixed.**

A hub told two phones that keep only `south` of a removal in `north`. It sent them nothing, took that for "they had it", and told nobody else. A gate in reach went on allowing the member, with the next routine try 261 s away.

A peer now counts as having heard only if the meeting compared all that this device keeps. Otherwise the next peer is told. That also covers a peer with a full subtree, and a meeting that was cut late.
A partial device's report tells the two cases apart by its reason, so a team of phones still stops after two.

**Test.** `peers_that_keep_other_scopes_end_no_rumor` failed before.

**Cost.** A whole hub tells all its partial peers, and so does any device while a subtree is full. The quota of such rounds is unchanged. No refusal.

An independent check reran the first case on real daemons. The gate denied the member after 2.1 s.
