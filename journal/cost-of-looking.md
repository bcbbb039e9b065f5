# What looking costs

## The problem

An independent check found that at 3 million facts `GET /v1/revocations` took 6 s, and that `status` took 8 s once teams had a roster by a second signer. Nobody had timed the requests on such a store, so we timed them all.

## The list of revocations

It read all 400,000 revocations to find those of admins and devices. The index has a table of just those, but it lacks the keys whose enrollments a compaction has dropped ([bug 721](bugs/bug-721-the-list-after-a-compaction.md)).

| option | verdict |
| --- | --- |
| put those keys in that table | Announcements and the radio read it too, and would change |
| a further table | Every old store would need it filled in, which is the same scan |
| **merge in the orphans that have no enrollment** | chosen. Such a key is an orphan by definition, and maintenance keeps that list in memory |

## Pages

`limit` and `from` are optional, and without them a list is whole, as before. A default limit would have cut short the lists of every program that ignores `complete`, and a whole list of 40,000 devices costs what it returns.
A cursor is the first key or team of its page, so it needs no state, and outlasts a restart.

A page of devices still reads the enrollment of every admin and device in its scope, since labels have no index. That is a sixth of what the whole list costs, and it grows with the fleet, not with the facts.
Paging by the enrollments' ids would avoid it, but in an order that is of no use to a person. Labels that look alike are found across pages.
