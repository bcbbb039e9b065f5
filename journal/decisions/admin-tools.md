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

## What a rescue inherits, and what bundles hold

In the request each key signs for the other, and from the last enrolled key on its trail `enroll` takes the scope, the label and the nickname. It never takes the role `admin`, since a thief may have given that,
and it refuses if that key or a later one is revoked, unless given `--even-if-revoked`. It then offers the [successor roster](../../docs/api.md#get-v1successor-roster), and signs that if told yes, `--yes` or `--team`, and never with `--no-team`.

Neither grants more than the old key had, unless asked to. `--role` is needed if the old key's role is not known here, or if it was another key's subkey: a subkey acts as whoever enrolls it. `--role admin` needs `--scope` if the old key's scope is not known here, or if the default would be wider than any that it had.
Without `--team`, no roster is offered for a key that a later roster left out, even if it is listed again, for a device that is given another scope, or for a new key that was enrolled already.
In a request of an earlier release only the old key signs, as a thief can for anyone's request. It then gets the old key's nickname, label and place only by `--name`, `--label` and `--team`.
The console asks for the role in the same cases, and always lets you leave the device off the roster.

`import` takes bundles that follow each other in one file or pipe, with only zeros or white space between them. Anything else there, a damaged signature too, is an error once the facts are stored. It verifies every fact, stops at the first part that is cut short or damaged, and does nothing for freshness. [Allowances](../../docs/disk.md#allowances) do not apply to a bundle,
but it [asks](../../docs/cli.md#what-cannot-be-undone) before it stores more than 1,000 revocations of keys that nobody is known to have enrolled, unless a trusted member has signed them. A whole bundle that a trusted device has signed may bring 4 MiB more of them unasked.

An urgent export has the revocations of `keys`, or else those of the admins and devices that would be trusted without them, or that a trusted key has revoked: the latest first, but no more than eight from one subtree
before the others have had their turn. "Latest" takes turns between the order of arrival and, among one signer's, their dates. The last that this device has signed comes first or second. If that is of an earlier key, the present key's comes just before it. Up to 512 orphans follow, and then those that a failing disk has kept out of the store. Each is in force by itself. The revoked [earlier keys](../../docs/keys.md#fresh-keys) of those devices come last, where this one knows them. `left_out` counts those that did not fit.

`cosignatures` gives `untrusted_asker` if the plan's author is revoked or cut off, or is unknown here. While no key has been revoked, an unknown author passes if it is one of the guardians, or the key to revoke is unknown too. A revocation that the disk has declined counts too. Set `even_if` to that standing only when a person has been told of it, and agrees.
The revocation of an admin or a device is stored together with a **notice** of it, unless it cuts this device off. The notice carries it to devices that hold no live enrollment of the key.
