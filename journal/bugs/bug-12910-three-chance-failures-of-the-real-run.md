# Bug 12910: the real run's judges raised three false alarms

Status: fixed.

**Found by** a run of the suite, and 100 repeats of the real run at a load of 60 to 230. Each showed once, and each record now passes.

| the refusal | why the judge was wrong | now |
| --- | --- | --- |
| `not_agreed` for a key, after a cut meeting with a peer above it | The digests of bug 7201 stand for all the keys of a sponsor. The judge knew only reports that name a key. That fix bred this alarm | It accepts the refusal if the two devices may differ in the revocations of that key's siblings. A first version did not ask whether they may differ, and an independent reading caught that. The refusal's cost stays open as bug 12672 |
| `facts_missed` with no peer, after a flipped bit in `cards` | The damage had failed an import, which opens the gap. A narrowing of the judge had just ruled that file out, and so bred this alarm | That file counts again, in a run in which an import failed |
| `not_agreed` for teams, after two complete meetings with one witness | The witness was damaged between the two, and warned in the second that it may lack rosters. That meeting replaces the first. The judge still counted the first | It accepts a refusal about a team after a later meeting in which the same witness may have warned, if that meeting may have been as wide and no other agreement stands |

The device could instead keep the earlier agreement in the third case. That was not built, since it would say yes on the older word of a witness that has since taken it back.

**Tests.** `test_called_revoked.py` and `test_later_warnings.py`, each with doctored stories that still fail. The second case has no story.
