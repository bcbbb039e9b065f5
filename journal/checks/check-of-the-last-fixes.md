# An independent check of the last fixes

Someone who wrote none of them tried the last changes of rule, read each test and judge that was changed from `15c15a7c` to `b24cb0ed`, and weighed the argument of bug 1341.
It found bugs [1720](../bugs/bug-1720-a-second-copy-left-behind.md) (a wrong yes), [1721](../bugs/bug-1721-a-notice-outside-the-kept-scopes.md) and [1722](../bugs/bug-1722-cures-that-a-partial-device-cannot-use.md).

## The changes of rule

These ran on real processes, unless the row says otherwise.

| change | what was tried | result |
| --- | --- | --- |
| The second copy follows (`3142787b`) | With the store lost, a kill or `EIO` at each of the first eight copies, syncs, renames and removals, in three kinds of move: 216 runs | Still revoked in all |
| | A lost or misspelt `config.toml`; `provision` from an uninformed snapshot; back to an earlier place with a whole or lost store; a former folder that another device has taken | Still revoked, or no start, with a cure that works |
| | An old store and a move that fails; a lost store and a pointer that leads nowhere | **Bug 1720** |
| Signing only in kept scopes (`b49a4607`) | A wiped admin that is given a narrow `keep`; a move to another sponsor; the refusal's cure under a root's scope | No wrong answer, and every revocation crossed. **Bugs 1721 and 1722** |
| | A coordinator whose `keep` has nothing of its scope | No bulletin of its own reached the root, and it logged no warning. One that keeps one of its teams had one there |
| | A key with a kept and an unkept enrollment | It signs under the kept one, and refuses once that has fallen |
| | A device consents to a handover, is wiped, and is given a narrow `keep` | It does not sign its subkey again. `handover status` rightly stays incomplete, but advises a meeting, where only widening can help. Its revoked subkey stayed revoked |
| Bug 1561 | 258 admins of a kept team; a removal by the last; a witness of another scope; an admin that is added by hand | Right answers, or refusals that one meeting ends |
| Bug 1600 | An admin enrolled again as a subkey, then revoked; relayed between phones; a snapshot from before. The notice itself was not staged | Held |
| Bug 1610 | The grown witness is the subkey's own sponsor; both directions; a restart with `never_restored` | Refused, until the root said no |
| Bug 1620 | `EIO` at each sync of a `revoke`, once or from then on, and then a lost store: 20 runs. The program always has a second folder, and no power was cut, so the bug's own case was not reached | No acknowledged revocation was lost |
| The bytes of a cut meeting (`f4751f80`) | 12 limits in both directions, over sockets in one process. It is now a test | Exact |
| Bug 1560 (`dbdbb869`) | Read. The simulator ran 150 seeds from 1720000000 with each of `--at-home`, `--resuming` and `--partial` | None failed |

`e4c17e1a`, `146d63ee`, `6bf6d9f5` and `c33189f7` were only read. They change no verdict.
The history checker ran for 45 s of load and faults with `--partial`, under the tightened rule below: 4,836 answers, and no violation.

**The new file** `store.revocations-at` is needed: nothing else says where the copy was once the store is gone.

## The changed tests and judges

Each was read against the promises. The planted bugs were not run again.

