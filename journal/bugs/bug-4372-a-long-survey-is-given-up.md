# Bug 4372: a device that holds few facts gives up on its peer's long survey

Status: open (stall). On a slow link, a peer may need a long time to ask about thousands of keys in a full subtree. A device that holds few facts takes that for an idle meeting, and cuts it. The next meeting goes on from there.

**Found by** the simulator: `--bulletins --seed 4100005300` on `2d3048cc`. **Open.** Nothing is lost, and the meeting is reported as cut.

Where a subtree is full, each side [surveys](bug-15-full-subtrees.md) the keys that it trusts there. The other side counts those names as progress only up to twice the number of its own facts (`Probing::note_peers_probe`), "as many as the two can have in common".
But the surveyor cannot know which they have in common, and names all. Beyond that bound the idle timeout runs, and after 30 s the meeting ends with "nothing moved for too long".

In the seed a probe has two keys, and the meeting is cut after about 2,100. Our first guess was that it takes such caps. It does not: at 10 kbit/s, a phone gives up on a depot's survey of 16,000 keys after 56 KB.
The next survey goes on where that one stopped, so every key is still asked about. By reading, no such meeting ever ends as partial while the link stays that slow.

## Why it stays open

To the phone, the names of keys that it does not know look like a thief's random bytes. These were weighed, and none was built.

| option | against it |
| --- | --- |
| Count every name | An admitted thief holds a meeting open for ever, which bug 15's check found once already |
| Count as many as the subtree's allowance can hold | The peer chooses the subtree. At 200 B/s a region's is hours |
| End the survey early | The meeting would be partial with a trusted key's revocation left behind |

**Test.** `a_survey_of_many_more_keys_than_the_peer_holds_is_not_given_up` is marked, and has a control. The seed still fails, and its judge is unchanged.
