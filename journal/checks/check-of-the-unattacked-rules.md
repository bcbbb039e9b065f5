# An independent check of two changed tests, and of rules that nobody had attacked

By someone who wrote none of those. **The attacks on these rules found no wrong answer.** The same work found three wrong yeses in the rest of [bug 8701](../bugs/bug-8701-a-lost-file-of-names-and-a-wipe.md), [bug 9600](../bugs/bug-9600-a-worker-drops-facts-and-answers-go-on.md), and that [heads had slowed the latest removal](../results/backlogs.md#the-removal-was-slower-than-in-release-020). It fixed those itself, so the code of those fixes has had no second reader.

## The changed judges and tests

| change | verdict |
| --- | --- |
| c24645d1, the rule for a key that was called revoked | Stricter. The one meeting that it now starts from is among the recent visits that it took before |
| the same, `may_lack_names` | Stricter. It still needs an earlier run of an old release, and now a further condition |
| the same, `may_warn` and `has_called_as_newcomer` | Stricter. Each gains a condition, and only ever excuses. The second may raise a false alarm if a disk fills and a newcomer's meeting ends before any call has seen that. No run has shown it |
| the same, the test of bug 8701 | It only gains assertions |
| fd913544, the set-up of the test of an unwritable folder | As strict. If the daemon made the folder again just before the file is made, the test would fail, not pass. A folder that cannot be removed now hangs it |

**The older rule for the fleet's own peers is narrowed.** `facts_missed` could name any peer that the device had ever met. That meeting must now end after the last call that found room, in a run whose disk then became tight, or be in a run on damage. `test_nor_a_peer_of_the_fleet_that_it_met_only_while_it_had_room` failed before. One real run of 60 s with filling disks, and 205 such refusals, passes under it.

## The attacks

| rule | attack | outcome |
| --- | --- | --- |
| [heads on a weak link](../decisions/heads-on-a-weak-link.md) | 14 meetings in each role, each cut at another moment, with two witnesses in turn. One signer is revoked, one is new, and the two sides' lists conflict. Every team is asked after every fourth packet | No wrong roster. Only the conflict is still refused |
| heads | The device answers on heads, and then declines a later removal for want of room | Refused |
| [the burst's guess](../decisions/bursts.md) | Five histories: the gate lacks the oldest, or some of each; equal counts; admins that cut off marks, on one side or both. Each with and without the long first flight, asked after every packet | No yes rests on that meeting, and it ends complete |
| `compare_ahead` | Revocations arrive after each of the first six flights | They cross in that meeting |
| its gating | A recorded call is replayed to a device that is 100 or 200 ahead | Without the setting both make the same number of reads. With it there are more |
| `note_backlog` | 12,000 facts below a key that only one side knows to be revoked, beside an honest backlog | Every team is answered after one short meeting |
| dfd6de36 | A root's and a coordinator's removal for a phone's teams, while 1,500 members are crossing | Both cross within 1 s. By reading, a name that comes too early is not offered again in that meeting, which costs only facts beyond the phone's scopes |

The tests are in `meetings/right_roster/heads.rs`, and in `guessed_bursts.rs` and `long_first_flight.rs` of `meetings/revocations_cross/`. No bug was planted to see them fail. The test of the declined removal first had a removal that still fitted, and its own assertion said so. Its roster was made longer.

## Only read

- **Bug 8900.** A second key gets as many places as the first, and then neither has over half. So two keys cannot raise each other's places further. No answer depends on it.
- **Bug 8901.** A later meeting that is cut, or covers less, leaves the earlier word standing, as it does among the usual agreements. So a witness's warning ends its earlier word only if that meeting is as complete.
- **Bug 8902.** Past the cap, the test for a full subtree is the one for the device's own. The subject `Below` gives the same result as before. Its test has both a refused and an answered team.
- **Bug 7301.** It changes only the status, and only adds a reason.
