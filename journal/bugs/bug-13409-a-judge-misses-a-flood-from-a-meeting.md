# Bug 13409: a judge counts only imported floods against the write-ahead log

Status: traced: a mistake of the simulator, not mended

**Found by** seed 132026282 with `--bulletins` in [the last run before release 0.4.0](../checks/seeds-before-0.4.0.md).

**How it showed.** `RevocationDeclined: north is only full, and still trusts ..`. Despite those words, the device gave no yes. A print shows that it refused that key as `revocation_declined`. The judge of the contract passes the seed.

**Cause,** shown by prints. The device had a small reserve, so its write-ahead log had 128 KiB. Floods of revocations had come in a meeting, and took 58,990 bytes of it. Then the disk filled, and a peer brought the revocation of an admin below the same coordinator as one of the flooders. That subtree's share was used up (`Contents::insert`), so the device kept only the key's name. That is the log's rule, and its cost is [bug 1341](bug-1341-a-name-that-nobody-can-fill.md). The judge knows the rule, but calls `note_flood` only for an import.

**A likely fix.** Call `note_flood` for the revocations that a meeting declines too. The complaint should also not say "trusts" of a key that is refused.

**Not attempted.** The release was frozen. There is no marked test either. The seed replays on `c467e5f7`.
