# Bug 203: a handshake over QUIC takes the place of another connection's question

**Found by:** an independent check of the fix of [bug 119](bug-119-a-question-for-another-connection.md).

## How it showed

One thread served the crate's configuration over both TCP and `rustls::quic`. A thief held its TCP handshake across its revocation, and completed it. The program has no such server, so it was shown with the crate alone.

## Cause

QUIC does not use the wrapped decrypter, though the verifier counts on it. So its question is left with the last connection whose record was decrypted on that thread.

## Why it is open

No document offers QUIC, but none forbids it. `quic: None` in the wrapped suites should make rustls refuse it, and would stop an app that uses it today. That was not tried. For QUIC, put the `Verifier` in a configuration of your own. Asking again about `peer_key`, as the crate advises, also keeps the thief out.

## Test

`a_handshake_over_quic_…` in `cli/tls.rs` is expected to fail, and its control passes.
