# Honest teams get answers

## The problem

An independent check let one admin and 8 tablets meet at random for three days, with no thief. Each asked whether its peer was allowed. A team that followed the field guide to the letter was always answered.
Four set-ups that are just as natural were not. The same check found advice that was false, and that `join` let anyone who could show it an invitation revoke the device's key.

We wrote the four as tests, with 30 meetings a day and default settings (`meetings/converging/honest_teams.rs`), and took each fix out again to see them fail.

| set-up | refused on the third day, of 60: without the fix | with it |
| --- | --- | --- |
| the admin first caught up from another admin | 60 | 0 |
| one tablet met the admin, who then left | 28 | 0 |
| the team is under a further root | 60 | 0 |
| the tablets were provisioned from a snapshot, and got no welcome | 60 | 0 |

## Who needs confirming

The first three have one cause. Every new device doubted its first witness, and a device that doubts is no witness itself, so the doubt spread through the team and never ended.

That doubt is there for a device that once knew of a revocation and has lost it. We had guessed that new and wiped devices should be treated alike, since both start empty. But a device with a fresh key has lost nothing,
and a thief who is its first witness gains only what it gains with any device that has not yet heard.

| option | why, or why not |
| --- | --- |
| Let an unconfirmed device be a witness | A thief could then undo its revocation on a wiped device, and spread that |
| Take an empty store for a new key | A wipe looks exactly like that |
| **The store records the key that it was made with** | Whatever loses a fact also loses the record: a wipe, a repair that is not whole, a second copy that knows more. A snapshot does not copy it |

Only the caller knows that a key is new, so it says so once, with `Device::join`. The program makes a key and its store at different times, and keeps an empty file in between. A key that is put back from a copy has no such file.

The price: a new device believes its first witness about everything, even one that was revoked long ago, until it meets an honest peer. Two fresh devices still count as wiped, and so may need confirming:
one that changes its key before it has caught up, and one that is provisioned from a snapshot which nobody vouches for.

## Meeting without the members' secret

A snapshot holds no secret, so tablets that were provisioned from one knew each other's keys and still could not meet. They were told that the peer did not trust them, which was false.

| option | why, or why not |
| --- | --- |
| Put the secret in the snapshot | A lost USB stick would then let an outsider track every device, for good |
| Seal it there to every member | 80 bytes and a key exchange for each of 40,000 keys, in every snapshot. A key store cannot open it, and bundles would need it too |
| Key the handshake with the network's id | Anyone with an invitation would be sent revocations before it had proved a key |
| **A stand-in** | A listener without the secret answers a trusted key's knock with 32 random bytes that it has signed. The dialer uses them only if it trusts the signer |

All answers to a knock must look alike, so each grew from 80 bytes to 176. Such devices go on knocking, and so stay recognisable to whoever has an invitation, until they meet one that has the secret. `status` says so.

## Consents

A revocation proves itself by the consent that it carries. So a consent gives away the right to revoke, whether or not it is ever enrolled, and `join` gave one with the key that the device already had.
Now every request has a fresh key, and moving or promoting a device is the same code as rescuing it. A request that was lost is printed again only if it would be the very same consent.

We first thought it enough that an old key consents only to a trusted admin. But an invitation was not signed, so a thief could name a root as the sponsor and itself as the only guardian. The sponsor now signs it.
`Device::consent` holds the rule, and asks the owner last, so that nobody is asked to agree to what would be refused.

## Refusals

| it said | when | now |
| --- | --- | --- |
| "it has met no trusted device" | the peers were trusted, but no witnesses | no meeting has *counted*, and the meeting's report says that it did not |
| "meet one" | its own key was revoked, so nobody would | `excluded`: be rescued |
| "no meeting has settled the subtree of" a root | the only witness had been revoked | `witness_untrusted`, naming it |
| `status`: "answers yes" | the same, or after a partial meeting | all, some or none, from the same code as the questions |
| "meet this device's sponsor" | it was a root | meet a confirmed device outside that branch |
| "as agreed with" the thief | it was asked about the thief | a no for a revoked key names no witness |

## What an allowance lasts for

This is arithmetic on measured sizes, not a measurement of a fleet. A subkey's enrollment costs 464 bytes with the revocation that it pays for, and a roster 163 and 32 for each member.
The usual mix is 60% subkeys, 30% rosters and 10% revocations, so a fact costs 385 bytes in teams of 6, and 481 in teams of 16.
The first gives the 2 million facts at which the check saw three regions fill. We nearly printed that one, but the target has teams of 16, which fill them at 1.6 million.
At 20,000 facts a day from 40,000 devices that is 88 KB for a device and year, which `enroll` and [the field guide](../../docs/field-guide.md#a-team-nears-its-allowance) use.

## Importing revocations of unknown keys

`import` asks before it stores more than 1,000 of them. Counting those whose key has no enrollment in the bundle is not enough, since a bundle can add a worthless enrollment for each.
So a part with too many is stored in several commits, each enrollment with its key's revocation, and after each the store is asked which keys are still not enrolled.

## The exceptions to catching up and to doubts

A device that is wiped, or has lost facts to damage, answers nothing until it has **caught up**: by a meeting with a confirmed device that is complete, or leaves only full subtrees or those where that device has declined a revocation, or from a [snapshot](../../docs/disk.md#snapshots) or a whole [bundle](../../docs/cli.md#bundles).

- **After a boot**, and when it is new, a device waits for a second word. It gives no yes about a key, or about the teams that key can sign for, while only that key or keys below it have vouched for it. Its own chain is exempt, and it is still a witness for others. A snapshot or a bundle can be any age, so it is no second word. The exception is one that a key above a new device has signed: a snapshot that holds its enrollment, or a bundle in a network of two members. If a device that had lost its past took one, it also waits about the keys that its own chain shares with the signer's, but for its root. A restart of the daemon alone costs nothing, where the system can tell it from a boot.
- **If it was wiped, has lost facts, or its folder is a copy**, it has lost its past. It then doubts the keys that are common to the chains of all its witnesses, and is **confirmed** only when none is left, or by a snapshot or a whole bundle. Until then meeting it makes no other device fresh, except the one that was its only witness.
  Its own key and root are exempt, and so is all its own chain if `store.revocations/` is whole and was never copied. Two devices that have caught up, and have both kept that folder, count as witnesses for each other's doubts.

A founder is confirmed from the start, and a new device as soon as it has caught up. But a new device that has had one witness is no second word about that witness, and one that has only had a snapshot or a bundle is none about its signer.
