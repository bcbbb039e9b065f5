# Bug 4460: a device with a lost config began an empty second copy where its card had been

Status: fixed

**Found by** an independent check of the fix of [bug 4300](bug-4300-a-mistaken-config-moved-the-second-copy.md), which bred it. **Fixed.**

A depot lost its store and `config.toml`, while the folder of its second copy was away. Before that fix it refused to start. Now it began an empty copy at the old path, and trusted a thief whose revocation it had taken. It also passed over the right path, if the config named that beside a mistake. By reading, a volume that is not mounted was still noticed.

The last place counted even if the copy had gone from it. It now counts only while it has the copy, or cannot be read. Otherwise the start is a move, which waits for the former folder.

Tests: `SummaryElsewhere` in `test_mistaken_config.py`. It costs the refusal that there was before.
