# Formats that can be frozen

Devices that are offline for weeks never upgrade together, and no network was deployed yet, so this was the last free break. The first version could not grow:
it refused a kind of fact that it did not know, so two releases would never have finished a meeting; its tickets had no version; a large roster could not be signed by Android's hardware, which takes 16 KiB;
and its handshake was keyed with the network's id, which every invitation gives away. [protocol.md](../../docs/protocol.md) has the bytes. The figures below are counted, not measured.

## Facts

| question | chosen | not chosen |
| --- | --- | --- |
| unknown kinds | The usual header, a length and a body. Valid whenever `via` enrolls the author | A "critical" flag, as in X.509: devices that refused such a fact would differ from the others for good. No length: it saves 2 bytes, but then a fact that is cut short still parses |
| a key's algorithm | One byte where a key signs a fact or is given a role, and under the consent. `Key` stays 32 bytes | A byte on every key: 3% more for each roster, and wider index entries, to repeat what the enrollment says. One for the network: phones whose hardware has only P-256 could never join an existing one |
| labels | Any UTF-8 up to 64 bytes, escaped when shown | Requiring a normal form or printable characters: both depend on the Unicode version, so validity would too. A fact of its own: 141 more bytes for each device, and a rule for which label wins |
| allowances | 4 bytes in the enrollment, outside the consent | A fact of its own would be smaller, but needs its own rule of validity. Enrolling again needs none, and the key need not be near |
| large facts | Above 16 KiB the BLAKE3 hash is signed, under its own purpose. The length decides, so a fact has one form | Always the hash: one rule fewer, but every fact would rest on the hash's collision resistance for its signature too, and an outside signer could never show what it signs |

Every fact grew by 1 byte, and an enrollment by 7. Packed facts did not grow.

The algorithm byte does not make a second algorithm free. Today's devices refuse a fact whose author uses one, since they cannot verify it. What the byte gives is a clear error, and the certainty that
no signature is ever read under another algorithm. A release that adds one must enroll such keys with a new kind of fact, and send their facts only to peers that ask for them.

### Room for what is planned

- **A revocation in a datagram.** Nothing new in it is unpredictable. With a type byte, the date and 16 bytes each of `via` and the enrollment's id, it packs into 1 + 4 + 32 + 64 = 101 bytes, against the 124 that an iPhone hears.
  One cosigner adds 96, which makes 197 against Meshtastic's 233.
- **Handover.** A consent covers the network, the sponsor's key and the guardians. It does not cover `via`, so a sponsor that has moved to another chain can use it again.
- **Signed requests** take a purpose byte of their own, and so cannot be taken for a fact.
- **Outside signers** need only sign. Unsealing is optional.
- **Tickets** may gain fields at their end without a new version.

## The members' secret

It must come with the enrollment, and joining must stay two steps: the new device shows a request, and the sponsor scans it. In the first version the device then simply met its sponsor. Now it cannot begin a meeting without the secret.

| way | for | against |
| --- | --- | --- |
| In the welcome only | no new message | a third step for every device, and one that needs a camera on it |
| Sealed inside the enrollment | no new ticket | the device must meet to get its enrollment; 80 more bytes, for ever, on every device |
| In the clear in the welcome | works with any signer | one photograph of a QR code undoes it for the whole network, for good |
| **A knock before the first meeting, and sealed in the welcome** | two steps, and nothing secret is ever on a screen | two ways in; one more round trip and 260 bytes, once |

The knock alone would not do, because a root that stays offline must be able to start a fleet by tickets. The welcome alone would not do for a key in hardware, which can sign but cannot decrypt.

A welcome is sealed to the Ed25519 key itself, converted to X25519 as age and libsodium do, with the `hpke` crate. A separate key in the request would keep signing and decrypting apart, but further roots make no request,
and a welcome could not be printed again later. Deriving that key from a signature would work in most hardware, but Apple's Ed25519 signatures are randomised.

Anyone can seal, and anyone with an invitation can pose as a peer. So the charter commits to the secret, and it does not matter who brings it.
A device that answered only good knocks would tell whoever replays one that it knows that key, which soon after an enrollment means that it is the sponsor. So it answers every knock, and always with as many bytes.

At first only a dialer could knock. The tests of the bindings showed that this was too little: an app that only dials could not have brought in a daemon. Now either side does.

### Limits

- Someone with an invitation who overhears a knock, or connects to the new device before its first meeting, learns that device's key. Its later meetings cannot be linked to that.
- A good knock costs the peer a signature check and a lookup, and a foreign one does not. The answers look alike, but their timing has not been made equal.
- Unless it has accepted a welcome, a new device's first peer must hold its enrollment.
- The secret never changes, so every thief keeps it. It hides devices from outsiders, and no verdict rests on it.

## How they stay frozen

`tests/library/frozen` holds facts of every kind, every ticket, credentials, a knock and its answer. The test signs the facts again and compares bytes, and uses each of the others as a device would.
The Python client has its own encoder of facts, and its vectors are run against the program.

### The wire

The wire was frozen last, at version 3. `vectors.json` could not hold it still, since a script makes that file again, and two ends that change together pass every other test.

| way | against |
| --- | --- |
| Replay whole recorded meetings | It would freeze every choice too: which spans are asked about, what is hinted, how long a sketch is |
| Build the older release in every test run | It takes minutes, and git's history. That is left to the release check |
| **Fixed bytes for all that has one encoding, and a small old peer for the rest** | The old peer is code, and only review keeps it from being edited |

`wire-3.json` has 30 messages, 21 packed values, both sides' opening, and the addresses and sums of 15 items. Its hash is in the test, and its writer refuses to overwrite it.
The old peer leads and follows by the rules of `protocol.md`, and panics where the device breaks one. One thing is held that no peer could see: how `Channel` draws its secrets from a seed.

Eleven changes were made on purpose, each to both ends at once, and each failed a test: two fields swapped, a message added, absolute dates in packed facts, the echo's nonces swapped, another key for marks' ids,
the two fingerprints of `Everything` swapped, `Want` as a plain list, `cells_to_come` counting the first portion, `AskAgain` ignored, a `Probe` for all that `Revoked` names, and none where it would be empty.
Six choices were then changed together, and all passed: no hints, smaller portions, smaller frames, four first questions, no `Revoked`, and no putting off after an announcement that does not decode.
