# Rejected: a request that carries the old key's revocation

It was never built. The figures are **modelled**.

## The problem

In 0.1.0 a device that took a new key put the old secret aside, and later worked out from side files which key to end. A restore could change those files. A stolen tablet then held a second trusted key, or an admin revoked herself and cut off her team.

## The design

`join` erases the old secret at once. First the old key signs for the new one, and also **signs its own revocation**, unless the device knows it as an admin's. The request carries these for the last eight keys, unsealed.
`enroll` stores them with the enrollment, but for keys that the sponsor knows as admins'. So nobody has to remember to end an old key.

## The model

One tablet lives beside two sponsors, neither above the other. Keys are numbers, and there are no signatures. A life has 2 to 24 steps:

| step | chance, where it is possible |
| --- | --- |
| it asks to move | 25% |
| a request is granted, four times in five the newest | 20% |
| it meets a sponsor | 20% |
| the sponsors meet; it is promoted and enrolls a team; it makes a subkey | 5% each |
| it is backed up | 10% |
| it is restored: whole (3 in 10), or its store with or without its secret and its request | 10% |

Then it is stolen. The sponsor revokes the last key granted and the earlier ones that she may, and all facts spread. The model's "0.1.0" is kinder than the program, since it always knows which key is the older.
An independent check added a bystander, who photographs each request and imports the revocations in it.

| of 100,000 lives | the thief has a trusted secret | a team is cut off |
| --- | --- | --- |
| 0.1.0 | 14,192 | 233 |
| the design | 2,238 | 158 |
| the design, with the bystander | 1,981 | **409** |
| no self-revocation | 6,033 | 0 |
| **that, and the request carries the old subkeys' revocations** | 2,926 | 0 |

## What broke

A revocation counts whoever hands it in, so the sponsor's check for admins guards nothing. With the bystander, more teams fall than in 0.1.0.
*Reasoned:* an honest rescue then finds the old key revoked and needs `--even-if-revoked`, so admins would learn to skip the guard against enrolling a thief.

We had listed the bystander as a cost, but left it out of the first model, whose figures therefore all improved.

## What was built instead

The last row: [one secret](../decisions/one-secret.md), and a person revokes the old key. That entry has the figures of all the variants.
