# Signatures: one rule, alone or in a batch

## The problem

A device checks a fact alone or in a batch of any size and company, depending on how it came. If one signature could pass on one
device and fail on another, a thief could make a fact that half the fleet holds and half refuses, and no meeting would ever complete.
RFC 8032 does not prevent that: it allows two verification equations, and they differ on points that have a component of small order.

## Options

From the research that preceded the design. "Crafted" is one signature by an ordinary key whose holder added a point of order 2 to the nonce.

| verifier | µs alone | µs in a batch of 1,024 | CCTV's 914 vectors: alone and batch disagree | crafted: alone; of 1,000 batches | Wycheproof's 151 |
| --- | --- | --- | --- | --- | --- |
| `ed25519-dalek`, strict alone | 61 | 24 | 209 | refused; passed 507 | 151 alone, 150 in a batch |
| `aws-lc-rs` | 49 | no batches | | | 151 |
| `ring` | 68 | no batches | | | 151 |
| `ed25519-consensus` (ZIP-215) | 66 | 29 | 0 | | 150 |
| `ed25519-zebra` (ZIP-215) | 55 | 25 | 0 | passed; passed 1,000 | 150 |
| **zebra, after refusing weak points** | + 0.02 | + 0.02 | | | 151 |

- `ed25519-dalek` splits verdicts. Refusing weak keys first does not help, since that key is not weak.
- Never batching is safe, and costs twice the time or more.
- Refusing every point with a small-order component would make the equations agree, but costs 41 to 51 µs a point: more than batching saves.
- ZIP-215 alone accepts keys of small order, for which anyone can sign nearly anything.

## The choice

Refuse a key or nonce whose bytes are non-canonical or name a point of small order, then apply ZIP-215 (`fact/signature.rs`).
The first step looks at one signature's bytes, so it cannot make the two paths differ.

A batch's coefficients come from a hash of all its keys, signatures and messages. So verifying needs no randomness, and is the same in a simulator.
If a batch fails, each of its signatures is checked alone.

Measured here, with `cargo run --release --example signature_speed`: one core of an AMD EPYC that was busy with other work, best of 9, 320-byte messages.

| batch | µs a signature, distinct keys | µs a signature, one key |
| --- | --- | --- |
| alone | 55.6 | 56.6 |
| 2 | 41.5 | 31.4 |
| 4 | 29.6 | 21.2 |
| 16 | 24.6 | 13.3 |
| 64 | 26.3 | 12.0 |
| 512 | 21.3 | 10.5 |
| 2,048 | 20.3 | 9.8 |

Batching pays from two signatures on. Batches stop at 512 facts: four times as many signatures gain 5%, and one forgery makes its whole batch
cost 77 µs a signature instead of 21. Nothing was measured on a phone.

## The evidence

`tests/library/facts/signatures.rs` asks for each verdict alone and in several batches, and requires the same answer.

- Wycheproof: every case gets its expected result.
- The crafted signature passes alone and in 1,000 of 1,000 batches. So do all 64 mixes of small-order components in key and nonce, in 20 batches each.
- All 14 encodings of the points of small order are refused, as key and as nonce, in signatures that plain ZIP-215 accepts.
- CCTV: just the vectors with no small-order or non-canonical point pass. Speccheck: cases 3, 4 and 5.

## What it leaves

A key with a small-order component added is another key, and needs an enrollment of its own. The holder of a key can sign one statement many times, each
with another id. So revocations name keys, and rosters are compared by their members, never by their ids.
