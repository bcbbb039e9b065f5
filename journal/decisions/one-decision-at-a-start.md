# One function decides whether a store continues the last one

## The problem

Four places each compared something of the store with the second folder, and each had a case that it left to another. That gave bugs [11203](../bugs/bug-11203-names-that-cannot-be-read-count-as-none.md), [11204](../bugs/bug-11204-a-store-that-is-put-back-forgets-removals.md), [11205](../bugs/bug-11205-provision-stands-in-for-lost-names.md), [11206](../bugs/bug-11206-declare-current-passes-after-provision.md) and [11208](../bugs/bug-11208-going-back-and-upgrading-again.md).

## The rule

`Store::continuity_of` runs once in each process, before any commit can overwrite the second folder's head.

| the second folder's head is | the store | a hole in the names opens the gap |
| --- | --- | --- |
| a point of this log | continues | no |
| of this store, from before its last compaction or repair, or written by release 0.2.0 | is checked against the names | no |
| of this store, and longer or different | has a loss | yes |
| of another store, while this one is paired, or has neither caught up nor a fresh key | has a loss | yes |
| of another store otherwise | is checked against the names | yes |
| lost | is checked against the names | if the store needs confirming, or was just provisioned |
| unreadable for now | answers nothing until it has been read | |

The check that is due is written with the next head, in place of the id of the last checked store, so a kill does not lose it. Release 0.3.0 takes those values for another store, and so checks too.

## Options

| option | verdict |
| --- | --- |
| Take an unreadable file for a hole, and go on | Not built. A renamed old store would stand in for it and answer, and a restored one would lose a day to one failed call. |
| Let only a paired store stand in for lost names | The first plan. But no earlier release pairs its stores, and a second disk that has never taken a write pairs none, so both would open the gap for nothing. The provisioned store is marked instead. |
| Take every head that cannot be verified for a loss | Not built. A compaction does not write that head, so each restart after one would cost catching up. |
| Open the gap whenever the summary is void | Not built. Every upgrade from 0.2.0 has a void summary. |

## What is left

A compacted store that is put back after another copy has run stays confirmed. It awaits the rosters and takes back the revocations, but does not notice that it lacks other facts until a peer brings them.
