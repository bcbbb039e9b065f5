# The trust rules: verdicts from the set, worked out when asked

## The problem

Two devices that hold the same facts must give the same verdicts, in whatever order the facts came and with no clock to say which was first.
A revocation must be final, and in force in the commit that stores it, whether 1 or 50,000 facts hang on it. The rules are in `docs/trust.md`.

## Which rules

The hard case: A revokes B, and A is revoked. Does B stay revoked? The research that preceded the design ran two other systems on it.

| option | what happened |
| --- | --- |
| A revoked key's concurrent acts are undone (p2panda-auth 0.7.1) | A removed member came back. A thief's backdated removal also removed the honest admin. |
| They stand, and grants are revoked rather than keys (Keyline 0.2) | The member stayed out, until a new grant to the same key. A revoked admin revoked the root's grant, and the group had no members. |
| **They stand, keys are revoked, and the right to revoke is narrow** | Chosen. |

If verdicts are both order-free and final, a revocation cannot depend on its signer being unrevoked. So a thief keeps whatever right to revoke the key
ever had, and all that can be chosen is how small that is: itself, the keys that consented to be below it, and those of whose guardians it is a quorum.
The price is that a thief can deny service below the stolen key, for good, and those devices need new keys.

## Why these rules

- **A revoked key's revocations still count.** Suppose that A revokes B, and then A is revoked. A device that saw them in this order
  must never trust B again, and one that saw them in the other order holds the same set, so it must agree. No device can tell an honest revocation by A from one that A's thief has backdated.
  So the power to revoke is kept narrow instead, and a thief can deny service below the stolen key but never win trust back. If two admins revoke each other, both are revoked.
  The way out from under a stolen sponsor or guardian is a fresh key under another sponsor: the tools make that one easy step, and rescue a device in no other way.
- **A revocation carries its proof**, because if it depended on other facts, a thief could keep it out of a store by keeping those out. A notice is only a second way for it to travel.
- **An enrollment needs the key's consent**, because otherwise any admin could enroll someone else's key and so gain the right to revoke it.
- **A key can have guardians**, because the stolen tablet may be the team admin's, days away from anyone above it. Revoking it cuts its team off, so a team should also have a standby
  admin, enrolled from above, who can rescue the others on the spot. For the same reason coordinators are spread over the roots and have the roots as guardians.
- **Revoking an admin cuts off its rosters**, and an older one may come back into force. The tools show that before they sign, and a member who must never return is revoked, not just dropped.
- **Rosters grant no right to sign**, or a roster could remove its own author's right to sign it, and the verdicts would be circular.
- **No rule reads a label or an allowance.** A sponsor raises an allowance by enrolling the key again, with the same consent. Every member can read a label and a thief can copy one, so the tools show it only beside the key's scope and first digits.
- **No expiry and no per-author counter.** Expiry would make verdicts depend on clocks. A counter would make an honest device restored from an old disk look like a forger.

## How to evaluate them

| option | a question | a revocation | start-up and memory |
| --- | --- | --- | --- |
| Evaluate the whole set after each change (`keyline_memory`, 50,000 members, earlier research) | 81 to 105 ms | 111 to 161 ms | 42 MB |
| Keep every verdict in memory (not built; the audit's tables are such a copy) | a lookup | touches all below the key | the whole log at each start; the audit peaks at 482 MiB |
| Write verdicts down | a lookup | rewrites all below the key | Not tried: a verdict on disk can be older than the facts beside it. |
| **Check validity on arrival, and walk the chain when asked** | 0.10 ms | 3 ms | 8 MiB |

Validity never changes, so it is checked once. A chain has at most nine authors, so a verdict is at most a few lookups for each of them, and a revocation touches nothing below it.

The last row was measured on 4.0 million facts in 2,500 teams, on a 32-core machine that was busy with other work (load 40), with the first index format:

| | median | 99th percentile or worst |
| --- | --- | --- |
| is this subkey trusted (2,500 keys) | 0.10 ms | 4.3 ms |
| may it act for its team | 0.14 ms | 0.28 ms |
| verify and commit a subkey's revocation (24 runs) | 3.5 ms | 31 ms |
| the same for an admin with 41,000 facts below it | 3.0 ms | 11 ms |

## How we know that they are right

Four evaluations, which share no rule's code: the library, the audit, a model in Python, and a plain one in the tests.

- 10,000 of the model's cases, as signed facts, each in three orders with restarts and merges: no difference between the four. 300 are kept with the tests.
- Six faults were put into the library, one at a time: a chain one too long, only the sponsor may revoke, a subkey let in by its own name, scopes
  compared by bytes, pending facts never released, and a roster version skipped. The property test caught all six.
- The model's 300 cases caught five. They missed the chain that was too long, so the property tests have a generator of their own, and a test that it reaches the hard cases.
  That test failed at first: only 4 of 256 worlds had a chain of eight.

The tests found no wrong verdict. They found one fault nearby: a pending fact that turns out to be unauthorised stays in the log, and
provisioning from outside then refused the whole of that honest snapshot.

Two laws were at first tested only against a restatement of themselves. "Compaction is safe" now calls the real `compact`. "Agreement is enough" now asks two real devices every question after every message,
and compares with the plain rules on the union of their facts. Of four bugs planted in what an answer rests on, that caught two, and a test of meetings the third. The fourth seems to change no answer between honest peers.

## The audit

It numbers ids and keys, and keeps 20 bytes of numbers for each fact beside them. A fact is numbered after those that it names, so one sweep forwards
finds the live facts and one backwards the accepted. Its digests are plain hashes of sorted lists, so that they do not rest on the store's sums, which it checks.

On the 4.0 million facts above it took 34 s, 195 s of processor time and 482 MiB. At the rates in `signatures.md`, its 6.8 million signatures are about 110 s of that.
It is the one job whose memory grows with the store, which may be too much for a phone: audit a copy of its store elsewhere.
