# Bug 6311: a whole device that is behind ignores its witness's word that a subtree is full

Status: fixed

**Found by** reading, while [heads](../decisions/heads.md) were built. No fix bred it.

A whole device took no notice of `NoRoom`, since it measured each subtree for itself. A device that is behind cannot do that. An answer that rests on heads is safe, because the witness names its full subtrees as unlisted. An agreement by the ordinary search had no such guard.

**Reproduced** by `no_room/behind.rs`: in mid-meeting the device answered for a team for which its only witness refused. The test does not stage the declined roster. A witness that has been offered one also names it in `Lacks`, so the wrong yes needs a roster that a carrier held back.

**Fix.** Every device now keeps the witness's word, and does not count that witness for the teams of a full subtree. The test for a whole device that has caught up is gone, both where the agreement is made and where it is used. The word is dropped only if a whole store has agreed on all of that subtree in that meeting, and so can measure it.

A whole device gives `not_agreed` as its reason, since agreement on that subtree is what it lacks. The first version said `no_room`, and the design judge failed seeds 24 and 39 for it: that device's own store had room in the subtree that it named. The judge is unchanged.

**Options.**

- With no such exception, the meeting that brings the witness a raise would be complete and answer nothing for that team, since `NoRoom` is said once, at the start. Whole devices would also inherit [bug 3320](bug-3320-a-partial-device-refuses-in-a-large-network.md) from partial witnesses. This was reasoned, not built.
- Taking the subtree out of the agreed spans would also end every yes for a key there, which needs no room.
- Letting a key above the subtree overrule other witnesses, as on a partial device, would give a liar more than it gains by not agreeing. `that_word_overrules_no_other_witness` guards that.

**Second opinion.** It asked that a whole device still answer for all other teams, which the test checks.

**Left.** A witness names at most 64 full subtrees, and its word counts for the others.

**Refusals, before and after** this fix and that of [bug 7105](bug-7105-a-restart-forgets-that-a-region-is-full.md) together. In 260 ordinary seeds of the simulator, 60 of `--behind` and 60 of `--partial`, no answer became a refusal. In the first two, 40 refusals changed their reason from `no_room` to `not_agreed`, on devices that already refused. The simulator thus hardly reaches either case, and only the tests show the new refusals.
