# Signed requests, and keys at rest

## The problem

Tried as a new user would, an app needed 31 lines, another library and the raw seed to sign a request, and the result could be replayed. Root keys lay on disk as hex.

## Freshness without a clock

| option | why not |
| --- | --- |
| a date in the request | the devices' clocks are unknown, and anyone can set them |
| a counter for each signer | a restored disk looks like a replay, and a held-back request is good for ever |
| random challenges in a table | a stranger who asks for a few thousand pushes out the honest ones |
| sealed challenges, and a set of those used | a stolen key fills the set |
| **sealed challenges with a serial, and one bit for each** | chosen: 128 KiB for a million outstanding. It costs a round trip |

The signer names the verifier, and does not read it from the challenge, or any member could relay one. Only a yes spends a challenge, or whoever overheard it could.

## The envelope

JWS needs a JSON parser in the phone's library and is a third larger. SSHSIG has no place for an audience, a nonce or a chain. COSE_Sign1 has registered fields for the first two, and an unsigned header for the last.
`coset` would add six crates and builds a tree of whatever it is sent, so the library reads one fixed shape with `minicbor` (one crate), and `coset` checks it in the tests.

## What is carried

Judging a carried chain beside the store would be a second copy of the trust rules, and of "a yes needs agreement". So the facts go through `Ledger::deliver`, as a peer's do, and the usual question follows.
A test has a witness know 50 subkeys to be revoked, cuts the meeting, and lets each carry its chain: the store alone then says yes, and the device refuses as stale.
Demanding that the witness had *held* the carried facts would make carrying useless. What remains is the known limit of any enrollment that arrives after its span was agreed.

## Keys at rest

OpenSSH's key format was chosen over age and PKCS #8. It has the public key in the clear, so commands that sign nothing ask for nothing, and the same file works with `ssh -i`, `ssh-add` and `ssh-keygen -p`.
Its bcrypt is not memory-hard, so we use 96 rounds where `ssh-keygen` uses 24 or fewer. The agent's two requests are written out in under 100 lines.
An agent cannot decrypt, so such a device gets the members' secret in a meeting. And meetsync cannot make a key in an agent, so `join` and `rescue` refuse to replace one, and never fall back to a key on disk.
