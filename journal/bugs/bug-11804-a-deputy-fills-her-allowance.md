# Bug 11804: `deputy accept` filled the deputy's allowance, and stopped the answers about the region

Status: fixed.

**Found by** an independent check of handovers on real daemons. A coordinator's allowance had been raised, and her deputy's had not. The plan passed its check for room. The teams then signed all their facts again, the deputy's subtree was full, and every device refused about those teams.

**Cause.** The check counted only what the successor signs herself.

**Fix.** It also counts the live facts below each key that is taken over, less those that are under the new chain already. The refusal names an allowance that would do.

**Test.** `a_successor_needs_room_for_what_the_keys_below_will_sign_again`.

**Cost.** A takeover is refused until the allowance is raised, if the whole would fill three quarters of it. One that ended between three quarters and full used to work, with a warning.

**Rejected.** A device could stop following before it fills a subtree. Its team would then be cut off with the leaver, and nobody would have been asked. So what a team signs after the takeover can still fill the deputy's allowance, as it can any other, after the usual warning. That stays open as [bug 11918](bug-11918-following-checks-no-room.md).
