# An independent check of the fixes for lost rosters and full subtrees

## Found

- [Bug 3322](../bugs/bug-3322-going-back-forgets-what-is-awaited.md) and [bug 3320](../bugs/bug-3320-a-partial-device-refuses-in-a-large-network.md), both bred by these fixes.
- Real daemons show what is left of bug 3000 (a gate that keeps one team of a full region) and of bug 371 (a roster that no table lists yet, or that is lost together with the manifest or the index).
- While its lost removal is awaited, an admin's `roster add --even-if-stale` builds on the older roster, and so brings the member back on peers that hold the removal. They flag that. Before, a flagged conflict let him in.
- `declare-current` refuses after a noticed loss, also once the folder is moved or compacted. It does not if 0.2.0 noticed the loss or has rewritten the manifest since, or if an old copy of `store/` lacks only a roster. That is [bug 3422](../bugs/bug-3422-declared-current-with-a-loss.md).

## What held

- A roster that a table listed was lost from a zeroed, cut or deleted log. The gate refused until it was back: also with a kill, a lost head, a compaction, a snapshot, an import, a later wipe, a widening, and after a run of 0.2.0.
- In 30 repairs, up to six wide damages were each followed by up to four records with a flipped bit. None of those was lost. The earlier program lost them.
- The end of a widened doubt was only read.

## The changed tests and judges

| | verdict |
| --- | --- |
| `left_remnants.rs` | The old one asserted a wrong yes. The new one is stricter. |
| `frozen/conversion.rs`, the planted bug | The same assertions, and the same fault. |
| `test_lacking_facts.py` | As strict. Its leaver is full by the successor's own settings, so the earlier refusal is right. |
| the simulator's observer and contract | The old ones forbade a true refusal. The contract's excuse needs a lost roster of that signer that is still lacking, but checks neither the team nor the period. |
| the checker's `lacks_roster` | Looser than the rule: after any damage it excuses any lacking roster of that signer and team, even an outdated one or one that the device never held. No judge demands the refusal. |
