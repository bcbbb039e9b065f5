# Bug 12402: a phone gives up a peer's pages, and goes on answering there

Status: fixed.

**Found by** an independent check of the fix of [bug 11015](bug-11015-phones-allow-removed-members-behind-an-old-depot.md), which had missed it. A depot held six removals in a region of 6,000 teams, and then had no room there. A phone that had newer rosters of the other teams finished a meeting with it, and allowed five or six of the removed members. So did a whole device, which leaves a full subtree out. By the same cause, a phone also missed the heads of a peer that was only behind or waited.

**Cause.** Pages in an unlisted subtree are given up once 8 KB of them have had nothing new. That was meant for the samples of a list that is cut. The depot's list was not cut, so the phone began no wait.

**Fix.** A subtree in which pages were given up begins a wait too. Asking for all those pages instead would repeat them in every meeting with a peer that cannot catch up there.

**Test.** `a_phone_that_gives_up_a_peers_pages_refuses_there_too`.

**Cost.** The phone refuses about that subtree until a whole witness that has room there, or for a period. It takes a subtree beyond its even share, in which too many heads differ for a sketch. In that case alone a wait can pass from one phone to another.
