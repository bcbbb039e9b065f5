# Bug 6600: the console signs a roster for a region, unasked

Status: fixed

**Found by** an independent check of the operator's tools, on 077a285c. **Fixed.**

A coordinator added a device and left the form as it was. The form's team was her own scope, `north`, and `checkTeam` in `enroll.js` started any team that had the name of the admin's scope. So she signed a first roster for a team that nobody had meant.

**Fix.** That exception is deleted. A first roster always needs the tick "Start a new team", as the command always needs `--new-team`. If the admin's scope has no roster and there are teams within it, the field starts empty, with a list of those teams.

Guessing from the name whether a scope is a region was rejected, since `camp` can be either.

**Cost.** A team's admin ticks one box for her team's first roster. The list has at most 24 teams, and only those with a roster. Any other is typed.

The test is "a coordinator chooses among her teams", in `true-statements.test.js`.
