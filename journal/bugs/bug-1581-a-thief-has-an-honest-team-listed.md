# Bug 1581: a thief elsewhere has an honest team listed in a bulletin

Status: open (stall). After a boot, a coordinator's bulletin does not clear a team for which she still lacks an independent witness. She normally signs another bulletin once she has one. If she restarts first, or still lacks a witness for some other key, the team waits for her next regular bulletin. This matters only where `news_within` is set.

**Found by:** an independent check, on real daemons. It came with the fix of [bug 1521](bug-1521-a-full-subtree-silences-a-rebooted-coordinator.md). **Fixed.**

After a boot, the north's coordinator met a tablet of one of its teams. That tablet and its admin were then suspects. Its second witness was a device of the south, which lacked their enrollments and called the north full.
That meeting ran to its end with no word on them, so the bulletin listed both, and the whole team had no date. A complete meeting with the root did not help, since the next bulletin is due only after `bulletin_every`.

It gives no wrong yes, and by default no refusal. Where `news_within` is set it breaks promise 11, unless a root's bulletin clears the team: only a signer's newest counts. A coordinator with `never_restored` has no suspects after a boot.

| option, none of them built | why not |
| --- | --- |
| Wait for a complete meeting again | That is bug 1521: any thief silences every rebooted coordinator, without meeting it |
| Do not count a meeting in which only the peer called the suspect's subtree full | A stolen admin whose team is full everywhere but at the coordinator could then keep the region waiting |
| Sign again as soon as a listed suspect has its second word | The likeliest cure. It is a new rule, and needs a bound on the bulletins that puppets can cause |

The test is `test_a_thief_elsewhere_calls_the_region_full`.

## A second look

It was left. The third option has a simple bound: sign once more when the last suspect has its second word, which happens once for each boot, whatever puppets do.
But that bulletin would come sooner than `bulletin_every`, which the manual rules out and the simulator's judge (`checks/bulletins.rs`) fails. It also needs a later second than the first, since the id decides between equal dates. So the rule and its judge must change together, and be checked by someone else.

## Measured

On real daemons of `215e0d4c`, the coordinator was asked with `--news-within` about the three keys of each of two teams.

| | refused, of 6 |
| --- | --- |
| an honest second witness | 0 |
| the thief | 3: the first witness's team |
| the same, one `bulletin_every` and one meeting later | 0 |
| the thief, and the root signs bulletins too, as it does by default | 0 |
| the thief, and the coordinator has `never_restored` | 0 |

## Fix

The third option was built. The signer remembers the suspects that a regular bulletin listed. Once none is left to list, it signs one more, dated at least a second after the last. An early bulletin leaves nothing to remember, so no thief gets more than one in a period.

**Cost.** That bulletin, whose date can be 2 s later than its meeting began. After a restart, or beside a suspect in its own region that never gets a second word, the team still waits for the regular one.

| test | what differs |
| --- | --- |
| `test_a_thief_elsewhere_calls_the_region_full` | Its mark is off. The daemon signs in the background, so its last line now waits, as the one for the first bulletin does. Without that it passed once in ten runs, and with it ten times |
| the simulator's judge of bulletins | It allows one early bulletin after a regular one, if it is later and no longer lists a trusted key that the last did |

The restart has the marked test `a_listed_suspect_is_cleared_also_after_a_restart`. Only memory says whom the last bulletin listed as a suspect, and whether it came early. The other rest has no test.
