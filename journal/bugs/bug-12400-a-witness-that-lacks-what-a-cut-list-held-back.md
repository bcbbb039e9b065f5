# Bug 12400: a later witness lacks the removal that a peer could not list

Status: open (wrong yes). **A removal that only a device with too many teams to list holds.** It takes over 32,768 admins and latest rosters, or a thief who invents them. A device with `keep` gets no rosters of the teams that such a peer cannot list, and refuses about them until its next witness for them. If that witness lacks the removal too, the device allows the removed member. Revoke the thief, and let whole devices meet each other.

**Found by** reading, with the fix of [bug 11015](bug-11015-phones-allow-removed-members-behind-an-old-depot.md), of which it is what remains. It is [bug 9900](bug-9900-an-old-depot-keeps-a-removal-to-itself.md) with another cause.

**Cause.** The phone knows that heads have passed it by, but not which. A later whole witness ends its wait, and so does any witness a period later. Where the phone's own list is cut as well, any witness that lists the subtree will do.

**Tried.** The wait has ended the cases in which no further witness is met, or only another phone. No refusal can end the rest, short of one that only the same peer can lift. A lost depot or one lying tablet would then silence a phone for good. Moving those heads needs a list without a bound, which a thief could make as long as she likes.

**A failed attempt** ([patch](bug-12400-only-the-same-peer-ends-the-wait.patch)) has since confirmed the first half. Only the same peer, or a period, ended the wait. That passes the marked test. But a stolen tablet that listed nothing then stopped the phone's answers about other regions, even after a meeting with a whole depot. And in an existing test the phone kept refusing after another depot had brought it the very removal. By reading, the rule is no better if it holds only for a peer above the subtree: one thief's flood cuts the list of a root's depot of release 0.3.0 in honest teams.

These are the two histories. In one, an honest depot holds a removal in a subtree that it cannot list. In the other, a stolen tablet holds none and says that its list is cut there. The phone then meets the same whole witness, and has heard the same bytes in both. If it answers, it is wrong in the first. If it refuses, one stolen key stops any region in the second. That shows only that the phone cannot fix this alone. A depot of a later release could send more.

A third way was weighed, and not built. The phone's pages show the depot which teams the phone knows, and the depot could name its own heads of just those. That is bounded by the phone's list. But it helps only where a depot of this release is cut and the phone is not, although both walk alike and the samples cut the phone's list too. The case that was seen on real daemons has a depot of release 0.3.0, which no new message reaches.

**Test.** `the_removal_counts_even_if_the_next_whole_witness_lacks_it` is marked.
