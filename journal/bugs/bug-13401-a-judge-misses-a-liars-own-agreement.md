# Bug 13401: a judge misses an agreement of the liar's own device

Status: traced: a mistake of the simulator, not mended

**Found by** seed 132008376 with `--at-home` in [the last run before release 0.4.0](../checks/seeds-before-0.4.0.md).

**How it showed.** `Agreement: standby-a: it signed for north/a on the heads of ...`. The judge of the contract passes the seed.

**Cause,** shown by prints. The simulator's liar sits between a sound device and the link. Here that device got the fingerprint of an honest peer, found it equal to its own, and recorded a complete agreement. So it was right to sign. The liar swallowed the device's own fingerprint. `Compared::note` in `checks/heads.rs` reads only what is on the link, and counts such an agreement only after two fingerprints. So it took the meeting for one that had agreed on no roster.

Seed 133007650 with `--at-home` on `551d4e9c` is alike: the liar garbled its device's `Agreed` for the rosters. Seed 133029957 has no liar: the peer lost power after it had sent its fingerprint, so the device's own never reached the link.

**A likely fix.** For the liar's own end, note what its device meant to say.

**Not attempted.** The release was frozen. There is no marked test either. The first seed replays on `c467e5f7`.
