# An independent check of the tools

Someone who wrote none of [one secret](../decisions/one-secret.md), [roster edits](../decisions/roster-edits.md) or [whole handovers](../decisions/whole-handovers.md) read them, and then played a hurried admin, a thief and a bystander with the real programs, on loopback.

## What broke

No revoked key was ever allowed. But three removals were undone with no flag, `--yes` erased two admins' keys, and an earlier key could be hidden.

| bug | | |
| --- | --- | --- |
| [1010](../bugs/bug-1010-a-repeated-add-hides-a-removal.md), [1011](../bugs/bug-1011-a-whole-list-hides-a-removal.md) | an edit recorded a decision that no person had made | fixed |
| [1012](../bugs/bug-1012-removed-under-its-new-key.md) | a removal did not cover the device's earlier key | fixed |
| [1013](../bugs/bug-1013-yes-erases-a-handed-admin-key.md), [1014](../bugs/bug-1014-yes-erases-a-retired-admin-key.md) | `--yes` gave up a trusted admin's key | fixed |
| [1015](../bugs/bug-1015-a-request-without-its-trail.md) | a request can lose its trail on the way | in part |
| [1016](../bugs/bug-1016-a-false-flag-after-a-swap-by-hand.md) | a false flag | open |
| [1017](../bugs/bug-1017-the-api-rescues-a-revoked-key.md) | the API enrolled a request that the program refuses | fixed |

A deputy's copy also aged unseen: the coordinator's removal after the last `deputy accept` would fall with her, and no `status` said so. It now compares her last roster of each team with her deputy's, and reads a team's history only if they differ.
The full look of `deputy status` reads all that lies below her, which is too much for every `status`. So the devices that she enrolls herself are still shown only there. The cost was not measured on a large store.

## What held

| tried | result |
| --- | --- |
| the field guide, line by line | it runs |
| `join` killed at 77 system calls: a first request, a second, and a move with and without a daemon | the device always went on. After a move it had one secret, its subkey was revoked, and the root was shown the old key |
| `enroll --team --revoke-earlier` killed at every second call to the daemon, and run again | the same end each time |
| an admin's backup from before her enrollment, restored in three ways | `--yes` is refused |
| 40 random histories of 40 steps: four admins apart, moves, revocations and a deputy | every device had the same flags, a new one too, and all could be cleared with either outcome |
| a coordinator with a deputy revokes three keys and is revoked, and the root compacts | a new device has all three revocations |
| folders written by release 0.1.0, with retired keys, open requests, and a handover whose leaver was revoked first | no secret was lost, the requests could be enrolled, and `handover recover` kept the leaver's removal |

## Seen, and left

- **A first `join` that is killed just after it has made the key** needs `--give-up-key` when run again, and `enroll` then needs `--role`. To mark the folder as fresh before the key exists would let an old key that is copied in pass for new. A kill just before can leave a staged copy of a key that is never used.
- **A void request that is replayed is enrolled,** although the sponsor could know from a later trail that its secret is gone. `status` then lists that key as replaced.
- **`enroll --team --yes`, run again, puts a removed member back,** as `roster add` would.

## The new facts and caps

Kinds 9 and 11 are each the least that works: without the first a flag is a guess, and kind 8 needs the old secrets. The request as the last line of `secret.key` is simpler than any second file, and no kill came between the two.
The trail's eight steps are forced by the QR code, and `join` says when a key is about to drop off. We found nothing simpler for any of them.
