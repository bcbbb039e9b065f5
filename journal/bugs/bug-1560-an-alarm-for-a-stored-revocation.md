# Bug 1560: an alarm for a revocation that was stored

Status: fixed

**Found by** the simulator: 914000663, 1270000980 and 1340001421, with `--at-home`. **Fixed,** as the last section says. It is a refusal, and no wrong yes.

A revocation comes to a full or failing disk whose home has no room for another name. The name is dropped, which raises the alarm. A second try in the same call then stores the revocation, but the alarm stays.
The device answers nothing until its operator runs `declare-current --handed-in-again`, although it has lost nothing. That breaks lines 10 and 12 of [the contract](../../docs/promises.md).

The seeds have 5 or 10 bytes for names. With the usual caps it takes 6 MiB of names first, and the next revocation that is not stored would raise the alarm rightly.
So it is left: a fix would add a way to lower the alarm, and a mistake there is a wrong yes.

For a while [the judge excused it](../checks/failing-seeds.md#where-the-judge-was-wrong). [An independent check](../checks/changed-judges-checked.md) took that back.

## The fix

Our guess was wrong: no way to lower the alarm is needed. It is enough not to raise it too soon, and there were two causes.

- **914000663 had no second try.** One batch had two revocations of one key, and only one had room. A key whose judged revocation is in the home now needs no name.
- **In the other two,** a peer's declined group went to the home first, and was then tried as an orphan. If the names have no room, that order is now turned round.

Always turning it round would be simpler, but the orphans' list can take seconds to make, and every revocation on a full disk would wait for it.
An alarm still stays if only a later commit stores the revocation, since by then nothing says whose it was. `no_alarm_stays_for_a_revocation_that_was_stored` runs all three seeds.
