# Bug 13404: a judge forgets that a compaction has dropped an enrollment

Status: traced: a mistake of the simulator, not mended

**Found by** seed 132008758 with `--at-home` in [the last run before release 0.4.0](../checks/seeds-before-0.4.0.md).

**How it showed.** `CutOffTaken: phone-a2: it took Some(Revocation(..)) as quiet`. The judge of the contract passes the seed.

**Cause,** shown by prints. A refused peer handed over the revocation of a cut-off key. The device had held that key's enrollment, and a compaction had dropped it. The store remembers such keys (`DroppedKeys`), so the revocation counted as prepaid and was rightly kept. `is_handed_over` in `link/promises.rs` knows only the enrollments that are still held.

**A likely fix.** The judge should remember the keys whose enrollments a compaction has dropped.

**Not attempted.** The release was frozen. There is no marked test either. The seed replays on `c467e5f7`.
