# Bug 13: a revocation stays behind if its key has no live enrollment

**This is open.** [Bug 14's fix](bug-14-late-enrollments.md) ends the yes on the word of a witness that held the revocation. A yes on another witness's word is left.

## How it showed

A device had a complete meeting with a holder of a revocation, and did not get it. Later it got an enrollment of that key, agreed on it with a third device, and said yes. A scanned `export --urgent` is enough, or the fall of the key's admin and a second sponsor.

## Cause

A revocation crosses as the mark of a live enrollment, or inside a live notice. An **orphan** has neither, so no sum shows that a peer lacks it.

## Fix

None yet. Three attempts failed.

1. **Keeping orphans in the sums**, up to 256 for each dead subtree. Honest devices then sent the same 365 KB in every meeting.
2. **Naming up to 256 orphans of admins and devices** in `Revoked`, and taking those whose cut-off enrollments the peer holds. It needs no new message. But a revoked thief's own revocations then pass between honest devices, 3 to 191 facts in the flood search, whose contract `cut-off-facts` allows none. Another saved flood slowed a meeting by 0.58 round trips, where 0.5 are allowed.
   Nothing tells those from the revocations that the admin signed before the theft. So this needs a weaker promise 3, and contracts that follow it.
3. **Having `add_facts` sign a notice** for each of a few orphans that it is handed. A store then holds more than it was given, and over twenty tests that compare stores with the models or the frozen fixtures fail. It may belong in the calls that import a code instead.

With 2 and 3 together, all of `wrong_yes/left_behind.rs` passed, and so did the search beside a full subtree. The plain search `no_yes_follows_a_meeting_with_a_holder` still failed.

[Attempts 2 and 3](bug-13-attempts.patch) are kept as a patch on `f1e07be`, unreviewed. They still lose orphans at a compaction, name no subkeys or unknown keys, search only the latest 4,096 revocations, and can call a cut meeting complete before the answers have come.
Not yet tried: the notices that a key's first revoker signs for the orphans below it, and a bounded room for orphans of unknown keys.
It is also worth asking whether `cut-off-facts` is right to count these. The promises say that a revocation lies in no subtree, and each of these is for an enrollment that the peer already holds.

## Test

`thieves/wrong_yes/left_behind.rs` and the tests in `thieves/carried/` that are marked for this bug. They are expected to fail.

## What it cost

Nothing yet.

Some remainder is forced. Assume that a device takes at most B bits on account of a dead or full subtree, that a stolen key can consent again, and that an honest new key gets a yes some day without one particular holder being met again.
A thief enrolls more than B keys, and revokes any subset of them on the holder. Two subsets then give the same bytes in a meeting, and some key is in one only. A live sponsor enrolls that key. The device has seen the same in both worlds, and must say yes in one.
That forces only what passes such a bound. The cases above, with one revocation and no flood, are not forced.
