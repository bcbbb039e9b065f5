# Bug 13411: failing seeds that are not fully traced

Status: open (stall). Nine seeds of the simulator's last runs fail for causes that are not fully known. In three a device refuses a question, and the judge knows no reason. In one it stores a valid revocation that the judge does not expect. In one a complete meeting does not pass on the revocation of a cut-off key, probably under limit D. Two send a cut-off fact. In one a device answers about a team after its disk has declined facts, where the judge wants a refusal. In one a device lacks a revocation after a failing disk and a lost file, probably under limit C. No answer was shown to be wrong, but each seed ends at its complaint. It is not known whether the devices or the judges are wrong.

**Found by** [the last run before release 0.4.0](../checks/seeds-before-0.4.0.md). They replay on `551d4e9c`. In each but the last two, only one of the two judges complains. Those two were not tried so.

| seed | complaint | what is known | a guess |
| --- | --- | --- | --- |
| 133027893 `--at-home` | `NoDifferenceLeft`: it lacks a revocation after a complete meeting | Prints show that the peer had stored it as a quiet revocation, which is not passed on. A refused peer had handed it over. The judge excused the same lack under limit D at an earlier meeting. Since then the peer had lost facts to damage | Limit D again. After that loss the peer holds too few unattached revocations for the judge to see a flood |
| 133018645 `--at-home` | `Room`: lacks no declined fact | Prints show the timed wait for a lost list ([bug 11913](bug-11913-awaited-revocations-are-lost-with-their-list.md)), in a subtree that the store had noted as near its allowance. The judge's own record, `once_large`, lacks that subtree | The judge adds to its record only when it reads new facts, and not when it reads a whole store |
| 133038264 `--at-home` | `Room`: lacks no declined fact | The list may have been lost, and lists of awaited revocations overflowed in this seed | As the row above, or as [bug 13407](bug-13407-a-judge-misses-an-overflow-in-the-review.md) |
| 133036625 `--bulletins` | `Progress`: `not_agreed` after a complete meeting | Another peer had refused the device in a meeting that ran beside that one | That refusal spoilt the agreement |
| 133036649 `--bulletins` | `CutOffTaken`: it took a revocation that is not accepted | A key had revoked itself, and its enrollment came in the same message | None |
| 133047624 `--at-home` | `Room`: it answers for a team, though its disk has since declined facts | A write failed in one meeting. The device then completed a later meeting with that peer, and had further meetings and another failed write. The judge of the contract passes the seed | None. **A wrong answer is not ruled out** |
| 133045953 `--bulletins`, 133047751 `--at-home` | `CutOffSent` | Only the complaint | [Bug 10402](bug-10402-one-message-below-a-revoked-key.md) |

A ninth came later, after the fix of [bug 13412](bug-13412-a-leader-spins-on-a-full-queue.md): 134000273 with `--at-home`, as `Durable`. The store could not take a revocation, the power was cut, and a file of the write-ahead log was then deleted. The judge of the contract counts that key under limit C, and passes the seed. Only the trace was read.

There is no marked test.
