# Bug 3202: settling a conflict, the console ticked a removed member as being on every list

Status: fixed

**Found by** an independent check of the apps. **Fixed.**

One admin removed a member while two others each signed five versions. The team's view had only the top four conflicts and did not say so. The console never saw the removal, and signed him in again.

The view now has every conflict above the roster in force, up to 64 versions, and an edit's basis covers as many. Past that, or at eight lists of one version, it says `has_more_lists`, and the console ticks nobody. Apps get the same view.

Tests: the last two in `flags.test.js`. Cost: a larger view for such a team.
