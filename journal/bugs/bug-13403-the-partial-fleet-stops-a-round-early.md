# Bug 13403: the fleet with partial devices stops meeting one round too early

Status: traced: a mistake of the simulator, not mended

**Found by** seeds 132003417 and 132024265 with `--partial` in [the last run before release 0.4.0](../checks/seeds-before-0.4.0.md).

**How it showed.** `DevicesConverge`: at rest, the second depot refused a team as `not_agreed`.

**Cause,** shown by prints. Its only witness, the first depot, still had a gap when the two last met, and said so. That gap closed in a later meeting of the same round. The simulator should then play another round. But `Fleet::changes` sees a gap only as a refusal with the reason `facts_missed`, and it saw no change. By the code, another reason for a refusal hides that one. Both seeds pass with one more round of meetings.

Further seeds of the second run, on `551d4e9c`, show the same refusal and also pass with one more round. The run's table lists them.

**A likely fix.** `changes` should ask `knows_of_missing_rosters`.

**Not attempted.** The release was frozen. There is no marked test either. The first two seeds replay on `c467e5f7`.
