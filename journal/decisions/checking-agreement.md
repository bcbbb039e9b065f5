# Checking agreement from the outside

## The problem

A device may say yes only where it has agreed with a witness. The history checker sees requests and replies, and no reply says which spans a cut meeting agreed on.
Its first version excused whatever a device called a flood, with the product's own thresholds, so it shared the product's blind spots.

## The options

Decrypting the meetings would show the spans, but the checker would then be a third implementation of the protocol, and would trust the same digests. Asking the device is taking its word.
We chose to infer: each item that an answer rests on was agreed with *some* witness of the period, so whatever *all* of them held, the device must hold. That needs no threshold.
Its price is that it grows weaker as witnesses multiply, so the workload asks straight after starts, wipes and restores.

## Can it fail?

Four bugs were planted in the real program, one at a time, each for 45 s on 10 devices.

| planted | violations |
| --- | --- |
| answers ignore what was agreed | 24 |
| cut-off facts are taken from peers | 149 |
| the first flight is not padded, and a replay is reported | 45 and 70 |
| every device vouches | 0 at first; 158 once newcomers called devices that had just started |

The last was a gap in the workload: a device hardly ever had a peer that was no witness as its only one.

## Wrong guesses

The judge took 25 cases for junk from a peer. A repair had lost an enrollment and kept the facts below it as pending, and they came back with it. The judge now allows just those.
The recorder also waited for ever for a status without maintenance straight after an audit, which now always starts some.

## What it found

A part of an export could enroll a revoked key and revoke only a key above it, against the letter of the API's page. That makes nobody trusted, and the key's own revocation is no evidence and may not travel, so the page was changed.
