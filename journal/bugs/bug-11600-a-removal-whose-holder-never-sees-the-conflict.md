# Bug 11600: a removal stays behind a partial device that does not see the conflict above it

Status: open (wrong yes). **A roster conflict that arises after a removal was passed over.** Of another scope's team, a device with `keep` takes earlier rosters only while it sees a conflict above them. If a later receiver gets the rival list from elsewhere, it can fall back to a version before the removal. It allows that member until it meets a device that holds the removal, and either keeps the team or holds the conflict. Have an admin who holds all versions settle the conflict.

**Found by** a model of [the fix](../decisions/below-conflicts.md) for [bug 10001](bug-10001-a-removal-below-a-conflict.md), of which it is what remains.

**Cause.** Version 2 removes a member, and version 3 replaces it. A phone handed on only version 3. Its rival then came from someone who lacked version 2. Whole devices would have passed on version 2 as history.

**What is fixed.** A device that keeps the team, and whose new head has skipped a version, asks the phone for the version just below it. The phone holds that if it was a head there, and it has not compacted since. That is the second row of these counts, from the same model with 1,080,000 checks:

| what crosses a phone | a member is allowed whom whole devices deny | whom the peers' facts deny | of those, a removed one |
| --- | --- | --- | --- |
| the heads, and the rosters below a conflict | 2,435 | 39 | 5 |
| also the former head that it holds, to a keeper of the team | 2,385 | 11 | 3 |
| each signer's two highest versions | 174 | 0 | 0 |
| each signer's three highest versions | 18 | 0 | 0 |

The model has neither caps nor cut meetings.

**Built, and not in the product.** With [a patch](bug-11600-phones-keep-two-versions.patch), phones ask too, and keep each team's two highest versions. That comes close to the third row, and its tests pass. But a compacted phone then holds twice the rosters of other scopes, and each skipped version costs its meeting two round trips. It also breaks the simulator's bound that a phone takes no roster below its signer's head, which would have to be loosened.

**Why no depth ends it.** Below so many conflicts, the version in force lies so many versions deep. The receiver cannot tell a version that stayed behind from one that was never signed, and a thief's jump from version 1 to two versions 7 must leave version 1 answering. So only all history would do, which `keep` exists to avoid. Refusing the disputed members, and refusing until the next witness, were both tried: the decision has the numbers.

These cases have the same effect:

- A meeting is cut between a head and the version below it, or has skipped versions in over 256 teams. No later meeting asks again.
- The version just below comes to be in conflict too.
- A rival of the version in force stays behind in the same way, which can leave an added member allowed.
- A list has 256 places, which are shared down the tree, and rivals of only the eight highest versions below the conflict. The report of such a meeting says that some were left.
- A partial device takes and keeps none of these rosters for a team with more than 64 signers.
- A partial device of release 0.3.0 passes on none of them. Other devices of that release get only a few in a meeting, and may hang up before those if the heads are the same.

**Tests.** `a_removal_crosses_a_phone_that_never_sees_the_conflict_above_it` was marked, and holds the fixed part. `so_does_one_that_was_replaced_before_the_phone_heard_of_it` and `so_does_one_below_two_conflicts_that_the_phone_never_sees` are marked.

**Cost.** Nothing unless a version was skipped. Then that roster crosses after the heads, in about two more round trips. The agreement on heads does not wait for it, but a meeting that is cut there is reported as cut. No answer is refused that was not before.
