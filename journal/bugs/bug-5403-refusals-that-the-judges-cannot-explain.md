# Bug 5403: refusals for want of room that the judges cannot explain

Status: fixed

**Found by** fresh seeds of the simulator, and by a record of real daemons, after the last fixes. **Open,** and not traced. No answer was wrong.

`--wide-damage --seed 7350103` fails with "lacks no declined fact": a device refuses as `fact_awaited`, and the judge knows of nothing that it could await. So do seeds 7450697 and 7452212 (`--resuming`). Seed 7451983 (`--wide-damage`) refuses as `no_room` with room, and in 7450847 (`--at-home`) a root does not answer at the end. The fixes of bugs 4051 and 4100 changed what is awaited, so they may have bred these. The judge may also be wrong.

In the record, one device refused 26 times about one team as `fact_awaited` although its disk had never been full, three times after a meeting that should have cured it. That checker does not know that damage can cost a roster too, which may explain it. It also could not explain one `just_started`.

The marked test is `a_device_awaits_only_what_it_has_declined`.

## Traced

All five seeds were replayed on the code of 077a285c. They had three causes, and no answer was wrong in any.

| seeds | what happened | who was wrong | now |
| --- | --- | --- | --- |
| 7350103, 7450697, 7452212 | `unstored_rosters` was shrunk to 1 or 2. The list overflowed, and one entry stood for all of its signer's teams. | The judge did not know that rule. | The rule is deleted, and an overflow opens [the gap](../decisions/the-gap.md). |
| 7451983 | A disk that showed room had declined facts. The one complete meeting since was with a witness that named an admin of that team in `Lacks`. So the answer fell back on an agreement from before the failure, and was refused as `no_room`. | The judge took any complete meeting for the cure. | It does not count a meeting whose witness lacks a roster of that team. |
| 7450847 | A damaged store was handed a stranger's flood of revocations, and kept one of them only by name. No member held it. | This is [bug 1341](bug-1341-a-name-that-nobody-can-fill.md). The simulated operator handed in only the names that an import had left. | The operator also hands in what a damaged device's refusal names, if no member holds it. The contract's judge still counts that as a breach. |

The first four seeds tell other stories now, since a gap writes a file. So that they pass proves little: the causes come from the old traces. The last seed replays as before.

**Not traced:** the record of real daemons. The checker has since learnt that damage can cost a roster.
