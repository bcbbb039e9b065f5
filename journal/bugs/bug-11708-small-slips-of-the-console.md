# Bug 11708: small slips of the console

Status: fixed.

**Found by** an independent check of the console in Chromium, on release 0.3.0.

| where | before | now |
| --- | --- | --- |
| a revocation, with `keep` | a warning that the device does not hold all facts | one quiet line. A device can move to any scope, so only a whole device can name its new key |
| a search, with `keep` | a paragraph about release 0.2.0 | only the line that other devices may list more |
| a rescue by a key above the fallen admin | the cut-off key was "not revoked" | it "stays cut off", and can still be revoked there |
| a misspelt team | "can answer", and an offer to edit its roster | no such team is known here |
| a search for "okoro ben" | nothing | "Ben Okoro" |
| the address `#/team/%` | "URI malformed" | "No such page" |
| the header's links on a phone | 24 to 42 px high | 44 px |

**Cause.** Each had its own. The fix of bug 6606 had covered only the old keys that the rescuer cannot revoke.

**Fix.** As in the table. Words in another order must each begin a word of the label, so that "Tablet 1" does not come to find "Tablet 21".

**Cost.** `list --search` and `GET /v1/search` can find more labels than before.

**Test.** The last four tests in `own-answer.test.js`.
