# Three users' days, from the documents alone

An independent check lived the days of an app developer, an IT lead with 500 tablets and a team admin at 360 px, before reading any code. These stumbles needed a decision.

| what stumbled | options | chosen |
| --- | --- | --- |
| A sharp screenshot of a rescue code was not read. Nor were 10 of 100 codes drawn as the console draws them, 328 px wide | a second decoder; whole pixels for each module, which helps no photo; enlarging small images | enlarging, after the usual search has failed: 0 of 100. No real camera was tried |
| A coordinator under an offline root took the root's bundle but no welcome. None of her 500 tablets could meet her, and each was told to meet her | put the members' secret in bundles, which anyone may carry; refuse to enroll; say so | `enroll` and `enroll-all` warn, and the refusal names the way out. Enrolling is still of use, since welcomes work |
| A team's admin had no way to consent to a handover without a shell. Scanning the successor's invitation offered only a rescue, which replaces her key | a new kind of ticket; asking the person | the page asks, since tickets are frozen |
| After a coordinator was revoked, `status` said that no teammate was left to meet, with 501 devices unmet | list all of the own region for every revocation; only for a revoked admin's scope | the second. The first would bury a stolen tablet's team |
| `list --csv` had no byte order mark, without which Excel is known to garble other scripts | a flag; only when needed; always | always. Scripts have `--json`. It was not tried in Excel |
