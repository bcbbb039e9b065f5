# An independent check of the fixes about witnesses

It covered bugs 15, 181, 284, 551, 1240, 1320, 2353, 2452, 2453, 2604, 3150 and 3151, on real daemons, also mixed with 0.1.0 and 0.2.0.

## What it found

- The fix of bug 3151 bred a wrong yes: [bug 3340](../bugs/bug-3340-confirmed-by-witnesses-without-room.md).
- [Bug 284](../bugs/bug-284-confirmed-by-its-thief-before-the-upgrade.md#the-fix-of-the-rest) stays in a store that a release has converted.
- The two histories of [bug 78](../bugs/bug-78-a-cut-meeting.md#the-check-of-those-histories) leave out a carrier above the revoked keys. Those of bug 2607 hold.

## What held

- Twelve new devices, whole and partial, were asked all the time during cut meetings with a sponsor that held over 3,000 orphans. No revoked key that was enrolled again got a yes, nor did its roster give one.
- Undisturbed meetings beside a full subtree were not cut, in either role and with each release. Only those of a partial device with 0.1.0 were, as before.
- A wiped device got all 3,000 revocations that full witnesses of either release held below a tablet, and those in its notices.
- A store of format 13 kept its doubt through kills, a compaction, a lost seal or list of sources, a wiped store, a visit to 0.2.0, the thief's bundle, and meetings with a teammate and a fresh key.
- Stalled callers cut none of 12 carriers in the larger lobby.

The fixes of bugs 1240 and 2604 were only read.

## The tests that those fixes changed

| test | verdict |
| --- | --- |
| `it_is_not_briefed_while_orphans_lack_room…` | The old sign no longer means a briefing. The new test is as strict, and restarts the device too |
| two in `known_full.rs` | They pinned bug 15. Every assertion is kept, and one is added |
| `an_app_whose_wiped_store…` | It pinned bug 551. The new one is stricter, and has a control |
| three controls in `test_upgrading.py` | They pinned the yes that bug 181 shares. The new ones assert the answer after a second word, and others the refusal before it |
| `test_without_seals_and_with_new_times` | It was removed although it still fails. It is back, marked for bug 17 |
| two patterns in `planted.toml` | They follow the moved lines. The simulator was not run on them |

This check changed the set-up of `a_tablet_that_is_full_at_every_witness…` and `nor_does_a_team`: the device keeps its second copy, as in the find of bug 3151. The first one's old set-up is now a marked test.
