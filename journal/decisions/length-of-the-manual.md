# The length of the manual

The manual was to have about 35,000 words. **It has 43,270, so that is missed.** And about half of what left it was moved to other folders' pages, not deleted.

Words are what white space separates, as for `wc -w docs/*.md`. That includes 3,400 marks with no letter or digit, such as the bars of tables.

## By page

| page | `v0.1.0` | `15c15a7c` | now |
| --- | --- | --- | --- |
| `protocol.md` | 13,941 | 15,147 | 12,657 |
| `field-guide.md` | 6,510 | 4,473 | 4,077 |
| `known-issues.md` |  | 3,339 | 3,342 |
| `cli.md` | 9,714 | 4,048 | 3,256 |
| `caps.md` |  | 3,632 | 2,039 |
| `api.md` | 7,478 | 3,222 | 1,887 |
| `promises.md` | 10,447 | 1,875 | 1,875 |
| `trust.md` | 2,926 | 2,951 | 1,872 |
| `behaviour.md` |  | 3,060 | 1,846 |
| `bindings.md` | 3,180 | 2,309 | 1,471 |
| `architecture.md` | 3,950 | 2,837 | 1,420 |
| `bluetooth.md` | 2,105 | 1,621 | 1,290 |
| `requests.md` | 1,300 | 1,424 | 1,052 |
| `fleet.md` | 1,524 | 1,901 | 1,031 |
| `testing.md` | 4,978 | 1,606 | 873 |
| `scenarios.md` | 3,342 | 1,688 | 742 |
| `glossary.md` | 1,305 | 1,066 | 658 |
| `bulletins.md` |  | 740 | 496 |
| `costs.md` | 634 | 1,174 | 404 |
| `packages.md` | 656 | 755 | 399 |
| `rust.md` | 391 | 420 | 341 |
| `README.md` |  | 240 | 242 |
| `claims.md` | 3,223 |  |  |
| `frozen-promises.md` | 2,653 |  |  |
| all | 80,257 | 59,528 | 43,270 |

## Moved, and not deleted

Six commits did most of the shortening: `117add9c`, `89b86c11`, `82e4580c`, `b8cba4c6`, `1e33522d`, `221880c8`. They took 49,900 words out of `docs/`, while new features added others. In the same commits these files grew:

| file | words |
| --- | --- |
| `checker/rules.md` | 6,105 |
| `crates/meetsync-sim/README.md` | 5,011 |
| `crates/meetsync-lab/README.md` | 3,629 |
| `crates/meetsync/INTERNALS.md` | 3,091 |
| `checker/claims.md` | 3,022 |
| `checker/frozen-promises.md` | 2,653 |
| `crates/meetsync-ffi/README.md` | 1,180 |
| `clients/bluetooth/README.md` | 534 |
| all | **25,225** |

2,778 of those came after `15c15a7c`. Growth is only an estimate of what was moved, but 98% of the files' new words lie in runs of six that `docs/` had just before.
The journal gained 11,200 words in those commits, besides the old changelog. That leaves about 13,500 that were deleted.

## What remains

| | words | share |
| --- | --- | --- |
| wire formats: all of `protocol.md` and `bluetooth.md`, and the bytes of a signed request | 14,190 | 33% |
| code blocks that tests run, in the field guide and `bindings.md` | 2,377 | 5% |
| the tables of `caps.md` | 1,640 | 4% |
| the tables of `known-issues.md` | 2,917 | 7% |
| everything else | 22,146 | 51% |

A last reading of every page, with a search for similar sentences, cut about 780 words, and moved none. It deleted second accounts of such things as bundles, allowances, staleness and the audit's digests. Warnings still stand wherever a reader acts on them, and the glossary repeats by design.

To reach 35,000 with the first four rows whole, 37% of everything else would have to go, and that includes the promises and the trust rules. The reading found nothing like so much that is said twice. Moving the protocol out of `docs/` would meet the number, and spare no reader a word.

## Where pages disagreed

| page | it said | but |
| --- | --- | --- |
| `api.md` | A no for a cut-off key is final | By the trust rules, another sponsor can enroll it |
| `protocol.md` | A bundle's part that enrolls a revoked key holds its revocation | `api.md` also covered cut-off keys, and the revocation of a key above. That rule is kept |
| `trust.md` | This version cannot read other kinds of fact | It reads bulletins and others. Only the trust rules do not |
| `cli.md` | An admin below another of its kind has half its allowance | `caps.md` excepts one whose sponsor has stated an allowance |
