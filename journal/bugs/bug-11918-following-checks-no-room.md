# Bug 11918: devices that follow a deputy check no room

Status: open (stall). A takeover checks the deputy's allowance only against what the teams hold at that moment. Their devices sign their facts again under the deputy without a check of their own, so later facts can fill her allowance. Devices then refuse about her teams. Raise the deputy's allowance when `status` warns of it.

**Found by** reading, during the fix of [bug 11804](bug-11804-a-deputy-fills-her-allowance.md).

**Cause.** Only the successor's plan counts the room. A device that follows does not.

**Not fixed.** No fix has been attempted yet. A device could stop following before it fills a subtree, but its team would then be cut off with the leaver.

**Test.** `thieves/nothing_unasked/following.rs` is marked. A team's admin signs 3,000 rosters after the takeover, before she hears of it. The successor holds them and answers, with no warning. Once the admin has followed, the successor's allowance of 1 MB is full, and she refuses about the team. So `status` need not warn in time. The control has 20 rosters.
