# An admin's tools

## What a revocation would bring down

Verdicts are never stored, so there is no count of who depends on a key, and an audit takes far too long for someone whose tablet has just gone.
The preview asks the ordinary rules twice, the second time supposing the key revoked, and only about what lies in that key's lanes. So it has no rules of its own to get wrong.
A thief decides how much lies there, so the look is bounded, and says "at least" when it was cut short.

The first version read the enrollments, 8,000 facts for each key at most. We took it that only a flood would reach that. But in the lab's world of 3 million facts a busy
team admin does, and facts are filed by id, so her devices were hidden among her other facts. Now devices are first taken from the rosters that go, and from the index's list
of keys that have signed something.

| revoking | facts under it | devices found: first version | now | time now (median of 3) |
| --- | --- | --- | --- | --- |
| a device | 2,338 | 0 of 0 | 0 | 0.12 s |
| a team admin | 53,149 | 6 of 15 | 15 | 0.8 s |
| a coordinator | 161,232 | 1,280 of 1,500 | 1,500 | 0.6 s |
| the root above everyone | 2,999,999 | 1,466 of 37,500 | 14,066 | 2.2 s |
| a thief with 200,000 subkeys | 200,000 | | | 0.5 s |
| a thief with 200,000 teams, conflicting rosters, or made-up keys and their revocations | 200,000 | | | 0.1 to 0.2 s |

These are from a release build on a shared machine, with about twice as many busy threads as cores. In that world only a device's preview is marked exact, because the others' subkeys are too many to read.

## Two steps to join

Joining was four commands. A key must consent to its sponsor before the sponsor signs, so two are the least. The invitation names no device, so one serves all. The answer was needed
only to bring the charter and the chain. Now the invitation carries the charter, and the chain comes in the first meeting, like any other fact.

## Rescue

The last roster of a stolen admin looks like the natural start for its successor, but the thief may have signed it, and so may have chosen the old key's role. Neither is carried over.
The successor starts from the roster in force, and the admin is told whom the fallen one also listed.

## Asking, when there is nobody to ask

The first version asked only at a terminal, and otherwise went ahead. An independent check revoked a root with `revoke self </dev/null`. Our tests had no terminal and gave no `--yes`,
so they depended on the fault. Now silence means no, and the field guide's test types its answers at a terminal.

## Settling a conflict

`roster add` builds on the roster in force, which lies below the conflict, so it brought back a member whom one of the two admins had dropped. We could have merged the lists, with removal winning.
But one list may be a thief's or a slip, and a merge would give it effect unseen. So the admin is shown both, and decides. `enroll --team` refuses instead, because its `--yes` is about a key.

The alarms leave settled conflicts out. Filtering a page of all conflicts would let ten old ones hide a new one, so the search skips them. It cannot remember them, since a revocation may unsettle any,
and so it stops after 4,096 settled teams and gives a cursor. That is more than the 2,500 teams of the lab's fleet, and `status` took 0.09 s to pass them (one run, on a busy machine).

## Bundles

A plain fact file in the order of arrival has a stolen key's enrollment long before its revocation. Cut short between the two, it would make a device trust a key that it had not known.
Putting revocations first is not enough either: in the design of that time, one stayed pending until its author's chain had come. So a bundle has checksummed parts, each one commit, and a revocation is brought
forward into the part that enrolls its key.

Exporting 3.8 million facts (1.24 GiB) took 111 s on the same machine. Choosing the urgent revocations reads them all: 1.6 s with 100,000 junk ones.
