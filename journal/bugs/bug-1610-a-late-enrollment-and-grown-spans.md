# Bug 1610: a partial witness speaks for a late enrollment beyond its scopes

Status: fixed

**Found by:** an independent check of the fix of [bug 1582](bug-1582-a-witness-beyond-its-scopes.md), on real daemons.

A subkey was revoked in the east. A phone that keeps `south` met the root, and was then handed a new enrollment of that key in the south. It rightly refused with `enrolled_since`.
Then it met a phone that keeps `north`, whose spans had just grown to the root's whole subtree, and said yes. The basis rested on the root's word, and the search for a witness that had seen the enrollment still went by spans.

It now goes by scopes too, for subkeys. A teammate that keeps `south` and knows no better still gives that yes, which is limit H.
The test is `test_it_does_not_speak_for_a_late_enrollment_in_another_scope`.

## What else was tried

| case | result |
| --- | --- |
| A restarted depot meets only a grown phone, and is asked about an unknown key and another team | Refuses with `not_agreed` |
| A restarted southern phone meets only a grown northern one | Refuses for its team, and its status says so |
| A late enrollment whose revocation the root holds as an orphan | The orphan has crossed, so the answer is no |
| Teammates with the same `keep`, and a depot after 70 meetings with a grown phone | No new refusal |

Read, but not run: a denial for a team whose members are in several scopes now needs one witness that keeps them all, where two could add up before. Eviction and the note at rest do not look at a witness's scopes. Each can cost only a refusal.

The judge's change in `5cd49fd5` only tightens it: it removes one excuse, so more facts are owed after a provision.