| commit | verdict |
| --- | --- |
| `2efe71c5` | The workload had to follow the new rule. But the judge also stopped asking a device to pass on **its own** notices, which would hide bug 1721. **Tightened:** it asks that again |
| `47984a14` | Right for seed 277, where two files are gone and line 3 covers one. But any earlier harm sufficed, even one that never touched the log. **Tightened:** the store must have been harmed or lost. 400 seeds from 1721000000 then passed with each of `--at-home`, `--resuming` and `--wide-damage` |
| `39eefa35` | Right, with the same bound. It would have skipped its wait if a note were there already, so it now asserts that none is |
| `6c358e9a` | It allows answers that it forbade, and rightly: line 6 speaks of a device that has lost its past, and limit H of a new one. The excuse ends with any loss, and the answers are still checked |
| `411d3228` | It allows an answer after a meeting that was reported as cut. That needs damage by the recorder, a witness, and the device seen to hold what the peer held. Right |
| `d9ce782f`, `98c410d1`, `5ae3e75a` | Right. Each excuses only a revocation whose key had no live enrollment where the choice was made, which is limit D |
| `885366cc`, `b7446c49`, `2b2a7ade`, `3ee22463`, `4fc32eab`, `09625a24`, `41d10db6` | Right, and they excuse only refusals. `b7446c49` and `4fc32eab` let limit A need an operator, as the judges already did for a full disk. Line 10 does not say that: see below |
| `3fd3590c` | Stricter on the signer and on time, and looser only on the number of restarts. It excuses only a refusal |
| `f21e647f` | Stricter: the revocation inside a notice is now judged and compared |
| `7557a768` | The same bytes and workload. Only phones that never meet lose their reserved room |
| `5ea96825` | It allows answers about a first witness that it forbade, but only if that is the device's own root, or a witness outside its branch has spoken. That is the rule for a truly full subtree, and the contract's judge is unchanged. Right |
| `4d95fb1e` | Right. It allows only a revocation that the home already had |
| `87ca2c19` | The planted bug now also removes a later guard that had masked it. No judge changed |
| `1d009622` | It drops an assertion of a rule that was added and taken back, and which guarded no yes or loss |
| the tests in [`b49a4607`](../decisions/own-scope.md#restated-tests) | The same faults and last assertions, behind a refusal that is asserted too |

## Bug 1341 is no limit

[The two histories](../bugs/bug-1341-a-name-that-nobody-can-fill.md#two-histories) do look the same to the device. But a limit needs the promises to demand different things in them, and they do not.
The phone has acknowledged nothing, so a yes is allowed in both: that is limit A. The argument's last paragraphs admit this, and they are right.

**A rule would end it:** drop a name that never stood for an acknowledged revocation, after one period with room and complete meetings. The carrier's word has expired by then, so line 4 holds.
A name that stands for an acknowledged one must stay, and if no whole copy is left, that is limit C. That the file does not tell the two apart is a choice of format: they are written by different calls.

So it stays an open bug against line 10. To keep it is sensible, since the rule buys convergence with a yes for a key that is known to be stolen. If line 10 is reworded, it should be as that choice, and not under "what no system can do".
The alarm for too many names is the same choice.

## A second check: bug 1640, and the three tightenings

Someone else, who wrote neither, checked `215e0d4c` and `cd5446f1`. Both stand. It found bugs [1760](../bugs/bug-1760-a-repeated-revocation-stops-an-import.md) and [1761](../bugs/bug-1761-revoked-during-a-meeting.md).

The fix ran on real processes. The first three rows and the repair also ran on a build without it.

| what was tried | result |
| --- | --- |
| The bug's story with `add`, on a full tmpfs: 900 revocations in the second copy alone, the smallest home, and no reserve file | Without the fix: `held already`, and trusted after a wipe. With it: "the disk is full". Once there is room the same call succeeds at once, and outlasts a wipe |
| That state, and `import` | The same loss without the fix, and none with it. But it stops before a later bundle: **bug 1760** |
| That state, and a meeting in each direction, or a datagram | Alike in both builds: refused or cut, and still revoked after a wipe |
| A full disk after a plain `provision`, or one that was killed at its swap | Acknowledged, and still revoked after a wipe. The program's `provision` copies what the second copy has, so the bug's state was reached only with that folder away meanwhile |
| `add`, `import`, `accept` and the API, and then `revoke` and `enroll`, after: `provision`, an upgrade from 0.1.0, a lost or garbled second copy, a lost log, a wipe, or beside compactions | None was refused |
| The same after a lost index and head | The API refuses a repeated revocation in the repair's last step: **bug 1760** |
| 24,000 revocations, whose copy of 5 MB is large enough for its check to be put off; and that copy lost | None of 2,468 calls right after the start was refused. 3 million facts were not tried |
| 169 neighbouring process tests | All passed. `test_held_in_the_log_alone` is new, and fails without the fix |
| The history checker, for 60 s of load and faults with partial devices and full disks | **One violation, bug 1761:** a refusal, which does not come from the changed code |

| the tightening in `cd5446f1` | verdict |
| --- | --- |
| A partial device passes on its own notices | Right, and stricter: it only adds a case to those that fail. For notices it is the condition that `2efe71c5` took out of `keeps_below`, so it also covers those signed below the device. The run above had no violation of it. The commit adds no test of the judge for it |
| An unjudged record is excused only after harm to the store | Right, and stricter: it only adds a condition to an excuse. `was_corrupted` is set by any corruption of the store's disk, the present one included, so the excuse is still wider than "earlier harm". The 25 pinned seeds passed, and 100 from 1760000000 with each of `--at-home`, `--resuming` and `--wide-damage` |
| No note before the wait | Right, and stricter: one more assertion, which passes |
