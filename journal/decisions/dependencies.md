# Dependencies

## The digest

LtHash came from `solana-lattice-hash`, which must be switched on with a feature named `agave-unstable-api`. The digest is frozen, and every "equal" rests on it.
It is only BLAKE3's output, summed as numbers of 16 bits, so we now sum it ourselves. The frozen stores and wire pin it, and so does a vector from that crate.

Nanoseconds, as the best of 1,000 batches on a busy x86-64 machine:

| | an insert | adding two digests | the same two in the tests' builds |
| --- | --- | --- | --- |
| the crate | 445 | 40 to 47 | 450, 39 to 50 |
| a plain loop | 425 | 41 | **1,730, 1,410** |
| `wide` (chosen) | 410 | 45 | 413, 45 |

The plain loop is the simplest, but the tests build our code at `opt-level = 1`, which does not vectorise it. `imbl` links `wide` and `bytemuck` already.
The crate would have given other bytes on a big-endian machine. Now the library does not compile there.

## What a phone links

| `meetsync-ffi` | before (`74f3975`) | the same with this change |
| --- | --- | --- |
| crates for Android, with our own two (`scripts/check-dependencies`) | 110 | 96 |
| the same with the macros, which are not linked | 132 | 118 |
| crates in two versions | 3 | 2 |
| the release library for x86-64 Linux, stripped | 4,777,488 bytes | 4,724,432 bytes |

Gone are that crate, snow's AES-GCM and SHA-2, UniFFI's reader of Cargo's metadata, and the default features of `sha2` and `tracing`. That is less to build and to trust, but only 1% of the size.
Two versions remain of `hashbrown` and `rand_core`, because the latest `ed25519-zebra` and `imbl` ask for the older ones.

## The checks

They run beside the tests, at a low priority. On a fresh machine, building `cargo-deny` unoptimised takes 2.5 CPU-minutes, and the other two checks about 2 more and 700 MB.

- **`cargo-deny` sees only the licence that a crate declares.** `libdbus-sys` says MIT or Apache-2.0, but the libdbus that it builds into the Linux program is under the AFL 2.1 or the GPL 2, as one chooses. No phone links it.
- **The least Rust is 1.95, the only compiler that we have used.** So for now the build proves it. With a later compiler the check is weaker, and says so. Claiming 1.85 made it name 42 calls and 50 dependencies.
- **Links are checked by a short script.** A crate for that would be one more tool to build on every fresh machine.
- **The check for advisories has not been run**, since its database was out of reach.
