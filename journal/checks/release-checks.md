# The release checks of 0.2.0

An independent check installed the release, opened old stores with it, and followed its manual. It began with a rehearsal, on sources from shortly before `42b1eec3`, and was [repeated on the last code](#on-the-last-code).
[The check of an earlier release](../results/release-check.md) is with the results.

## Installing and upgrading

All of this ran from a fresh clone.

| check | how | result |
| --- | --- | --- |
| `cargo install --git file://…` | the README's 12 lines and the field guide's 231 | passed |
| the Debian package | unpacked, and the README's lines. Its service was not started | passed |
| the wheel | in a clean environment: the guide to the bindings, and an app that carries a revocation from one daemon to another | passed |
| format 12 (`bafd728`) | 11 stores, with 4,965 facts | passed |
| format 13 (`d65c0dc`) | 40 stores, with 6,205 facts | passed |
| format 14 (`867e3b94`) | 40 stores, with 6,306 facts | passed |
| the pages of `867e3b94` | the README's 12 lines and the field guide's 206, unchanged | passed, with no upgrade step |
| the test files that use `MEETSYNC_OLD` | 7 tests | passed, and none was skipped |

Each old program wrote its stores by running its own field guide, and the README of `867e3b94`. One daemon then signed 4,800 rosters, and was killed.
For every folder, the old and the new program gave the same count of facts, the same two digests and the same standing. Three upgraded devices then met, kept the old revocation, and passed on a new one. No store was large or damaged.

The first comparison also demanded that `caught_up` stays the same, and failed for two folders of format 13. The guide had made both with `cp -a`, and the changelog says that such a folder must catch up again. The check now demands that of them.

## On the last code

The eight checks ran once more, at `215e0d4c`, on a very busy machine. Seven passed. **That of format 12 failed at its last step.**

Its 11 stores had opened with the same facts and digests, and the new revocation had crossed. The script then compares the digests of the root and the depot, and the root had one fact more.
That was the last record of its log, a bulletin, which a root signs by itself after a meeting. Their verdicts had the same digest, and one more meeting of the same folders moved that one fact and left them equal.
So the script is wrong to expect that nothing is signed after its meeting. It was not run again.

`scripts/fuzz 300` gave each of the 20 fuzzers five minutes of processor time on that commit, from the generated first inputs. None found anything. The slowest, `conversion`, tried about 8,900 inputs, and the fastest 11 million.

## What was wrong

| found | mended by |
| --- | --- |
| The program and the packages still said 0.1.0. pip leaves an installed wheel of the same version in place | the number 0.2.0 |
| The guide set `news_within` by replacing its line in `config.toml`. A folder of 0.1.0 has no such line, so **an upgraded depot silently demanded nothing** | appending the line. The changelog says so for all new settings |
| The fixture of format 15 was older than the format: most of its files had changed, and it had no `keep` and no briefing | freezing it again, and a second one of a partial, briefed device. The new test fails on a store without the briefing |
| A partial device's `export` said that it was "no witness yet", although waiting does not help | the wording, which no test reads |
| `compact` was said to void cursors and to cost a meeting. With nothing to drop, it does neither | the page |
| The upgrade step `key --erase` is refused for a trusted admin's key without `--give-up-key` | the changelog |
| Shortening the manual had lost steps: hand a moved admin's team over before her old key is revoked, have an app's sponsor compare keys, and that a bundle makes no device fresh | bringing them back |

The upgrade steps for the commands and the API were tried by hand on folders of 0.1.0: the way back by an export, cursors, retired keys, old snapshots, addresses, times, owners, metrics and a damaged bundle.
So were most commands' JSON and exit codes, `keep`, `never_restored` and the demo. The names, options and routes that the users' pages quote were looked up in the sources, and the code of `docs/rust.md` compiles.
Not tried: the steps for floods, halved allowances, late handovers, Android and iOS, and the manual's figures.

## Fuzzers

All 20 targets build, and each ran for 5 CPU-seconds with no finding. That is too short to be a search.

## Planted bugs

All 105 were run: the first 82 at `c588430d`, and the other 23 at `411d3228`. **104 were caught as they stood,** each within 500 seeds or by its script.

`vouches-beyond-keep` was missed at `c588430d`, in a search that was stopped after 9.5 CPU-minutes. It makes an idle meeting with a partial device count for all spans. Since `21675f3e`, catching up also compares the two sides' scopes, and that guard hid it.
The plant now takes that guard away too, as `caught-up-from-a-narrower-peer` already did, and seed 49 catches it. The judge of the contract then catches 63, and that of the design the other 42.

The miss shows a gap, which stays. The judge of `--partial` holds a device to the last round that it took part in. It does not ask whether a device that has caught up is fresh only for what its witness keeps.
The test `it_is_a_witness_only_for_what_it_keeps` is about that, but was not run against the plant.
