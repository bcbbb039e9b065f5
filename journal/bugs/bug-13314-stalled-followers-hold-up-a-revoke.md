# Bug 13314: followers that stopped reading held up `revoke` and `status`

Status: fixed. It was bred by the fix of [bug 13301](bug-13301-large-pages-of-arrivals-take-no-turn.md), and was in no release.

**Found by** an independent check of that fix. 20 clients asked for the largest page of arrivals and did not read it. Beside an export and a list, `revoke` then took 26 s and `status` 56 s.

**Cause.** Pages shared the turns and the room for unread replies with the lists that those commands use.

**Fix.** Pages have turns and room of their own. **Cost.** Unread replies can take 64 MiB for each of the two.

**Test.** `large_pages_of_arrivals_count_as_heavy_and_hold_up_no_usual_page` now also asks for an export.
