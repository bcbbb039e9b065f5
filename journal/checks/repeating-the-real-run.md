# Repeating the history checker's short run

`verification/checker/tests/test_real_run.py` plays two fleets of real daemons under random faults in every run of the suite. It failed once shortly before release 0.3.0, so we ran it many times, six to twelve at once, to learn how often it fails and why.

| program | fleets | failed |
| --- | --- | --- |
| `0c221f11`, a release build | 24 | 0 |
| `0c221f11`, a debug build | 24 | 1 |
| `79b4c921`, a debug build | 48 | 7 |

The first failure, in the suite itself, was [the refusal below a conflict](../bugs/bug-10001-a-removal-below-a-conflict.md), which was taken out before these runs.

| failures | what the judge said | outcome |
| --- | --- | --- |
| 4, one of them on `0c221f11` | A device refused as `facts_missed` without cause | Two were traced to [bug 10903](../bugs/bug-10903-an-empty-file-of-roster-names.md), which is fixed. The other two have the same words, and were not traced |
| 1 | A partial device had not passed on a roster | **The judge was wrong,** and now asks for less. The roster was a replaced one of a team that the device does not keep, and the whole devices had lost it by wipes. Promise 10 covers only the scopes that both keep. A second reader accepted the change, and wrote its test |
| 1 | A wiped device acted as if it had caught up, after a meeting that was cut | **Open.** It lacked only rosters of a subtree that may have been full, so the product is probably right. A second reader rejected our change of the judge: it rested on an empty `unsettled`, which every cut meeting reports |
| 1 | A subkey was refused as `not_agreed`, after two cut meetings with its sponsor | **Open.** The sponsor's [digest of its revoked keys](../bugs/bug-7201-keys-below-a-carrier-that-are-not-named.md) may explain it. Not traced |
| 1 | A device took a revocation of a key for which it already had another | **Open,** and not traced. No answer was wrong |

**So at release 0.3.0 this test could still fail by chance,** in about 3 of 48 fleets under that load. All three open kinds appeared only on the later build. That may mean that its new rules make them likelier, but the counts are too small to show it.

## After the release

The test was repeated unchanged, six or seven fleets at once, with debug builds, on 32 cores that other builds shared.

| program | load | fleets | the judge found a violation | too little evidence |
| --- | --- | --- | --- | --- |
| `bb997f42` | 55 to 95 | 153 | 3 | 0 |
| `1db577a7` | 85 to 110 | 42 | 0 | 9 |
| a working copy just before `0148c030` | 95 to 145 | 52 | 0 | 5 |
| `2ca7d8ee`, ten at once and no builds | 43 to 63 | 100 | 1, which is [open](../bugs/bug-11026-a-refusal-names-a-declined-revocation.md) | 0 |

To meet the rarer kinds, another 107 fleets had eight times as many cut links, and more wipes and revocations. Those found two new mistakes, and none of the old kinds. So those were staged by hand on real daemons.

| what the judge said | cause |
| --- | --- |
| A device took a second revocation, in all three failures above | [A race, with one mistake of the product and one of the judge](../bugs/bug-11500-two-revocations-at-one-moment.md) |
| A wiped device acted as if it had caught up | [The judge](../bugs/bug-11502-the-judge-and-a-cut-survey.md). It was staged |
| A subkey was refused as `not_agreed` | Probably [the judge](../bugs/bug-11504-the-judge-and-a-carrier-that-died.md). The staged case has the same symptom, but the first record is lost |
| `facts_missed` without a cause | Probably bug 10903. It never came again after that fix. A first start was killed at 65 points and its store wiped, and none gave that refusal. With the file of names emptied as well, 6 of 13 did |
| A status counted a fact too early | [The judge](../bugs/bug-11501-the-judge-believed-a-revocations-date.md) |
| The fleet never settled | [The recorder](../bugs/bug-11503-the-recorder-and-an-unattested-snapshot.md) |

**On a starved machine the test still fails,** with no violation. Its load lasts 25 s by the clock, and it demands that each kind of answer was seen. At the highest loads above, a third of the machine's time was also taken by its host. Devices were then stale most of the time, and none of a fleet's 9 to 17 requests for its coverage listed a team as agreed. The test was left as it is, since it rightly says that such a run has shown too little. So 100 fleets in a row have not been shown.

## Before release 0.4.0

The two tests were repeated in turn, two to seven fleets at once, on 32 cores at a load of up to 300. Each fleet is one test.

| program | fleets | failed | cause |
| --- | --- | --- | --- |
| `cc75889c`, optimised | 128 | 1 | [The judge](../bugs/bug-13000-the-judge-and-a-signer-whose-key-is-in-doubt.md) |
| a debug build with the fixes of bugs 12911 and 12913 | 72 | 2 | [The judge](../bugs/bug-13001-the-judge-and-a-partial-witness-for-heads.md), and [the product](../bugs/bug-13002-a-start-leaves-the-list-of-awaited-facts-damaged.md) |
| the same with the fix of bug 13002 | 156 | 1 | [The judge](../bugs/bug-13003-the-judge-and-a-compacted-signer.md) |

The last 120 fleets passed in a row. Those builds lacked the release's other late fixes. Each of the four failures was of a new kind, so further kinds are likely, at about one fleet in a hundred. None was a wrong answer or a loss.

Another 176 fleets had a changed load, with more questions about other scopes, more thieves on rosters, or more compactions and cut meetings. Four of them met [bug 4201](../bugs/bug-4201-a-full-member-stops-denials.md), and one met [bug 12911](../bugs/bug-12911-a-phone-refuses-one-team-after-a-finished-meeting.md).

## Two other judges

The same reader read two changes of [the release's check](check-of-release-0.3.0.md).

- That the part `regions` now fails on bug 10001 was accepted, since it is only stricter.
- **The judge in `verification/checker/unattended` was found too broad, and has not been narrowed.** Once a partial device has met release 0.2.0, that judge allows its `not_kept` for good. So its runs do not show that this wait ends. The library's and the process tests do.
