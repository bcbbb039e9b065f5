# The rosters below a conflict travel like heads

**The problem.** A partial device passed on only each admin's highest roster of another scope's team. If those were in conflict, the version in force below them stayed behind, and its removed member stayed allowed ([bug 10001](../bugs/bug-10001-a-removal-below-a-conflict.md)).

**The decision.** Move the rosters, and change no answer. While a team's highest version is in conflict, each side of a meeting with a partial device names the roster in force and the rivals above it, and the other asks for those that it lacks. A partial device stores them, and `compact` keeps them. It still refuses about that team. [The protocol](../../docs/protocol.md#rosters-below-a-conflict) has the rule.

## Options

The counts are from a model of one team with 6 keepers and 14 phones, of 215,000 checks. The model has the rule without its caps.

| | as before | refuse the members whom the conflict disputes | move the rosters |
| --- | --- | --- | --- |
| a removed member is allowed, whom a fleet of whole devices denies | 78 | 0 | 0 |
| a removed member is allowed, whom the peers' facts deny | 172 | 7 | 4 |
| an honest member is refused | 0 | 399 | 0 |

- **Refusing disputed members** lets a thief who signs two versions 7 stop the answers of version 1, even between whole devices. The rules say that version 1 stays in force then.
- **Refusing until the next witness** was in the product once. The bug's file says why it was taken out.
- **Sending them with the answer to a `Want` for heads** fixed nothing in a prototype. Heads also cross as named removals, and may be the same on both sides.
- **Sending all of them unasked** works, but costs their bytes in every meeting. It is kept only for peers that lack the message, and for a few rosters.

## What the first design got wrong

- **"The eight highest rosters of a team"** misses the version in force once two admins have each made five edits apart. That version is now always named. Rivals go only in pairs, since one alone would be in force at the receiver.
- **Places by the rank of the heads** would give all 256 to a stolen coordinator's made-up teams ahead of a large honest region's last teams. They are shared among the conflicts alone.
- **Taking only versions from the one in force upwards** depends on the order of arrival: version 4 may come before the rival that ends version 5. A partial device takes any version below a conflict, within the allowances, and `compact` drops those that decide nothing.
- **Naming once more after the heads** is not enough. A rival that crosses puts a lower version in force, which its holder had no reason to name. So `Sent` is answered, behind any further names.
- **An empty list in every meeting,** to show that a side knows the message, broke the tested budget of an idle meeting by a byte. A leader without conflicts now sends it only if the heads differ.
- **`Done` need not wait.** No agreement rests on these rosters, so only the hang-up and the outcome wait for them. Until they have come, a device that keeps the team answers on its earlier agreement, as it did before.

## Cost

An idle meeting with a partial device has no byte more if the leader holds no two rosters of one version. Otherwise it has about 12 more, and 8 for each roster below a standing conflict, up to 256. It has no further round trip. A meeting in which such a roster crosses takes up to three more round trips at its end. No answer is refused that was not refused before.

Since then, a keeper of the team also asks for the version just below a new head, for the conflicts that arise later. [Bug 11600](../bugs/bug-11600-a-removal-whose-holder-never-sees-the-conflict.md) has the options and their numbers.
